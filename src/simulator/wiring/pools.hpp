// A target's pool is the sources that a rule may connect to it. A rank counts from 0 within a pool.
#pragma once

#include "simulator/model/members.hpp"

namespace spikemux::sim {

inline std::uint32_t pool_size(const Projection& projection, SourceId target) {
  return source_count(projection) - banned_autapses(projection, {target, 1});
}

/// The sum of the pool sizes of `count` targets from the `first` on, counted from 0.
inline std::uint64_t pairs_onto(const Projection& projection, std::uint32_t first, std::uint32_t count) {
  const std::uint64_t pairs = std::uint64_t{source_count(projection)} * count;
  if (projection.allow_autapses) return pairs;
  const SourceId lowest = nth_target(projection, first);
  return pairs -
         banned_autapses(projection, {lowest, nth_target(projection, first + count - 1) - lowest + 1});
}

/// For one_to_one.
inline bool is_banned_pair(const Projection& projection, std::uint32_t nth) {
  return !projection.allow_autapses && nth_source(projection, nth) == nth_target(projection, nth);
}

}  // namespace spikemux::sim
