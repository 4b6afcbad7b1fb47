// Decides how much of the replayable state each checkpoint takes.
// journal/weights-in-slices.md has the measurements.
#pragma once

#include "checkpoint/epoch/context.hpp"
#include "checkpoint/saving/cadence.hpp"
#include "checkpoint/saving/fresh_choice.hpp"
#include "checkpoint/saving/slice_sizes.hpp"
#include "checkpoint/saving/starting_point.hpp"

namespace spikemux::checkpoint {

/// Collective. Whether any checkpoint of the epoch may be brief, so that the spikes must be logged.
bool needs_log(const Context& context, const CheckpointPolicy& policy, const Replayer* host);

/// Whether a run that logs keeps its recovery short.
bool bounds_recovery(const CheckpointPolicy& policy);

/// Only an epoch that logs its spikes has a choice.
class FormChoice {
 public:
  enum class Form { whole, brief };

  /// Collective. `build` is what a new process takes until it can replay.
  FormChoice(const Context& context, const CheckpointPolicy& policy, Replayer& host,
             const StartingPoint& start, Duration build = {});

  /// Collective, before anything is saved. A branch cannot build on its first checkpoint, so its next one is
  /// whole, and takes room until all slices are stored. Where that room is lacking, the branch *lays* a chain
  /// first: a link without a checkpoint after each interval, until it has all slices. `intervals` end before
  /// a checkpoint is due.
  void decide_on_laying(std::uint64_t intervals, std::uint64_t brief_bytes);
  bool is_laying() const { return intervals_to_lay_ > 0; }
  /// That one comes with a checkpoint, from choose(). So the next has one to fall back to that shares its
  /// chain.
  bool lays_last_link() const;
  /// For the others. Gives the chain that ends with that step's link.
  const Chain& lay(Step step);

  /// What an interval took.
  void on_simulated(Duration time) {
    simulated_ += time;
    unsaved_ += time;
  }
  /// Before each choose(), with Replayer::replay_time().
  void on_estimate(std::optional<Duration> replay_time) { replay_time_ = replay_time; }
  /// Before the last choose(), if run() is to be called again at once. That can store the slices that are
  /// owed while it simulates.
  void expect_to_go_on() { goes_on_ = true; }
  /// Collective, once the checkpoint before is saved.
  Form choose(Step step, const SpikeLog& log, bool ends_run, std::uint64_t brief_bytes);
  /// Of the checkpoint that was chosen last.
  const Chain& chain() const { return chain_; }
  /// Those of its new link, if it has one.
  Slices chosen_slices() const {
    return count_ == 0 || chain_.empty() || sending_ ? 0 : chain_.links.back().slices;
  }
  /// While a link is sent apart from the checkpoints: the chain that ends with it.
  const std::optional<Chain>& sending() const { return sending_; }
  /// Before choose(), alike on all processes: that link is durable, and has taken so long ...
  void on_link_sent(Duration time);
  /// ... or the run ends without it.
  void give_up_sending() { sending_.reset(); }
  /// Those of its fresh link, if it has one.
  Slices fresh_slices() const { return fresh_; }
  /// Whether a recovery needs more of those than could wait in memory.
  bool is_behind() const { return is_behind_; }
  /// For a site's leader: the room that its disk lacked for any slices to be chosen.
  std::uint64_t lacking_bytes() const { return lacking_bytes_; }
  /// Of its chain.
  Duration expected_replay() const { return expected_replay_; }
  /// What that may be.
  Duration allowed_replay() const;
  /// The replayable state in it.
  std::uint64_t chosen_bytes() const {
    return static_cast<std::uint64_t>(static_cast<double>(replayable_bytes_) * width_ / slice_count);
  }
  /// What this process has in those slices.
  std::uint64_t own_bytes_in(Slices slices) const;

  /// Of the cost of the checkpoint that was chosen last, by bytes. The rest is its fresh link's.
  struct CostShares {
    double fixed = 1;   ///< What rarer checkpoints would spare.
    double chosen = 0;  ///< That of chosen_bytes().
  };
  CostShares cost_shares(std::uint64_t brief_bytes) const;
  /// `cost` is the time that the simulation lost to chosen_bytes().
  void on_saved(Duration cost) {
    if (width_ >= 1 && !sending_)
      whole_cost_.add(std::chrono::duration_cast<Duration>(cost * (slice_count / width_)));
  }
  /// After on_saved(), with what its new link took if it has one.
  void on_link_stored(Duration time);
  /// What a lost disk would cost, if fetching its files takes longer than the replay may. Else 0.
  Duration excessive_recovery_of_a_disk() const;

