// The multimeters on one tile of neurons.
#pragma once

#include <span>
#include <vector>

#include "simulator/dynamics/tile.hpp"
#include "spikemux/sample.hpp"

namespace spikemux::sim {

class Probes {
 public:
  /// Keeps `model` and the tile's `neurons` by reference.
  Probes(const Model& model, std::span<const SourceId> neurons);

  /// The first of `steps` in which one samples, or else the last.
  Step next_stop(Interval steps) const {
    std::uint64_t stop = steps.last;
    for (const Probe& probe : probes_) stop = std::min(stop, probe.recorder->next_sample(steps.first));
    return static_cast<Step>(stop);
  }
  /// The tile has just made `step`.
  void sample(const Tile& tile, Step step, std::vector<Sample>& samples) const;
  bool empty() const { return probes_.empty(); }

 private:
  struct Probe {
    const Recorder* recorder;
    const Multimeter* meter;
    std::vector<std::uint32_t> positions;  ///< In the tile.
  };

  const SourceId* neurons_;
  std::vector<Probe> probes_;
};

}  // namespace spikemux::sim
