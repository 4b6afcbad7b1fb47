// The synapses that end in one process, built from the model's wiring into the exchange's slots.
#pragma once

#include <optional>
#include <vector>

#include "simulator/dynamics/input_grid.hpp"
#include "simulator/engine/delivery_batch.hpp"
#include "simulator/engine/delivery_plan.hpp"
#include "simulator/engine/engine.hpp"
#include "simulator/engine/input_geometry.hpp"
#include "simulator/engine/row_types.hpp"
#include "simulator/engine/share.hpp"
#include "simulator/engine/synapse_store.hpp"
#include "simulator/wiring/wiring.hpp"

namespace spikemux::sim {

ExchangeOptions exchange_options(const Model& model, const Placement& placement,
                                 const EngineOptions& options);
/// No connection has a longer delay.
Step delay_bound(const Model& model);

class Network {
 public:
  Network(const Model& model, Communicator& communicator, Workers& workers, const EngineOptions& options);

  /// Collective, in every epoch.
  void connect(Communicator& communicator);

  const Model& model() const { return model_; }
  const Placement& placement() const { return placement_; }
  const Share& share() const { return share_; }
  const InputGrid& grid() const { return grid_; }
  const Wiring& wiring() const { return wiring_; }
  Exchange& exchange() { return exchange_; }
  const Exchange& exchange() const { return exchange_; }
  /// Whether any worker may read a synapse, and not only its target's.
  bool hands_over() const { return hands_over_; }
  const InputGeometry& geometry() const { return *geometry_; }
  /// In any process, from connect() on.
  Step longest_delay() const { return longest_delay_; }
  const RowTypes& row_types() const { return row_types_; }
  const DeliveryPlan& plan() const { return *plan_; }
  /// Both by row type.
  std::span<const TypeBounds> bounds() const { return bounds_; }
  std::span<SynapseStore> stores() { return stores_; }

  /// The targets' positions in the share and the delays, for synapses that `reader` unpacked. The vectors
  /// only grow, and have the batch's slack.
  void find_targets(Worker reader, const DeliveryBatch& batch, std::vector<std::uint32_t>& positions,
                    std::vector<Step>& delays) const;
  /// The number of learning synapses onto the neuron at a position.
  std::uint32_t learning_onto(std::uint32_t position) const { return learning_onto_[position]; }
  /// Calls visit(type, row) for the rows that `worker` is to look after, of the types that `select` picks.
  /// All workers together see each row once.
  void for_own_rows(Worker worker, bool (*select)(const SynapseTypeSpec&),
                    const std::function<void(SynapseType, const Row&)>& visit) const;

  /// This process's term of the wiring's digest.
  Digest digest() const { return digest_; }
  std::uint64_t synapses() const;
  std::uint64_t bytes() const;

 private:
  /// Returns the longest delay.
  Step count_connections(Workers& workers);
  /// Returns the thread's term of the digest.
  Digest place_connections(Thread thread);
  /// Those that the plan reads by pieces.
  void sort_rows(Workers& workers);

  const Model& model_;
  Placement placement_;
  Share share_;
  InputGrid grid_;
  Wiring wiring_;
  RowTypes row_types_;
  std::vector<TypeBounds> bounds_;
  Exchange exchange_;
  bool hands_over_ = false;
  Step longest_delay_ = 0;
  std::optional<InputGeometry> geometry_;
  std::optional<DeliveryPlan> plan_;
  std::vector<SynapseStore> stores_;
  std::vector<std::uint32_t> learning_onto_;
  Digest digest_ = 0;
};

}  // namespace spikemux::sim
