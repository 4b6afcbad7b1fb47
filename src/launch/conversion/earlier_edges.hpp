// The rows that an earlier release found in an edge file.
#pragma once

#include "launch/conversion/release.hpp"
#include "simulator/model/model.hpp"

namespace spikemux::conversion {

/// It checks nothing that the release has checked when it made the run.
sim::EdgeRowReader edge_reader_of(Release release);

/// Whether 0.5.1 would have taken the projection's file, and found the rows that `release` did.
bool is_read_alike_by_0_5_1(const sim::Model& model, const sim::Projection& projection, Release release);

}  // namespace spikemux::conversion
