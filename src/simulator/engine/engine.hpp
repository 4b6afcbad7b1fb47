// One process's share of a model, simulated on the exchange library.
#pragma once

#include <memory>

#include "simulator/dynamics/groups/renewal.hpp"
#include "simulator/model/model.hpp"
#include "simulator/model/synapse_choice.hpp"
#include "spikemux/exchange.hpp"
#include "spikemux/run.hpp"

namespace spikemux::sim {

struct Fastest;

/// 512 KiB if the system does not say.
std::size_t half_of_second_level_cache();

/// What decides between the ways to deliver. Only speed and memory depend on it: tests lower the limits to
/// reach every way with small models. journal/rows-for-the-process.md has the measurements.
struct DeliveryLimits {
  /// A worker adds directly into a ring of up to this size, which stays in a core's share of the caches.
  std::size_t ring_bytes = 3 << 20;
  /// The sums of one tile and window. A block of neurons may have twice as much, to stay one tile.
  std::size_t block_bytes = half_of_second_level_cache();
  /// Where a row's deliveries to one queue would be more than so many, they are copied there together.
  double shortest_stretch = 2;
  /// Reading late synapses apart costs a second visit to each row. That pays with so many for each worker.
  double synapses_to_split = 1e7;
  /// A worker keeps so many late rows for the next exchange. In a burst it reads the others at once.
  std::size_t late_rows = 1 << 17;
  /// The neurons of a block, or 1 to deal them out one by one. With 0 the engine chooses.
  std::uint32_t block_neurons = 0;
  /// A block's rows are claimed in pieces that usually bring so many deliveries in an interval.
  double piece_deliveries = 4096;
  /// A block's static rows are read as they fall due, if an interval takes at least so many synapses of each.
  double shortest_part_due = 28;
  /// What it costs a block to find and fetch a short row. The more, the more feeds go to the pool.
  double own_row_ns = 12;
  /// While it waits for frames, a process adds up its blocks' next input if a sum usually gets so many
  /// deliveries. Those sums then go through memory.
  double deliveries_to_add_ahead = 1.5;

  /// The rings of a worker's blocks may take so much. Beyond that, rows that are read as they fall due are
  /// faster.
  std::size_t block_ring_bytes() const { return ring_bytes / 3; }
};

struct EngineOptions {
  Thread threads = 1;
  Compression compression = Compression::automatic;
  Sharing sharing = Sharing::automatic;
  bool audit = false;
  std::uint32_t fewest_early_deliveries = ExchangeOptions().fewest_early_deliveries;
  std::vector<double> shares = {};  ///< Of the neurons, by rank. Empty for equal ones.
  DeliveryLimits delivery = {};
  std::vector<Machine> hubs = {};
  bool always_blocks = false;  ///< Also where the engine expects no gain from them.
  /// Called before an overflow stops the run, or a save ends that holds one. It may throw in their place.
  std::function<void()> on_overflow = [] {};
  std::optional<Placement> moved = {};  ///< Once shards have moved, placement() gives this.

  /// By blocks where that is likely to be faster, unless `sharing` is given.
  Placement placement(const Model& model, Rank processes) const;
};

/// Positions in RunResult::totals.
enum Total : std::size_t {
  total_synaptic_events,
  total_delivery_digest,
  total_unaudited_steps,  ///< The digest covers the whole run only if this is 0.
  total_count
};

/// This process's, since the engine was built.
struct EngineStats {
  std::uint64_t synapses = 0;
  std::uint64_t synapse_bytes = 0;
  std::uint64_t neuron_bytes = 0;  ///< State, pending input and spike history.
  Duration update{};
  Duration deliver{};
  Duration sample{};            ///< Sampling weights, and handing over all samples.
  Duration wait_for_workers{};  ///< Of the worker that computed longest, whose times the first two are.
  ExchangeStats exchange;
};

struct LearningSynapse {
  SourceId source = 0;
  SourceId target = 0;
  Port port = 0;
  Step delay = 0;
};
using LearnedVisitor = std::function<void(Worker, const LearningSynapse&, double& weight)>;
using TraceVisitor = std::function<void(Worker, const LearningSynapse&, const SourceTrace&)>;

struct Vitals;

/// What an engine leaves to the next of its process: see Engine::leave_rows().
class FormerRows {
 public:
  FormerRows();
  FormerRows(FormerRows&&) noexcept;
  FormerRows& operator=(FormerRows&&) noexcept;
  ~FormerRows();

