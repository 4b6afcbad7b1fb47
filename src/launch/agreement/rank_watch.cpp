#include "launch/agreement/rank_watch.hpp"

#include <utility>

namespace spikemux::launch {
namespace {

constexpr Duration longest_gap_between_signs = std::chrono::seconds(2);
/// Ranks often differ by less in a build, which need not make their launchers call each other.
constexpr Duration usual_lag = std::chrono::seconds(5);
constexpr Duration time_to_name_again = std::chrono::seconds(4);

}  // namespace

RankHealth RankWatch::look(TimePoint now) {
  RankHealth ranks{.started = highest_in(notes_, &RankNotes::started),
                   .had_other_disks = highest_in(notes_, &RankNotes::has_other_disks),
                   .saved = highest_in(notes_, &RankNotes::saved_step),
                   .intervals = notes_.front().intervals,
                   .are_working = do_all_work(now),
                   .miss_others = highest_in(notes_, &RankNotes::misses_others),
                   .waited = highest_in(notes_, &RankNotes::waited),
                   .has_held_up = highest_in(notes_, &RankNotes::has_held_up)};
  ranks.joined = highest_in(notes_, &RankNotes::joined);  // after `started`, so that it is never the lower
  if (const Machine number = highest_in(notes_, &RankNotes::unreachable))
    ranks.unreachable = machines_[number - 1];
  // A rank's restart ends every wait for a moment, which must not begin the count for an eviction anew.
  const bool have_advanced = std::exchange(intervals_, ranks.intervals) != ranks.intervals;
  if (have_advanced || highest_in(notes_, &RankNotes::has_reported)) held_up_until_ = {};
  if (ranks.has_held_up > usual_lag) ranks.waited = std::max(ranks.waited, ranks.has_held_up);
  if (ranks.waited > Duration()) held_up_until_ = now + time_to_name_again;
  ranks.are_held_up = now < held_up_until_;
  return ranks;
}

bool RankWatch::do_all_work(TimePoint now) {
  TimePoint oldest_sign = TimePoint::max();
  for (const RankNotes& one : notes_) oldest_sign = std::min(oldest_sign, one.last_sign.load());
  // The whole machine may have stood still. And the silences of different ranks must not add up.
  const bool has_slept = now - std::exchange(looked_, now) > longest_gap_between_signs / 2;
  if (has_slept || oldest_sign > missed_since_) counts_from_ = now;
  const bool all_work = now - std::max(oldest_sign, counts_from_) < longest_gap_between_signs;
  missed_since_ = all_work ? TimePoint::max() : std::min(missed_since_, now);
  return all_work;
}

}  // namespace spikemux::launch
