// Takes a rehearsal's rates from an earlier run.
#pragma once

#include "launch/rehearsal/activity.hpp"

namespace spikemux::cli {

/// The activity of the populations with the same names, as far as that run recorded them. Throws InputError
/// if it lacks one.
launch::MeasuredActivity activity_in_run(const sim::Model& model, const std::filesystem::path& folder);

}  // namespace spikemux::cli