 private:
  /// What the processes have found together. See SliceSizes for widths.
  struct Votes {
    std::uint64_t log_bytes;
    std::uint64_t replayable_bytes;
    int owed_width;
    int cheap_width;
    int fitting_width;
    int utmost_width;
    Step fresh_age;
    FreshRoom fresh_room;
    Duration copying_time;  ///< For all slices.
    Duration period;        ///< Simulated since the last checkpoint.
  };

  /// What this process's disk has room for.
  struct Room {
    int width = slice_count;
    int unowed_width = slice_count;  ///< For slices that are merely cheap.
    bool for_whole_checkpoints = true;
    int utmost_width = slice_count;  ///< A link has whole slices, so it may be wider than was meant.
    FreshRoom for_fresh_links = {};
    double for_both_links = 2 * slice_count;  ///< Right now: for one save's sent slices and fresh ones.
  };

  Votes vote(Step step, const SpikeLog& log, Room room) const;
  /// For so many steps, at the latest pace.
  std::chrono::duration<double> replay_of(double steps, Step now) const;
  bool heeds_room() const { return takes_slices_ && given_count(0) < slice_count; }
  bool builds_on_origin() const;
  int count_to_lay() const;
  /// On this disk, with the copies.
  double bytes_of_a_slice() const;
  void restart_timing(Step step);
  /// Whether a link of that width would not be waited for.
  bool is_sent_apart(double width, Duration copying_time) const;
  void note_copying(Duration time, double width);
  bool may_keep_fresh() const;
  /// The mean age of the slices, in steps, up to which a recovery with all disks is quick.
  Step fresh_age(Step step) const;
  /// Collective.
  void choose_fresh(Step step, const Votes& votes, const Room& room, bool ends_run);
  /// `spare` is the room beside the chain, and `growth` what an eviction makes of that.
  FreshRoom room_for_fresh(double spare, double growth) const;
  /// The room that they take, in slices with their copies.
  double room_of_fresh(double width) const;
  Room find_room(std::uint64_t brief_bytes, std::uint64_t log_bytes);
  Room room_for_given_counts(double free, double spare, double slice_bytes);
  /// How many slices the policy puts into a link that begins with that one. 0 if it leaves the choice.
  int given_count(int first) const;
  /// What the policy's period asks for, if the last slices were stored at `anchor`.
  int width_for_period(Step anchor, Step step) const;
  int count_for(const Votes& votes, int asked_width, bool ends_run) const;

  const Context& context_;
  bool goes_on_ = false;
  const CheckpointPolicy& policy_;
  const std::uint64_t replayable_bytes_;
  const bool takes_slices_;
  const bool takes_shortcuts_;
  const std::vector<std::uint64_t> own_bytes_;  // by slice
  const SliceSizes sizes_;
  const int least_width_;
  const Duration longest_replay_;
  const Duration build_;
  UsualCost whole_cost_;
  UsualCost copying_time_{Duration()};  // for all slices
  Duration last_copying_time_;          // likewise, and at first a guess
  std::optional<Chain> sending_;
  double dropped_slices_ = 0;  // from the chain, by the link that has just been sent
  std::optional<Duration> replay_time_;
  Duration timed_replay_time_;  // at timed_step_
  Duration expected_replay_{};
  Duration simulated_{};    // since timed_step_
  Duration unsaved_{};      // simulated since the last checkpoint
  Duration last_period_{};  // and between the last two
  Slices fresh_ = 0;
  bool keeps_all_fresh_ = false;
  bool is_behind_ = false;
  bool has_stored_slices_ = false;  // in this epoch, with their copies
  Step timed_step_;                 // the later of the anchor and the epoch's start
  Chain stored_;                    // what the next checkpoint would build on
  Chain chain_;
  int kept_checkpoints_;
  int kept_wholes_;     // of those, since the last brief one
  double kept_slices_;  // in their links
  std::uint64_t intervals_to_lay_ = 0;
  std::uint64_t lacking_bytes_ = 0;
  int count_ = 0;     // of the chosen slices
  double width_ = 0;  // likewise
};

}  // namespace spikemux::checkpoint
