// The rules that say when a segment must be read back. journal/a-record-of-any-age.md has the reasons.
#pragma once

#include "checkpoint/files/record_facts.hpp"
#include "spikemux/record_policy.hpp"

namespace spikemux::checkpoint {

/// The policy at one moment.
class CheckRules {
 public:
  explicit CheckRules(const RecordPolicy& policy);

  std::int64_t now() const { return now_; }

  /// A recovery may leave the segments that end at this step or before unread.
  Step spared_through(const CheckTimes& times) const;
  /// Once it has read the others.
  CheckTimes after_recovery(const CheckTimes& times) const;

  /// Until the next round of reading beside the simulation. None if one is under way.
  Duration time_to_round(const CheckTimes& times) const;
  bool must_hurry(const CheckTimes& times) const { return age_of(times.all_since) > period_ / 2; }
  /// The run may not go on.
  bool is_overdue(const CheckTimes& times) const { return age_of(times.all_since) > period_; }

 private:
  /// A time in the future shows a clock that was set, so it counts as equally old.
  std::int64_t age_of(std::int64_t time) const { return time > now_ ? time - now_ : now_ - time; }
  /// It leaves the reading beside the simulation time to catch up.
  bool is_recent(std::int64_t time) const { return age_of(time) < period_ / 4 * 3; }

  std::int64_t now_;
  std::int64_t period_;
};

}  // namespace spikemux::checkpoint
