#include "checkpoint/saving/cadence.hpp"

#include <utility>

namespace spikemux::checkpoint {
namespace {

/// What checkpoints leave of the budget once they store slices, which cost the same at any period.
constexpr int slices_percent = 1;
/// A link may leave too little of a period to show the pace.
constexpr Duration shortest_calm = std::chrono::seconds(1);

UsualCost guessed_cost(std::uint64_t state_bytes) { return UsualCost(Duration(state_bytes / 3)); }

}  // namespace

double patience_of(const CheckpointPolicy& policy) {
  return std::max(1.0, 1.0 * policy.longest_recovery / CheckpointPolicy().longest_recovery);
}

Cadence::Cadence(Moment start, std::uint64_t state_bytes, Duration longest_period, Duration shortest_period)
    : longest_period_(longest_period),
      shortest_period_(shortest_period),
      cost_(guessed_cost(state_bytes)),
      last_begun_(start.time),
      saved_(start),
      due_(start.time + period()) {}

void Cadence::force_whole(std::uint64_t state_bytes) {
  is_forced_ = true;
  if (!forced_cost_) forced_cost_ = guessed_cost(state_bytes);
}

void Cadence::on_begun(Moment start, Duration held, Duration held_by_brief) {
  was_forced_ = std::exchange(is_forced_, false);
  last_begun_ = start.time;
  begun_ = start;
  held_ = held;
  held_by_brief_ = held_by_brief;
  if (is_sending_) {
    all_lost_ += lost_between(saved_, start);
  } else if (start.step > saved_.step && (start.time - saved_.time >= shortest_calm || !follows_link_)) {
    step_time_ = (start.time - saved_.time) / (start.step - saved_.step);
  }
  follows_link_ = false;
}

void Cadence::on_sent(Moment now) {
  is_sending_ = false;
  if (begun_) return;
  all_lost_ += lost_between(std::exchange(saved_, now), now);
  follows_link_ = true;
}

Duration Cadence::lost_between(Moment first, Moment last) const {
  return last.time - first.time - (last.step - first.step) * step_time_;
}

Duration Cadence::on_saved(Moment now, double fixed_share) {
  saved_ = now;
  if (!begun_) return {};
  const Moment begun = *std::exchange(begun_, {});
  const Duration lost = lost_between(begun, now);
  all_held_ += held_;
  all_lost_ += lost;
  const Duration cost = std::max(held_, lost);
  // The share goes by bytes, of which a brief checkpoint has few for its pause.
  const Duration fixed = std::max(held_by_brief_, std::chrono::duration_cast<Duration>(cost * fixed_share));
  (was_forced_ ? forced_cost_.value() : cost_).add(fixed);
  has_had_slices_ = has_had_slices_ || fixed_share < 1;
  due_ = begun.time + period();
  if (longest_period_ < longest) {
    // The simulation waits for a save that is not complete by then.
    const Duration head_start = (now.time - begun.time - held_) * 3 / 2;
    due_ = std::min(due_, begun.time + std::max(shortest, longest_period_ - head_start));
  }
  // Slices may take longer than a period, and without a rest no pace would show what they cost.
  if (fixed_share < 1) due_ = std::max(due_, now.time + shortest / 3);
  return cost;
}

Duration Cadence::period() const {
  const int percent = has_had_slices_ ? budget_percent - slices_percent : budget_percent;
  return std::clamp<Duration>(cost_.value() * 100 / percent, shortest_period_, longest_period_);
}

Duration Cadence::forced_period() const {
  return std::clamp<Duration>(forced_cost_.value().value() * 100 / budget_percent, shortest_period_,
                              std::max(longest, longest_period_));
}

}  // namespace spikemux::checkpoint
