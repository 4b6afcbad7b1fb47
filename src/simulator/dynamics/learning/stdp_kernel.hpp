// Passes spikes through learning synapses, with vector instructions. journal/learning-on-blocks.md has the
// measurements.
#pragma once

#include <functional>
#include <memory>

#include "simulator/dynamics/learning/stdp_batch.hpp"

namespace spikemux::sim {

/// By synapse of a batch. Each is as long as a StdpBatch::Array.
struct StdpDeliveries {
  std::uint32_t* targets = nullptr;  ///< Positions in the history.
  Step* delays = nullptr;
  Step* sent = nullptr;
  float* weights = nullptr;
};

struct StdpWork;
struct RuleChanges;

/// One for each worker. It holds its last batches back until it knows the next, whose records then come from
/// memory while it computes.
class StdpKernel {
 public:
  /// Is called for each batch, once its weights have changed and its deliveries are written.
  using Take = std::function<void(const StdpBatch&)>;

  StdpKernel(double step_ms, const SpikeHistory& history, const StdpDeliveries& deliveries, Take take);
  ~StdpKernel();

  /// For rows as in WaitingRows. Until they have passed, the history holds all spikes before
  /// step - delay + 1, and may hold later ones up to two intervals after the step.
  void add(const LearningSynapses& synapses, std::span<const RowSpike> rows, const Arrival* arrivals);
  /// Passes what was held back.
  void finish();
  /// Forgets that.
  void clear() { held_ = 0; }

 private:
  void pass_oldest();

  std::unique_ptr<StdpWork> work_;
  std::unique_ptr<RuleChanges> rule_changes_;  // from the first batch of a DeclaredRule on
  Take take_;
  WaitingRows waiting_;
  std::array<std::unique_ptr<StdpBatch>, 4> batches_;  // the held ones first, from the oldest
  std::size_t held_ = 0;
  double pairings_per_synapse_ = 1;  // in the last batch that was not small
};

}  // namespace spikemux::sim
