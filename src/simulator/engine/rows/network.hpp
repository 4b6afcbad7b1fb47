// The synapses that end in one process, built from the model's wiring into the exchange's rows or its
// blocks'.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "simulator/dynamics/learning/modulation.hpp"
#include "simulator/engine/rows/block_rows.hpp"
#include "simulator/engine/rows/delivery_batch.hpp"
#include "simulator/wiring/wiring.hpp"

namespace spikemux::sim {

class BlockCarrier;
class DrawnSynapses;
class SourceBins;
class StretchMeter;

class Network {
 public:
  /// It may take the synapses of the blocks that a `former` network has too, with their learned weights. That
  /// must be of the same model, and differ in its options only by the placement and the hubs.
  Network(const Model& model, Communicator& communicator, Workers& workers, const EngineOptions& options,
          std::unique_ptr<Network> former = nullptr);
  /// Whether it has done so.
  bool has_carried() const { return has_carried_; }

  /// Collective, in every epoch.
  void connect(Communicator& communicator);

  const Model& model() const { return model_; }
  const Placement& placement() const { return placement_; }
  const Share& share() const { return share_; }
  const InputGrid& grid() const { return grid_; }
  /// Of the synapses that are stored.
  const Wiring& wiring() const { return wiring_; }
  Exchange& exchange() { return exchange_; }
  const Exchange& exchange() const { return exchange_; }
  /// Null unless the placement has blocks. The exchange then has no rows.
  const BlockRows* blocks() const { return blocks_.get(); }
  /// Null unless some synapses are drawn at each spike.
  const DrawnSynapses* drawn() const { return drawn_.get(); }
  const InputGeometry& geometry() const { return *geometry_; }
  /// In any process, from connect() on.
  Step longest_delay() const { return longest_delay_; }
  const RowTypes& row_types() const { return row_types_; }
  /// Both by row type.
  std::span<const TypeBounds> bounds() const { return bounds_; }
  std::span<SynapseStore> stores() { return stores_; }
  Slot slot_count(SynapseType type) const {
    return blocks_ ? blocks_->slot_count(type) : exchange_.slot_count(type);
  }
  /// Gives the stores' types the parameters that their schedules have in that step.
  void follow_schedules(Step step) {
    for (auto& [type, present] : scheduled_) present.model = model_.synapse_types[type].in_step(step).model;
  }

  /// Of a row of a type that has traces.
  const SourceTrace& trace_of(SynapseType row_type, const Row& row);
  Modulations& modulations() { return modulations_; }
  /// Whether a row type's records hold just what their targets are to add.
  bool has_plain_weights(SynapseType type) const;
  /// Whether a block's rows of this feed are sorted by delay, to be KeptRows.
  bool keeps_rows(const Feed& feed) const;
  /// For rows that the exchange gave to `reader`, or those of one block.
  void unpack(Worker reader, SynapseType type, std::span<const RowSpike> rows, DeliveryBatch& batch) const {
    batch.unpack(stores_[type], rows, first_target(reader, type, rows));
  }
  /// What the targets in such rows lack of being positions.
  std::uint32_t first_target(Worker reader, SynapseType type, std::span<const RowSpike> rows) const {
    return blocks_ && !rows.empty() ? blocks_->first_position(type, rows.front().first)
                                    : geometry_->first_target(reader);
  }
  /// The number of learning synapses onto the neuron at a position.
  std::uint32_t learning_onto(std::uint32_t position) const { return learning_onto_[position]; }
  /// Whether it has a history: see wiring/learning_targets.hpp.
  bool keeps_spikes(std::uint32_t position) const {
    return learning_onto_[position] > 0 || (!has_absent_learning_.empty() && has_absent_learning_[position]);
  }
  /// The doubles that its learning synapses keep: see learned_doubles().
  std::uint32_t learned_onto(std::uint32_t position) const {
    return learning_onto_[position] + (owns_onto_.empty() ? 0 : owns_onto_[position]);
  }
  /// The rows of a type that `worker` is to look after, by ascending source within each block. All workers
  /// together see each row once.
  void for_own_rows(Worker worker, SynapseType type, const std::function<void(const Row&)>& visit) const;

