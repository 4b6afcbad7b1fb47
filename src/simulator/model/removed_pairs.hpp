// A projection's `without`: the pairs of neurons whose connections it lacks, as after NEST's Disconnect.
#pragma once

#include <cstdint>
#include <vector>

#include "simulator/model/members.hpp"

namespace spikemux::sim {

struct RemovedPairs {
  /// From any of the sources onto any of the targets.
  struct Block {
    Members sources;
    Members targets;
  };

  static std::uint64_t key(SourceId source, SourceId target) { return std::uint64_t{target} << 32 | source; }

  bool contains(SourceId source, SourceId target) const {
    return are_all || std::ranges::binary_search(listed, key(source, target)) ||
           std::ranges::any_of(blocks, [&](const Block& each) {
             return each.targets.contains(target) && each.sources.contains(source);
           });
  }

  bool has_target(SourceId target) const {
    const auto next = std::ranges::lower_bound(listed, key(0, target));
    return are_all || (next != listed.end() && *next >> 32 == target) ||
           std::ranges::any_of(blocks, [&](const Block& each) { return each.targets.contains(target); });
  }

  bool are_all = false;
  std::vector<Block> blocks;
  std::vector<std::uint64_t> listed;  ///< Ascending keys.
};

/// Whether it is known to have no connections now.
inline bool is_absent(const Projection& projection) {
  return projection.is_dormant || (projection.removed && projection.removed->are_all);
}

}  // namespace spikemux::sim
