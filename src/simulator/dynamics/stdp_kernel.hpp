// Passes spikes through learning synapses, with vector instructions. journal/learning-on-blocks.md has the
// measurements.
#pragma once

#include <memory>

#include "simulator/dynamics/stdp_batch.hpp"

namespace spikemux::sim {

/// By synapse of a batch. Each is as long as a StdpBatch::Array.
struct StdpDeliveries {
  std::uint32_t* targets = nullptr;  ///< Positions in the history.
  Step* delays = nullptr;
  Step* sent = nullptr;
  float* weights = nullptr;
};

struct StdpWork;

/// One for each worker: it has scratch space.
class StdpKernel {
 public:
  StdpKernel(double step_ms, const SpikeHistory& history);
  ~StdpKernel();

  /// Changes the batch's weights, and meanwhile asks memory for those of `next`, which may be empty. The
  /// history holds all spikes before step - delay + 1, and may hold later ones up to two intervals after the
  /// step.
  void learn(StdpBatch& batch, StdpBatch& next, const StdpDeliveries& deliveries);

 private:
  std::unique_ptr<StdpWork> work_;
};

}  // namespace spikemux::sim