 private:
  friend class Engine;
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

class Engine final : public PortionedSimulation {
 public:
  /// Builds the neurons and their incoming synapses, without communicating. Keeps all three references.
  /// `former` rows must be of the same model, and of options that differ only by the placement and the hubs.
  Engine(const Model& model, Communicator& communicator, Workers& workers, const EngineOptions& options,
         FormerRows former = {});
  ~Engine() override;

  /// If it has blocks, the next engine takes the synapses of those that stay from these, and need not draw
  /// them. Only the destructor may follow.
  FormerRows leave_rows();
  /// Whether it has taken them. It then has their learned weights, and a move needs no Past::present.
  bool has_former_rows() const;

  Digest connect() override;
  void reset() override;
  void load(Step step, ItemReader& items) override;
  void save(ItemWriter& items) override;
  Ballot advance(Interval interval, Ballot ballot, std::vector<Spike>& record) override;
  bool take_portion(std::vector<Sample>& into) override;
  void close() override;
  Totals totals() const override;
  std::uint64_t state_bytes() const override;
  Replayer* replayer() override { return learning(); }
  /// Null unless some type learns.
  Replayer* learning() const;

  /// This process's term of the digest of all learned weights. None unless the engine has the state of
  /// `step`.
  std::optional<Digest> weights_digest(Step step) const;

  EngineStats stats() const;
  /// Those without the engine's sizes, for which stats() goes through all neurons.
  EngineStats times() const;
  /// Collective, after each advance(). Null unless a reading is due. It holds until the next call.
  const Vitals* take_vitals();
  /// Collective: see VitalsMeter::fastest().
  Fastest fastest() const;

  // The rest is for a run that is read and changed between two steps.

  /// Collective: the first half of advance(). It makes the steps and their samples, and appends all of this
  /// process's spikes to `fired`. Only pass() takes them through the synapses, so until then, no step may be
  /// made in which they would arrive. A save() in between leaves them out.
  void hold(Interval interval, std::vector<Spike>& fired);
  /// Collective: the second half, for the earliest steps that are held.
  Ballot pass(Interval interval, std::span<const Spike> fired, Ballot ballot);
  /// This process's, recorded or not, of the last advance(). Only for a model with `held_steps`.
  std::span<const Spike> fired() const;
  const Placement& own_placement() const;
  /// Lets `edit` change the model, which must have `is_branch`, in what `renewal` names.
  void change(const std::function<void()>& edit, const Renewal& renewal);
  /// Before that type's weights are set or it is `renewed`, when all spikes up to that step have passed.
  void settle(SynapseType type, Step passed, const SynapseTypeSpec* renewed = nullptr);

  /// Of one of this process's neurons.
  double read(SourceId neuron, const Recordable& what);
  /// Likewise, after the spikes that have passed. Its last_step is 0 if there are none.
  SourceTrace trace_of(SourceId neuron, SynapseType type);
  /// Visits this process's chosen synapses, whose type must learn, on any workers. Those of one source,
  /// target and port come to one worker, in the order of the wiring.
  void visit_learned(const SynapseChoice& choice, const LearnedVisitor& visit);
  /// The same for any plastic type, with each synapse's own trace, or else its source's.
  void visit_traces(const SynapseChoice& choice, const TraceVisitor& visit);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace spikemux::sim
