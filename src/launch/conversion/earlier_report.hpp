// Releases up to 0.10.0 had the digest of a run's final weights only in its report, if it ended without a
// checkpoint. Each command removes the report as it starts, so such a one is kept under another name.
#pragma once

#include "launch/folder/files/take_back.hpp"
#include "launch/status/report_file.hpp"

namespace spikemux::conversion {

/// Call it before the report is removed.
void keep_earlier_report(const Path& folder, launch::EarlierFiles& changed);

/// Gives `report` the digest of the kept one, if it lacks one and is of the same ending.
void add_earlier_weights_digest(const Path& folder, launch::Report& report);

}  // namespace spikemux::conversion
