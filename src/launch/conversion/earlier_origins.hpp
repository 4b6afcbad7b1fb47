// What the folder of an earlier release's branch shows of its origins. No other folder is asked.
#pragma once

#include "launch/conversion/earlier_manifest.hpp"

namespace spikemux::conversion {

/// See Manifest::recordings_unknown_until.
Step last_untold_step(const Path& copy, const launch::Manifest& branch, const EarlierManifest& earlier);

/// Whether a release up to 0.4.0 may have made this branch, or one that it descends from.
bool may_have_branched_up_to_0_4(const launch::Manifest& branch, const EarlierManifest& earlier);

/// Of the origin's gains, by which the branch has scaled the learned weights.
Digest digest_of_origins_gains(const Path& copy);

}  // namespace spikemux::conversion