  /// This process's term of the wiring's digest.
  Digest digest() const { return digest_; }
  std::uint64_t synapses() const;
  std::vector<double> synapses_by_port() const;
  std::uint64_t bytes() const;

 private:
  /// A delay bound up to this is used as it is. A larger one may be far too large, so the draws decide.
  static constexpr Step trusted_delay_bound = 256;
  /// For a StretchMeter.
  static constexpr std::uint64_t rows_per_sample = 64;

  /// Neurons at evenly spaced positions.
  struct Targets {
    std::span<const SourceId> neurons;
    std::uint32_t first_position = 0;
    std::uint32_t stride = 1;
    std::span<const Feed> feeds = {};  ///< If they are a block: those that it has not given to the pool.
    bool has_bins = false;             ///< Their ends are in the cache.

    std::uint32_t position(std::uint32_t nth) const { return nth * stride + first_position; }
  };
  /// What a later network must know of a block, beside its rows.
  struct BuiltBlock {
    std::vector<Feed> feeds = {};  ///< All that it has not given to the pool.
    Step longest_delay = 0;
    Digest digest = 0;
    std::vector<bool> is_sorted = {};  ///< By the feeds that have rows.
  };
  /// Gives each connection a slot, and the target's bits of its record.
  using Locate = std::function<void(SynapseType row_type, const ConnectionBatch&, Slot*, std::uint32_t*)>;

  /// Both set the geometry, and make and fill the stores.
  void build_in_exchange(Workers& workers, const EngineOptions& options, std::span<StretchMeter> stretches);
  void build_blocks(Workers& workers, const EngineOptions& options, std::span<StretchMeter> stretches,
                    Network* former);
  bool can_carry_from(const Network& former) const;
  /// Sets the blocks' own, and returns the pool's. Here and below, `carrier` may be null.
  std::vector<Feed> find_feeds(Workers& workers, const EngineOptions& options, const BlockCarrier* carrier);
  InputGeometry::Process process(Step longest_delay) const;
  void make_stores(Step longest_delay, const EngineOptions& options);
  /// Both return the longest delay.
  Step count_in_blocks(Workers& workers, std::span<const Feed> pooled, std::span<SourceCounters> counters,
                       BlockCarrier* carrier);
  Step count_connections(Workers& workers, SourceBins& bins);
  void map_pages(Workers& workers);
  /// These four return their term of the digest.
  Digest store_in_block(std::uint32_t block, SourceCounters& counters, SourceCounters& of_pool);
  Digest store_in_bins(Worker worker, SourceBins& bins);
  Digest store_in_rows(Worker worker);
  Digest store_synapses(const Targets& targets, const Locate& locate);
  void carry_block(std::uint32_t block, BlockCarrier& carrier);
  bool may_have_stretches(SynapseType type, const EngineOptions& options) const;
  /// These add a sample of each type's sorted rows to its meter.
  void sort_bins(Workers& workers, const SourceBins& bins, const EngineOptions& options,
                 std::span<StretchMeter> stretches);
  void sort_block(std::uint32_t block, const EngineOptions& options, std::span<StretchMeter> stretches);
  void sort_rows(Workers& workers, const EngineOptions& options, std::span<StretchMeter> stretches);

  const Model& model_;
  Placement placement_;
  Share share_;
  InputGrid grid_;
  Wiring wiring_;
  RowTypes row_types_;
  std::vector<TypeBounds> bounds_;
  Exchange exchange_;
  std::unique_ptr<BlockRows> blocks_;
  std::vector<BuiltBlock> built_;
  bool has_carried_ = false;
  std::shared_ptr<const DrawnSynapses> drawn_;
  double shortest_part_due_ = infinity;
  Step longest_delay_ = 0;
  std::optional<InputGeometry> geometry_;
  std::map<SynapseType, SynapseTypeSpec> scheduled_;  // by the model's type
  std::vector<SynapseStore> stores_;
  Modulations modulations_{model_};
  std::vector<std::uint32_t> learning_onto_;
  std::vector<bool> has_absent_learning_;  // by position; empty unless a script has rewired the model
  std::vector<std::uint32_t> owns_onto_;   // empty unless the model has_own_values()
  Digest digest_ = 0;
};

}  // namespace spikemux::sim
