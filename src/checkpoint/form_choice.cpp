#include "checkpoint/form_choice.hpp"

#include <utility>

#include "checkpoint/cadence.hpp"
#include "checkpoint/collectives.hpp"

namespace spikemux::checkpoint {
namespace {

using Replayable = CheckpointPolicy::Replayable;

/// Less replayable state than this for each process is copied in a moment, however the machine is loaded.
constexpr std::uint64_t least_replayable_bytes = 16 << 20;
/// A whole checkpoint's cost and save time count as these until they have been measured.
constexpr Duration cost_per_byte = std::chrono::nanoseconds(2);
constexpr Duration save_time_per_byte = std::chrono::nanoseconds(10);
/// A base is of no use once a disk is lost, so a whole checkpoint takes its place if it is saved within this
/// time. Later checkpoints and the end of the run wait for it.
constexpr Duration longest_whole_save = std::chrono::seconds(10);
/// Every brief checkpoint repeats the log. A whole one begins it anew once it has this part of what it stands
/// for ...
constexpr std::uint64_t replayable_per_log_byte = 16;
/// ... and so many bytes a process.
constexpr std::uint64_t least_long_log_bytes = 1 << 20;
/// Bases take about 2% of the time.
constexpr int base_period_per_cost = 50;

/// A recovery may have replayed a brief checkpoint and stored it as a whole one.
bool is_whole(const std::optional<SavedCheckpoint>& checkpoint) {
  return checkpoint && !checkpoint->is_brief;
}

}  // namespace

bool needs_log(const Context& context, const CheckpointPolicy& policy, const Replayer* host) {
  if (host == nullptr || policy.when == CheckpointPolicy::When::never) return false;
  if (policy.replayable != Replayable::automatic) return policy.replayable == Replayable::replayed;
  return holds_anywhere(context.communicator, Channel::main,
                        host->replayable_bytes() >= least_replayable_bytes);
}

FormChoice::FormChoice(const Context& context, const CheckpointPolicy& policy, const Replayer& host,
                       const StartingPoint& start)
    : context_(context),
      policy_(policy),
      replayable_bytes_(host.replayable_bytes()),
      whole_cost_(replayable_bytes_ * cost_per_byte),
      whole_save_time_(replayable_bytes_ * save_time_per_byte),
      replay_time_(is_whole(start.checkpoint) ? Duration() : start.replay),
      whole_step_(start.step - (is_whole(start.checkpoint) ? 0 : start.replayed_steps)),
      whole_time_(context.communicator.scheduler().now()),
      base_(start.checkpoint ? start.checkpoint->base : std::nullopt) {}

FormChoice::Form FormChoice::choose(Step step, const SpikeLog& log, bool ends_run, bool is_storing_base) {
  const Votes votes = vote(step, log, is_storing_base);
  // A branch's first checkpoint was saved under other parameters, which a branch of the branch would not
  // know.
  const bool has_own_anchor = !context_.origin || log.anchor() > context_.origin_step();
  Form form = Form::brief;
  if (!votes.is_whole_dear || !has_own_anchor || (votes.is_log_long && !ends_run)) {
    form = Form::whole;
  } else if (votes.is_base_due && !votes.is_storing_base && !ends_run) {
    form = votes.is_copy_slow || context_.sites.count() == 1 ? Form::brief_and_base : Form::whole;
  }

  // Even a base that is no longer of use is named once, since Retention removes only those that it knows.
  if (unfinished_base_ && !votes.is_storing_base) {
    base_ = std::exchange(unfinished_base_, {});
  } else if (form == Form::whole || (base_ && base_->step < log.anchor())) {
    base_.reset();
  }
  if (form == Form::brief) return form;
  if (form == Form::brief_and_base) unfinished_base_ = context_.id_at(step);
  whole_step_ = step;
  whole_time_ = context_.communicator.scheduler().now();
  replay_time_ = {};
  return form;
}

FormChoice::Votes FormChoice::vote(Step step, const SpikeLog& log, bool is_storing_base) const {
  const bool must_replay = policy_.replayable == Replayable::replayed;
  const auto count = [](bool holds) -> std::uint64_t { return holds ? 1 : 0; };
  const std::vector<std::uint64_t> sums =
      all_reduce(context_.communicator, Channel::main,
                 {log.bytes(), replayable_bytes_, count(must_replay || whole_cost_ > Cadence::harmless_cost),
                  count(must_replay || whole_save_time_ > longest_whole_save), count(!is_base_due(step)),
                  count(is_storing_base)},
                 Reduction::sum);
  const std::uint64_t long_log =
      std::max(sums[1] / replayable_per_log_byte, least_long_log_bytes * context_.communicator.size());
  return {.is_log_long = sums[0] > long_log,
          .is_whole_dear = sums[2] > 0,
          .is_copy_slow = sums[3] > 0,
          .is_base_due = sums[4] == 0,
          .is_storing_base = sums[5] > 0};
}

/// A run that is always resumed before a base is due would otherwise replay more and more.
bool FormChoice::is_base_due(Step step) const {
  if (policy_.base_period > 0) return step / policy_.base_period > whole_step_ / policy_.base_period;
  const Duration age = context_.communicator.scheduler().now() - whole_time_;
  return age >= base_period_per_cost * whole_cost_ || replay_time_ > 2 * whole_cost_;
}

}  // namespace spikemux::checkpoint
