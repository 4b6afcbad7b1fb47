// A target's pool is the sources that a rule may connect to it. A rank counts from 0 within a pool.
#pragma once

#include "simulator/model/model.hpp"

namespace spikemux::sim {

inline std::uint32_t pool_size(const Projection& projection, SourceId target) {
  return projection.sources.size -
         (!projection.allow_autapses && projection.sources.contains(target) ? 1 : 0);
}

/// The sum of the targets' pool sizes.
inline std::uint64_t pairs_onto(const Projection& projection, NeuronRange targets) {
  const std::uint64_t pairs = std::uint64_t{projection.sources.size} * targets.size;
  return projection.allow_autapses ? pairs : pairs - overlap(projection.sources, targets);
}

/// For one_to_one.
inline bool has_only_banned_autapses(const Projection& projection) {
  return !projection.allow_autapses && projection.sources.first == projection.targets.first;
}

}  // namespace spikemux::sim
