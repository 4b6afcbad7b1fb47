#include "spikemux/save_times.hpp"

#include "checkpoint/saving/cadence.hpp"

namespace spikemux {

using namespace checkpoint;

namespace {

/// However long the build takes, since saving would otherwise take all the time.
constexpr Duration least_replay = std::chrono::seconds(30);
/// What a fault that leaves all disks should cost at most, and the least that this leaves to the replay.
constexpr Duration quick_recovery = std::chrono::seconds(60);
constexpr Duration least_quick_replay = std::chrono::seconds(15);

}  // namespace

Duration shortest_period(const CheckpointPolicy& policy) {
  return std::min(Cadence::longest,
                  std::chrono::duration_cast<Duration>(Cadence::shortest * patience_of(policy)));
}

Duration longest_period(const CheckpointPolicy& policy) {
  return std::clamp(policy.longest_recovery / 4, Cadence::shortest, Cadence::longest);
}

Duration longest_replay_on(const CheckpointPolicy& policy, Machine machines, Duration build) {
  const Duration left =
      std::max(least_replay, policy.longest_recovery - time_to_notice - build - longest_period(policy));
  // After an eviction, fewer machines replay what all have simulated. One of two is never evicted.
  return machines > 2 ? left - left / machines : left;
}

Duration quick_replay(Duration build, Duration unsaved) {
  return std::max(least_quick_replay, quick_recovery - time_to_notice - build - unsaved);
}

}  // namespace spikemux
