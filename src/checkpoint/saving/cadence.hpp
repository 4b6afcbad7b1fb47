// Decides when an automatic checkpoint is due.
#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "spikemux/save_times.hpp"

namespace spikemux::checkpoint {

/// The median of the last three measurements, so that one which met a hiccup counts for nothing.
class UsualCost {
 public:
  explicit UsualCost(Duration guess) : last_{guess, guess, guess} {}

  void add(Duration cost) { last_ = {last_[1], last_[2], cost}; }
  Duration value() const {
    return std::clamp(last_[2], std::min(last_[0], last_[1]), std::max(last_[0], last_[1]));
  }

 private:
  std::array<Duration, 3> last_;
};

/// How many times as long as usual a recovery may take. At least 1.
double patience_of(const CheckpointPolicy& policy);
/// For noticing a fault, and for starting a process.
inline constexpr Duration time_to_notice = std::chrono::seconds(10);

/// A checkpoint's cost is the time that the simulation loses from its start until it is saved, against the
/// pace at which it last ran undisturbed. That covers the pause, and what syncing and copying take from the
/// cores and the links.
class Cadence {
 public:
  /// The simulation has reached `step` at `time`.
  struct Moment {
    TimePoint time;
    Step step = 0;
  };

  // Both leave time for the save itself within the promised 10 seconds and 5 minutes.
  static constexpr Duration shortest = std::chrono::seconds(9);
  static constexpr Duration longest = std::chrono::seconds(270);
  static constexpr int budget_percent = 3;
  /// Checkpoints that cost no more come as often as any.
  static constexpr Duration harmless_cost = shortest * budget_percent / 100;

  /// Until checkpoints have been timed, it assumes a fast copy of `state_bytes` into the page cache.
  Cadence(Moment start, std::uint64_t state_bytes, Duration longest_period = longest,
          Duration shortest_period = shortest);

  bool due(TimePoint now) const { return now >= (is_forced_ ? last_begun_ + forced_period() : due_); }
  /// The next checkpoint has to be whole. Such forced ones are timed apart, and may be as rare as any.
  void force_whole(std::uint64_t state_bytes);
  void set_longest_period(Duration period) { longest_period_ = period; }

  /// `held_by_brief` is the part of `held` that a brief checkpoint's own items have taken.
  void on_begun(Moment start, Duration held, Duration held_by_brief = {});
  /// Returns the cost, or 0 if none was begun. Rarer checkpoints would spare only its `fixed_share`, so that
  /// sets the period.
  Duration on_saved(Moment now, double fixed_share = 1);
  /// After on_saved(): the slices have fallen behind, so the next checkpoint comes as soon as any.
  void hurry() {
    due_ = std::min(due_, std::max(last_begun_ + shortest_period_, saved_.time + shortest / 3));
  }
  /// From the first call to the second, a link is sent apart, which disturbs the pace between checkpoints
  /// too.
  void on_sending() { is_sending_ = true; }
  void on_sent(Moment now);
  bool is_sending() const { return is_sending_; }
  Duration period() const;
  /// Of all checkpoints. The pace varies either way, so this is less than the sum of their costs.
  Duration total_cost() const { return std::max(all_held_, all_lost_); }

 private:
  Duration lost_between(Moment first, Moment last) const;
  Duration forced_period() const;

  Duration longest_period_;
  Duration shortest_period_;
  UsualCost cost_;
  std::optional<UsualCost> forced_cost_;
  bool is_forced_ = false;   // the next checkpoint
  bool was_forced_ = false;  // the last one begun
  TimePoint last_begun_;
  std::optional<Moment> begun_;  // while one is under way
  Moment saved_;                 // or when a link arrived after that
  bool is_sending_ = false;
  bool follows_link_ = false;  // `saved_` is its arrival
  bool has_had_slices_ = false;
  Duration held_{};
  Duration held_by_brief_{};
  Duration all_held_{};
  Duration all_lost_{};
  Duration step_time_{};  // while no checkpoint or link was under way
  TimePoint due_;
};

}  // namespace spikemux::checkpoint
