// What a replay is given to change.
#pragma once

#include <span>

#include "simulator/dynamics/learning/learned_weight.hpp"
#include "simulator/synapses/synapse_model.hpp"
#include "spikemux/types.hpp"

namespace spikemux::sim {

/// Some learning synapses of one source and type.
struct LearningRow {
  SynapseType type = 0;
  SourceId source = 0;
  std::span<const std::uint32_t> targets;  ///< Positions.
  std::span<const Step> delays;
  LearnedWeights weights;
  const SourceTrace* trace = nullptr;  ///< Its source's, as of the same step as the weights.

  LearningRow part(std::size_t first, std::size_t count) const {
    return {type,
            source,
            targets.subspan(first, count),
            delays.subspan(first, count),
            {&weights[first], weights.stride},
            trace};
  }
};

/// Rows of so many consecutive sources may come in any order, and each source is prepared about once.
inline constexpr SourceId replay_window = 2048;

}  // namespace spikemux::sim
