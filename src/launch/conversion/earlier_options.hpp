// What a branch's --set meant in releases up to 0.7.1.
#pragma once

#include "simulator/model/branches/changes.hpp"
#include "simulator/model/document/document.hpp"
#include "spikemux/disk.hpp"

namespace spikemux::conversion {

/// The assignments in today's terms. One to a `gain` replaced both its factor and its `set`.
std::vector<std::string> with_whole_gains(std::span<const std::string> assignments);

/// Whether a branch has a new factor or `set` in some gain, and lacks the other part that its origin had.
bool lost_part_of_a_gain(const toml::table& origin, const toml::table& branch);

/// Whether those releases took this restart for none, provided that its value is the origin's. They did if it
/// repeated the origin's --set for another `file`.
bool may_be_a_repeat(const sim::Change& change, const Path& file, const sim::ModelOverrides& overrides);

}  // namespace spikemux::conversion
