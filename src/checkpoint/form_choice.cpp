#include "checkpoint/form_choice.hpp"

#include <utility>

#include "checkpoint/cadence.hpp"
#include "checkpoint/collectives.hpp"

namespace spikemux::checkpoint {
namespace {

using Replayable = CheckpointPolicy::Replayable;

/// Less than this for each process is copied in a moment, however the machine is loaded.
constexpr std::uint64_t least_replayable_bytes = 16 << 20;
/// Until it has been measured.
constexpr Duration cost_per_byte = std::chrono::nanoseconds(2);
/// Every brief checkpoint repeats the log. A whole one begins it anew once it has this part of what it stands
/// for ...
constexpr std::uint64_t replayable_per_log_byte = 16;
/// ... and so many bytes a process.
constexpr std::uint64_t least_long_log_bytes = 1 << 20;
/// Bases take about 2% of the time.
constexpr int base_period_per_cost = 50;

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
      replay_time_(start.replay),
      whole_step_(start.step - start.replayed_steps),
      whole_time_(context.communicator.scheduler().now()),
      base_(start.checkpoint ? start.checkpoint->base : std::nullopt) {}

FormChoice::Form FormChoice::choose(Step step, const SpikeLog& log, bool ends_run, bool is_storing_base) {
  enum Sum { log_bytes, replayable_bytes, find_whole_dear, store_base, await_base };
  const bool is_dear = policy_.replayable == Replayable::replayed || whole_cost_ > Cadence::harmless_cost;
  const std::vector<std::uint64_t> sums = all_reduce(context_.communicator, Channel::main,
                                                     {log.bytes(), replayable_bytes_, is_dear ? 1U : 0U,
                                                      is_storing_base ? 1U : 0U, is_base_due(step) ? 0U : 1U},
                                                     Reduction::sum);
  const bool is_log_long = sums[log_bytes] > std::max(sums[replayable_bytes] / replayable_per_log_byte,
                                                      least_long_log_bytes * context_.communicator.size());
  // A branch's first checkpoint was saved under other parameters, which a branch of the branch would not
  // know.
  const bool has_own_anchor = !context_.origin || log.anchor() > context_.origin_step();
  const bool is_whole = sums[find_whole_dear] == 0 || (is_log_long && !ends_run) || !has_own_anchor;
  if (is_whole) base_.reset();
  if (!is_whole && unfinished_base_ && sums[store_base] == 0) base_ = std::exchange(unfinished_base_, {});
  if (!is_whole && (ends_run || unfinished_base_ || sums[await_base] > 0)) return Form::brief;

  whole_step_ = step;
  whole_time_ = context_.communicator.scheduler().now();
  replay_time_ = {};
  if (!is_whole) unfinished_base_ = context_.id_at(step);
  return is_whole ? Form::whole : Form::brief_and_base;
}

/// A run that is always resumed before a base is due would otherwise replay more and more.
bool FormChoice::is_base_due(Step step) const {
  if (policy_.base_period > 0) return step / policy_.base_period > whole_step_ / policy_.base_period;
  const Duration age = context_.communicator.scheduler().now() - whole_time_;
  return age >= base_period_per_cost * whole_cost_ || replay_time_ > 2 * whole_cost_;
}

}  // namespace spikemux::checkpoint
