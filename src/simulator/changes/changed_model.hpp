// What a run's log has made of its model, for those who read the run or branch from it.
#pragma once

#include "simulator/model/branches/recordings.hpp"

namespace spikemux::sim {

struct ChangedModel {
  std::string text;             ///< A model file. Its edge files are those of the run's copy.
  std::vector<Recording> past;  ///< Up to the last change of the neurons that are recorded.
};

/// As the state that is saved after `step` has it. `copy` is the run's copy of its model.
ChangedModel changed_model(const std::filesystem::path& copy, Step step = max_step);

}  // namespace spikemux::sim
