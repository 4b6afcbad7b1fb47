// Measures a run's vital signs. An interval pays only for counting its own process's spikes.
#pragma once

#include <optional>

#include "simulator/engine/state/weight_probes.hpp"

namespace spikemux::sim {

class VitalsMeter {
 public:
  /// Keeps both references.
  VitalsMeter(Network& network, Workers& workers);

  /// Forgets the spikes up to `step`.
  void restart(Step step);
  void count(std::span<const Spike> fired);
  /// From each multiple of the period on, unless that would give rates of less than half a period.
  bool is_due(Step step) const { return step >= due_; }
  /// Collective. No delivery may be under way. The result holds until the next call.
  const Vitals& measure(Communicator& communicator, Step step);

 private:
  Network& network_;
  Workers& workers_;
  Step after_ = 0;
  std::uint64_t due_ = 0;
  std::vector<std::uint64_t> spikes_;  // by population
  std::optional<WeightProbes>
      probes_;  // from the first reading on, so that no build or recovery waits for it
  Vitals newest_;
};

}  // namespace spikemux::sim
