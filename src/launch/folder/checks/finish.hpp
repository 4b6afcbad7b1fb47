// Exit status 0 says that the result is in the first machine's folder, whole and readable. These functions
// check that.
#pragma once

#include "launch/folder/files/manifest.hpp"

namespace spikemux::launch {

/// Reads the whole record, which must reach `last_step`. Says what is wrong with it; empty if nothing is.
std::string find_damage_in_record(const Path& folder, Step last_step);

/// For the end of a run, which has itself checked the record. Puts back a manifest that was damaged
/// meanwhile, and throws a Fault if the copy of the model was.
void check_beside_record(const Path& folder, const Manifest& manifest);

}  // namespace spikemux::launch
