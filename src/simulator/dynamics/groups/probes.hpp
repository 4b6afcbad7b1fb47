// The multimeters on one subgroup of neurons.
#pragma once

#include <span>
#include <vector>

#include "simulator/dynamics/groups/sample_store.hpp"
#include "simulator/dynamics/groups/subgroup.hpp"

namespace spikemux::sim {

class Probes {
 public:
  Probes() = default;
  /// Keeps `store` by reference, which was made for these neurons among others.
  Probes(SampleStore& store, std::span<const SourceId> neurons);

  /// The first of `steps` in which one samples, or else the last.
  Step next_stop(Interval steps) const {
    std::uint64_t stop = steps.last;
    for (const Probe& probe : probes_)
      stop = std::min(stop, probe.frames->recorder().next_sample(steps.first));
    return static_cast<Step>(stop);
  }
  /// The subgroup has just made `step`. `drive` is its first port's.
  void sample(const Subgroup& subgroup, Drive& drive, Step step) const;
  bool empty() const { return probes_.empty(); }

 private:
  struct Neuron {
    std::uint32_t position;  ///< In the subgroup.
    std::size_t first;       ///< In a frame.
  };
  struct Probe {
    SampleFrames* frames;
    const Multimeter* meter;
    std::vector<Neuron> neurons;
  };

  std::vector<Probe> probes_;
};

}  // namespace spikemux::sim
