#include "launch/start/deputy.hpp"

#include <csignal>

#include "launch/agreement/roll_call.hpp"
#include "launch/folder/history_file.hpp"
#include "launch/start/model_courier.hpp"
#include "launch/start/terms.hpp"
#include "launch/status/console.hpp"
#include "launch/status/report_file.hpp"
#include "launch/system/signals.hpp"
#include "spikemux/record.hpp"

namespace spikemux::launch {
namespace {

/// A rank writes its status ten times a second.
constexpr Duration longest_status_gap = std::chrono::seconds(2);

RollCall::Ranks look_at_ranks(const Deputy& deputy) {
  RollCall::Ranks ranks;
  for (const Rank rank : deputy.ranks) {
    const auto status = read_process_status(deputy.job.folder, Role::rank, rank);
    const bool is_own = status && status->launcher == deputy.launcher;
    ranks.have_joined |= is_own && status->epoch != 0;
    ranks.are_held_up |= is_own && !status->waiting_for.empty();
    ranks.are_fit &= is_own && calendar_time() - status->written < longest_status_gap;
  }
  return ranks;
}

/// It is above the numbers of the launchers that have joined since the terms were drafted.
void note_newest_epoch(const Path& folder, Card& own) try {
  Holdings holdings = Holdings::of(own);
  holdings.newest_epoch = newest_epoch(*make_system_disk(), folder);
  own.holdings = holdings.encode();
} catch (const DiskError&) {  // for the ranks to report
}

}  // namespace

bool Deputy::serve(Transport& transport) const {
  Card own = card;
  own.history = read_history(job.folder, host_options, own.run)
                    .value_or(own.history);  // an earlier deputy may have died
  const auto scheduler = make_system_scheduler();
  ModelCourier courier(transport, job.folder, job.manifest.files);
  RollCall roll_call(transport, *scheduler, std::move(own), job.settings.evict_after,
                     {.store =
                          [&](const Card& changed) {
                            write_history(job.folder, host_options, changed.run, changed.history);
                          },
                      .on_objection = std::bind_front(tell_of_objection, std::cref(transport.machines())),
                      .on_other_message = std::bind_front(&ModelCourier::on_message, &courier),
                      .refresh = std::bind_front(note_newest_epoch, std::cref(job.folder))});

  SignalQueue signals;
  RollCall::Ranks seen;
  for (TimePoint next_look; roll_call.own().history.latest() == card.history.latest();) {
    roll_call.wait();
    if (scheduler->now() >= next_look) {
      next_look = scheduler->now() + RollCall::beat / 2;
      seen = look_at_ranks(*this);
      seen.are_fit |= !job.settings.evict_after;
      roll_call.report(seen);
    }
    // A machine that has left may already have begun the next command, which must not take this one's terms.
    const bool is_leaving = !seen.are_held_up && read_ending(job.folder);
    if (!is_leaving) roll_call.turn();
    if (roll_call.is_evicted()) return false;
    // Not as SIGINT, which the launcher may have had too, and would take for a second Ctrl-C.
    if (const auto signal = signals.wait(is_leaving ? RollCall::beat : Duration()))
      kill(launcher_pid, signal == SIGINT ? SIGTERM : *signal);
  }
  return true;
}

}  // namespace spikemux::launch
