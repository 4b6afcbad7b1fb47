// Releases up to 0.8.2 merged a branch's file with what --set had given its origin, and guessed which
// stimulus was which.
#pragma once

#include <toml++/toml.h>

namespace spikemux::conversion {

/// The texts that a branch keeps.
struct MergedTexts {
  toml::table origins_file, origin, file, branch;
};

/// Whether a stimulus that the merge took for a new one may be one whose random numbers --set had changed,
/// or one that --set had removed. A replacement that was meant has the same texts.
bool lost_a_set_stimulus(MergedTexts texts);

}  // namespace spikemux::conversion
