// Different releases never run together, since any of them may compute or lay out something otherwise.
#pragma once

#include <cstdint>
#include <string>

namespace spikemux {

/// The upper three bytes are the release's three numbers. The lowest is a constant, which tells it from what
/// the releases up to 0.7.1 send in its place.
using ReleaseTag = std::uint32_t;

ReleaseTag own_release_tag();

/// Ends a sentence about a peer with that tag.
std::string describe_other_release(ReleaseTag theirs);

}  // namespace spikemux
