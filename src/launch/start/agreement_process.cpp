#include "launch/start/agreement_process.hpp"

#include <csignal>

#include "launch/agreement/agreement.hpp"
#include "launch/folder/history_file.hpp"
#include "launch/start/model_transfer.hpp"
#include "launch/start/terms.hpp"
#include "launch/status/console.hpp"
#include "launch/status/report_file.hpp"
#include "launch/system/signals.hpp"
#include "spikemux/record.hpp"

namespace spikemux::launch {
namespace {

/// A rank writes its status ten times a second.
constexpr Duration longest_status_gap = std::chrono::seconds(2);

Agreement::RankHealth look_at_ranks(const AgreementProcess& process) {
  Agreement::RankHealth ranks;
  for (const Rank rank : process.ranks) {
    const auto status = read_process_status(process.job.folder, Role::rank, rank);
    const bool is_own = status && status->launcher == process.launcher;
    ranks.have_joined |= is_own && status->epoch != 0;
    ranks.are_held_up |= is_own && !status->waiting_for.empty();
    ranks.are_working &= is_own && calendar_time() - status->written < longest_status_gap;
  }
  return ranks;
}

/// The newest epoch is above the numbers of the launchers that have joined since the terms were drafted.
void note_newest_epoch(const Path& folder, MemberState& own) try {
  FolderState folder_state = FolderState::of(own);
  folder_state.newest_epoch = newest_epoch(*make_system_disk(), folder);
  own.folder_state = folder_state.encode();
} catch (const DiskError&) {  // for the ranks to report
}

}  // namespace

bool AgreementProcess::serve(Transport& transport) const {
  MemberState own = state;
  own.history =
      read_history(job.folder, host_options, own.run).value_or(own.history);  // its predecessor may have died
  const auto scheduler = make_system_scheduler();
  ModelTransfer model_transfer(transport, job.folder, job.manifest.files);
  Agreement agreement(transport, *scheduler, std::move(own), job.settings.evict_after,
                      {.store =
                           [&](const MemberState& changed) {
                             job.check_folder();
                             write_history(job.folder, host_options, changed.run, changed.history);
                           },
                       .on_objection = std::bind_front(tell_of_objection, std::cref(transport.machines())),
                       .on_other_message = std::bind_front(&ModelTransfer::on_message, &model_transfer),
                       .refresh = std::bind_front(note_newest_epoch, std::cref(job.folder))});

  SignalQueue signals;
  Agreement::RankHealth seen;
  for (TimePoint next_look; agreement.own().history.latest() == state.history.latest();) {
    agreement.wait();
    if (scheduler->now() >= next_look) {
      next_look = scheduler->now() + Agreement::tick / 2;
      seen = look_at_ranks(*this);
      seen.are_working |= !job.settings.evict_after;
      agreement.report(seen);
    }
    // A machine that has left may already have begun the next command, which must not take this one's terms.
    const bool is_leaving = !seen.are_held_up && read_ending(job.folder);
    if (!is_leaving) agreement.turn();
    if (agreement.is_evicted()) return false;
    // SIGINT is passed on as SIGTERM, since the launcher may have had it too, and would take it for a second
    // Ctrl-C.
    if (const auto signal = signals.wait(is_leaving ? Agreement::tick : Duration()))
      kill(launcher_pid, signal == SIGINT ? SIGTERM : *signal);
  }
  return true;
}

void AgreementProcess::look_a_last_time() const try {
  job.check_folder();
  History history = read_history(job.folder, host_options, state.run).value_or(state.history);
  if (history.latest() == state.history.latest() && look_at_ranks(*this).have_joined &&
      history.note_joining())
    write_history(job.folder, host_options, state.run, history);
} catch (const DiskError&) {  // which must not hide the ranks' outcome
}

}  // namespace spikemux::launch
