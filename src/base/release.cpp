#include "base/release.hpp"

#include <fmt/format.h>

namespace spikemux {
namespace {

constexpr ReleaseTag lowest_byte = 0xa5;

constexpr ReleaseTag tag_of(ReleaseTag major, ReleaseTag minor, ReleaseTag patch) {
  return major << 24 | minor << 16 | patch << 8 | lowest_byte;
}

std::string name_of(ReleaseTag tag) {
  if ((tag & 0xff) != lowest_byte) return "0.7.1 or earlier";
  return fmt::format("{}.{}.{}", tag >> 24, tag >> 16 & 0xff, tag >> 8 & 0xff);
}

}  // namespace

ReleaseTag own_release_tag() { return tag_of(SPIKEMUX_RELEASE_NUMBERS); }

std::string describe_other_release(ReleaseTag theirs) {
  return fmt::format("it is of spikemux {}, and this process of {}; use one release on all machines",
                     name_of(theirs), name_of(own_release_tag()));
}

}  // namespace spikemux
