// Whether a folder's own files show that 0.5.1 would have computed the same. It lists what is safe, and asks
// nothing but the model's copy, so all machines of a run come to one verdict.
#pragma once

#include "launch/conversion/earlier_manifest.hpp"
#include "launch/conversion/earlier_model.hpp"

namespace spikemux::conversion {

/// For Manifest::earlier_results. Empty if the run, which a release before 0.5.1 began, is safe.
std::string doubt_about(const EarlierModel& read, const launch::Manifest& manifest,
                        const EarlierManifest& earlier);

}  // namespace spikemux::conversion
