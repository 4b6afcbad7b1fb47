#include "launch/start/launcher/agreement_process.hpp"

#include <fmt/format.h>

#include <csignal>
#include <utility>

#include "launch/start/session/model_transfer.hpp"
#include "launch/status/console.hpp"
#include "launch/system/signals.hpp"

namespace spikemux::launch {
namespace {

const char* reason_for(Obstacle obstacle) {
  switch (obstacle) {
    case Obstacle::none:
      break;
    case Obstacle::too_few:
      return "that takes half of the machines";
    case Obstacle::one_folder:
      return "the machines that are left all share one folder, so no second disk would have the saved steps";
    case Obstacle::not_begun:
      return "none of the machines that are left has simulated since it was started";
    case Obstacle::tried:
      return "the machines that are left have tried to go on, and could not";
    case Obstacle::script:
      return "the first machine runs the script";
  }
  return "";
}

}  // namespace

std::optional<Outcome> AgreementProcess::serve(Transport& transport) const {
  const auto scheduler = make_system_scheduler();
  ModelTransfer model_transfer(transport, job.folder, job.manifest.files);
  RankWatch rank_watch = watch_ranks();
  Agreement agreement(transport, *scheduler, present_state(),
                      {.look_at_ranks = [&] { return look(rank_watch); },
                       .on_entering = std::bind_front(&LauncherMemory::keep, &memory),
                       .on_objection = std::bind_front(tell_of_objection, std::cref(transport.machines())),
                       .on_other_message = std::bind_front(&ModelTransfer::on_message, &model_transfer),
                       .shares_disk = shares_disk,
                       .is_displaced = is_displaced},
                      {job.settings.evict_after, job.settings.timeout, job.settings.progress_timeout,
                       job.is_served, job.settings.spares});
  const MemberState& own = agreement.own();
  SignalQueue signals;
  Obstacle told = Obstacle::none;
  while (own.history.latest() == state.history.latest()) {
    agreement.wait();
    const RankHealth ranks = look(rank_watch);
    if (highest_in(notes, &RankNotes::has_reported)) agreement.set_phase(Phase::ending);
    if (ranks.need_help_to_stop()) agreement.request_stop(highest_in(notes, &RankNotes::stop));
    // A machine that has left may already have begun the next command, which must not take this one's terms.
    const bool is_leaving = own.phase == Phase::ending && !ranks.are_stuck();
    if (!is_leaving) agreement.turn();
    if (job.is_served && agreement.dismissal() == Dismissal::evicted)
      return Outcome{exit_evicted, State::failed, {}};
    if (agreement.dismissal() != Dismissal::none)
      return outcome_of(Fault(explain(agreement, transport.machines())));
    pass_on(agreement);
    const bool is_overdue = agreement.waited() > job.settings.evict_after.value_or(Duration::max());
    const Obstacle obstacle = is_overdue && !own.missing.empty() ? own.obstacle : Obstacle::none;
    if (obstacle != std::exchange(told, obstacle) && obstacle != Obstacle::none) {
      mention(fmt::format("the run cannot give up on {}: {}",
                          name_machines(own.missing, transport.machines()), reason_for(obstacle)));
    }
    // SIGINT is passed on as SIGTERM, since the launcher may have had it too, and would take it for a second
    // Ctrl-C.
    if (const auto signal = signals.wait(is_leaving ? tick : Duration()))
      kill(launcher_pid, signal == SIGINT ? SIGTERM : *signal);
  }
  return {};
}

MemberState AgreementProcess::present_state() const {
  MemberState own = state;
  own.history = memory.history();
  RankWatch rank_watch = watch_ranks();
  own.learn_from(look(rank_watch), state.history.latest());
  return own;
}

RankWatch AgreementProcess::watch_ranks() const {
  return {notes, state.history.latest().machines, std::chrono::steady_clock::now()};
}

RankHealth AgreementProcess::look(RankWatch& watch) const {
  RankHealth ranks = watch.look(std::chrono::steady_clock::now());
  ranks.are_starved = std::ranges::any_of(notes, &RankNotes::is_starved);
  const bool is_at_end =
      job.is_served ? highest_in(notes, &RankNotes::is_released) : ranks.saved >= job.model.last_step;
  ranks.are_ending = is_at_end || highest_in(notes, &RankNotes::stop) != Stop::none;
  return ranks;
}

/// To the ranks.
void AgreementProcess::pass_on(const Agreement& agreement) const {
  const MemberState& own = agreement.own();
  for (std::size_t position = 0; position < starved_machines.size(); ++position)
    starved_machines[position] = contains(agreement.starved(), state.history.latest().machines[position]);
  if (own.stop <= highest_in(notes, &RankNotes::stop)) return;
  notes.front().ask_to_stop(own.stop);
  kill(launcher_pid, own.stop == Stop::urgent ? SIGTERM : SIGUSR1);
}

std::string AgreementProcess::explain(const Agreement& agreement, const Machines& machines) const {
  const Dismissal dismissal = agreement.dismissal();
  if (dismissal < Dismissal::no_answer) return describe(dismissal);
  const MachineSet& missing = agreement.own().missing;
  const Obstacle obstacle = agreement.own().obstacle;
  return fmt::format(
      "{}{} for {}{}", describe(dismissal),
      missing.empty() ? "" : " from " + name_machines(missing, machines), time_text(agreement.waited()),
      obstacle == Obstacle::none ? "" : fmt::format(", and nobody can be evicted: {}", reason_for(obstacle)));
}

}  // namespace spikemux::launch
