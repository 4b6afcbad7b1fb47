// Forecasts the size of a run's record, from the encoding in docs/builders/formats.md.
#pragma once

#include "launch/rehearsal/activity.hpp"

namespace spikemux::launch {

/// The bytes of all ranks' spikes and samples, over the model's whole duration.
double record_bytes(const sim::Model& model, const Activity& activity);

}  // namespace spikemux::launch
