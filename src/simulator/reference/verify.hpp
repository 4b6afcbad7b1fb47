// Checks a record of any size: the reference simulates a sample of neurons from their sources' recorded
// spikes.
#pragma once

#include <functional>
#include <optional>

#include "simulator/model/model.hpp"
#include "spikemux/workers.hpp"

namespace spikemux::sim {

struct NeuronSample {
  std::vector<SourceId> neurons;  ///< Ascending.
  std::uint64_t candidates = 0;   ///< The neurons that are recorded, with all their possible sources.
};

/// `size` of the candidates at random, or all if there are no more.
NeuronSample sample_to_verify(const Model& model, std::uint32_t size, std::uint64_t seed);

struct Verdict {
  struct Difference {
    Spike spike;
    bool is_recorded = false;  ///< If not, only the reference has it.
  };

  std::optional<Difference> difference;  ///< The first.
  // If there is none:
  std::uint64_t spikes = 0;
  std::uint64_t deliveries = 0;
};

/// Gives the record's spikes in sorted batches, and then empty ones.
using NextSpikes = std::function<std::span<const Spike>()>;

/// `sample` is not empty. The spikes end at `last_step`.
Verdict verify_spikes(const Model& model, std::span<const SourceId> sample, Step last_step,
                      const NextSpikes& next, Workers& workers);

}  // namespace spikemux::sim
