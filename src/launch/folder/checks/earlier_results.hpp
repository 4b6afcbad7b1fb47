// A run that builds on doubtful results of an earlier release says so to all who read it or go on with it.
#pragma once

#include "launch/folder/files/manifest.hpp"

namespace spikemux::launch {

inline constexpr const char* accept_earlier_flag = "--accept-earlier-results";

/// Says in one line why the results in `folder` may be wrong, if its converted manifest has a reason.
void mention_earlier_results(const Path& folder, const Manifest& manifest);
/// The same for a reader that has no converted manifest. Returns the reason.
std::string mention_earlier_results(const Path& folder);

/// Throws InputError if there is such a reason that the user has yet to accept.
void refuse_earlier_results(const Path& folder, const Manifest& manifest);

}  // namespace spikemux::launch
