// Keeps one of two disks from taking saved steps back after it was cut off.
//
// Only the other disk would know of a successor, and that may be lost or put back. But a machine whose calls
// the other's system still answers, if only by refusing them, has kept its address and was not replaced. So a
// member that waits keeps knocking. Once that has failed, it does not go on with a command that the other
// disk's machines were given afterwards. See journal/replaced-machines.md.
#pragma once

#include "launch/agreement/vouching.hpp"

namespace spikemux::launch {

class CutWatch {
 public:
  /// Knocks at a machine, and tells whether its system has answered any knock since the last call.
  using Knock = std::function<bool(Machine)>;
  /// Whether the folder names a machine as one of the last generation before this command.
  using WasFellow = std::function<bool(Machine)>;

  static constexpr Duration longest_unnoticed = 4 * tick;
  /// A start that rests on one disk waits so long, so that a predecessor has noticed before anything is
  /// saved.
  static constexpr Duration probation = 2 * longest_unnoticed;

  /// Keeps `own` by reference, and sets its `cut_at`.
  CutWatch(Machine self, MemberState& own, Vouching::SharesDisk shares_disk, Knock knock,
           WasFellow was_fellow);

  /// `intervals` is the count of the member's ranks.
  void on_tick(std::uint64_t intervals, const std::function<bool(Machine)>& is_heard, TimePoint now);
  /// Whether `machine` may have worked with this one's successor, and have lost all trace of that.
  bool distrusts(Machine machine, const MemberState& state, TimePoint now) const;

 private:
  struct Wait {
    std::optional<Machine> witness;
    Duration unanswered{};
  };

  std::optional<Machine> only_witness() const;

  Machine self_;
  MemberState& own_;
  Vouching::SharesDisk shares_disk_;
  Knock knock_;
  WasFellow was_fellow_;
  std::optional<Wait> wait_;
  std::uint64_t intervals_ = 0;
  std::optional<std::uint64_t> cut_at_interval_;
};

}  // namespace spikemux::launch
