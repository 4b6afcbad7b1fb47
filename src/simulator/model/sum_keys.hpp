// How a run's checkpoints name the plane of a pending sum.
#pragma once

#include <cstdint>

namespace spikemux::sim {

/// 0 stands for the planes of the model's own grid. A run whose checkpoints may be from another grid has a
/// fixed number of bits in their place. They mean nothing, and each sum is dealt out to the planes anew.
struct SumKeys {
  std::uint8_t own = 0;
  std::uint8_t origins = 0;  ///< In the checkpoint of a branch's first step.
  /// That other grid's, where it exceeds the limit of the model's plain one. Infinite if it is not known.
  double limit = 0;

  SumKeys of_origin() const { return {origins, origins, limit}; }
  bool operator==(const SumKeys&) const = default;
};

}  // namespace spikemux::sim
