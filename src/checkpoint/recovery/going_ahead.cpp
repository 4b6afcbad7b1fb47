#include "checkpoint/recovery/going_ahead.hpp"

#include "checkpoint/epoch/collectives.hpp"
#include "checkpoint/epoch/failure.hpp"
#include "exchange/group/member.hpp"

namespace spikemux::checkpoint {
namespace {

/// An observer is called only from the thread of run().
struct HeldNotices final : RunObserver {
  void on_notice(const std::string& text) override { texts.push_back(text); }
  std::vector<std::string> texts;
};

}  // namespace

bool may_go_ahead(const Context& context, const StartingPoint& start, const RecoveryOptions& options) {
  // A branch's first saves go by the room that the recovery leaves.
  const bool goes_on_plainly = start.checkpoint && start.step == start.saved &&
                               start.step > context.origin_step() && start.step < options.last_step &&
                               !options.taken_back;
  // Under some transports, a peer that simulates could shut out the task that sends.
  return goes_on_plainly && options.checkpoints.longest_wait_for_copies &&
         !context.communicator.impl().member.can_be_shut_out();
}

void go_ahead_of(SideJobs& jobs, const Context& context, const RecoveryOptions& options,
                 const GoAhead& go_ahead) {
  const bool is_busy = !jobs.end_within(options.checkpoints.longest_wait_for_copies.value());
  if (!holds_anywhere(context.communicator, Channel::main, is_busy)) return;
  go_ahead([&] { return jobs.have_ended(); });
}

void work_beside_intervals(const Context& context, const StartingPoint& start, const RecoveryOptions& options,
                           RunObserver& observer, const GoAhead& go_ahead,
                           const std::function<void(const Context&, RunObserver&, SendingPace*)>& work) {
  if (!may_go_ahead(context, start, options)) return work(context, observer, nullptr);
  Context beside = context;
  beside.channel = checkpoint_channel;
  HeldNotices held;
  NoticesUnlessOvertaken notices(beside, held);
  SideJobs jobs(context, true);
  jobs.spawn([&] { work(beside, notices, jobs.pace()); });
  jobs.attempt([&] { go_ahead_of(jobs, context, options, go_ahead); });
  jobs.join();
  for (const std::string& text : held.texts) observer.on_notice(text);
  jobs.rethrow_error();
}

}  // namespace spikemux::checkpoint
