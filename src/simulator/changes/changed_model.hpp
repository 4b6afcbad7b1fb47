// What a run's log has made of its model, for those who read the run or branch from it.
#pragma once

#include "simulator/model/branches/recordings.hpp"

namespace spikemux::sim {

struct ChangedModel {
  std::string text;             ///< A model file. Its edge files are those of the run's copy.
  std::vector<Recording> past;  ///< Up to the last change of the neurons that are recorded.
  std::map<SynapseType, double> learned_ranges;  ///< Of the past, which the text does not show.
  /// By projection. Releases up to 0.7.1 gave learning ones a gain, only to widen the sums. The text lacks
  /// it.
  std::map<std::size_t, Gain> idle_gains;
  std::uint64_t rewirings = 0;  ///< The edits that have added or removed connections.
};

/// As the state that is saved after `step` has it. `copy` is the run's copy of its model.
ChangedModel changed_model(const std::filesystem::path& copy, Step step = max_step);

}  // namespace spikemux::sim
