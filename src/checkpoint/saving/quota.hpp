// The free room of a disk says nothing of a user's quota, which shows only when the room is taken. So a run
// reserves the room for a moment. Where a disk cannot do that, the run learns from a save that fails.
#pragma once

#include "checkpoint/epoch/context.hpp"

namespace spikemux::checkpoint {

class Quota {
 public:
  /// After so many saves that a quota has failed, there is taken to be no room at all.
  static constexpr std::uint64_t most_failures = 2;

  Quota() = default;
  /// For a site's leader, while no process writes. `wanted` is for all checkpoints, with those that it has.
  Quota(const Context& context, std::uint64_t wanted, std::uint64_t failures);

  bool is_known() const { return limit_.has_value(); }
  /// Within both the disk and the quota.
  std::uint64_t free_bytes(const Context& context) const;

 private:
  std::optional<std::uint64_t> limit_;  // for the checkpoints and the record
};

}  // namespace spikemux::checkpoint
