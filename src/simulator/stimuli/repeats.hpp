// A stimulus that repeats sends what copies of it would, whose times are shifted.
#pragma once

#include "simulator/stimuli/stimulus_model.hpp"

namespace spikemux::sim {

/// The turns must not overlap, and the model must not have correlated noise.
StimulusSignal repeated_signal(const StimulusModel& model, StimulusSettings settings);

}  // namespace spikemux::sim
