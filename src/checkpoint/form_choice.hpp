// Decides which checkpoints are brief, and when a base is due. journal/saving-spikes.md has the measurements.
#pragma once

#include "checkpoint/recovery.hpp"

namespace spikemux::checkpoint {

/// Collective. Whether any checkpoint of the epoch may be brief, so that the spikes must be logged.
bool needs_log(const Context& context, const CheckpointPolicy& policy, const Replayer* host);

/// Only an epoch that logs its spikes has a choice.
class FormChoice {
 public:
  enum class Form { whole, brief, brief_and_base };

  FormChoice(const Context& context, const CheckpointPolicy& policy, const Replayer& host,
             const StartingPoint& start);

  /// Collective, once the checkpoint before is saved.
  Form choose(Step step, const SpikeLog& log, bool ends_run, bool is_storing_base);
  /// The newest that all processes have stored, as far as the last choose() knew.
  const std::optional<CheckpointId>& base() const { return base_; }

  /// `cost` is the time that the simulation lost.
  void on_base(Duration cost) { whole_cost_ = cost; }
  void on_whole(Duration cost, Duration save_time) {
    whole_cost_ = cost;
    whole_save_time_ = save_time;
  }

 private:
  /// What the processes have found together.
  struct Votes {
    bool is_log_long;
    bool is_whole_dear;
    bool is_copy_slow;
    bool is_base_due;
    bool is_storing_base;
  };

  Votes vote(Step step, const SpikeLog& log, bool is_storing_base) const;
  bool is_base_due(Step step) const;

  const Context& context_;
  const CheckpointPolicy& policy_;
  std::uint64_t replayable_bytes_;
  Duration whole_cost_;
  Duration whole_save_time_;
  Duration replay_time_;  // at the epoch's start, if no whole items were written since
  Step whole_step_;       // of the latest whole items
  TimePoint whole_time_;
  std::optional<CheckpointId> base_;
  std::optional<CheckpointId> unfinished_base_;
};

}  // namespace spikemux::checkpoint
