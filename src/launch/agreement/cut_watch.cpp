#include "launch/agreement/cut_watch.hpp"

#include <algorithm>
#include <utility>

namespace spikemux::launch {

CutWatch::CutWatch(Machine self, MemberState& own, Vouching::SharesDisk shares_disk, Knock knock,
                   WasFellow was_fellow)
    : self_(self),
      own_(own),
      shares_disk_(std::move(shares_disk)),
      knock_(std::move(knock)),
      was_fellow_(std::move(was_fellow)) {}

void CutWatch::on_tick(std::uint64_t intervals, const std::function<bool(Machine)>& is_heard, TimePoint now) {
  if (!knock_ || own_.serves_script) return;
  cut_at_interval_ = cut_at_interval_.value_or(intervals);
  if (intervals > *cut_at_interval_ + intervals_from_buffers) own_.cut_at.reset();
  if (intervals != std::exchange(intervals_, intervals)) return wait_.reset();
  if (!wait_) wait_ = Wait{only_witness()};
  if (!wait_->witness || own_.cut_at) return;
  const bool answers = is_heard(*wait_->witness) || knock_(*wait_->witness);
  wait_->unanswered = answers ? Duration() : wait_->unanswered + tick;
  if (wait_->unanswered <= longest_unnoticed) return;
  own_.cut_at = now;
  cut_at_interval_ = intervals;
}

// At a start, the other machine's memory is believed. Otherwise a cut alone would end a resume.
bool CutWatch::distrusts(Machine machine, const MemberState& state, TimePoint now) const {
  if (!own_.cut_at || state.phase >= Phase::running || state.age > now - *own_.cut_at) return false;
  if (own_.phase < Phase::running && state.has_current_disk) return false;
  return (state.run == 0 || state.run == own_.run) && !shares_disk_(machine);
}

/// A machine of the only other disk, as far as this member knows that there is just one.
std::optional<Machine> CutWatch::only_witness() const {
  if (!own_.had_two_disks && !own_.had_other_disks) return {};
  const MachineSet others = those_of(own_.history.latest().machines, [&](Machine machine) {
    return machine != self_ && !shares_disk_(machine);
  });
  if (others.empty() || (others.size() > 1 && (!own_.had_two_disks || own_.history.votes))) return {};
  // A longer list also has machines that were evicted or are new, and that know nothing of the last steps.
  const auto fellow = std::ranges::find_if(others, was_fellow_);
  return fellow != others.end() ? *fellow : others.front();
}

}  // namespace spikemux::launch
