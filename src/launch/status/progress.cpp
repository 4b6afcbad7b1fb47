#include "launch/status/progress.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace spikemux::launch {

std::string name_interval(const sim::Model& model, Step step) {
  const Step before = (step - 1) / model.interval_steps;
  return fmt::format("interval {} (steps {}-{}, until {:.10g} ms)", before + 1,
                     before * model.interval_steps + 1, step, step * model.step_ms);
}

bool speaks_for_machine(Rank rank, const Machines& machines, const std::vector<Rank>& awaited) {
  const auto here = machines.ranks_on(machines.of(rank));
  const auto is_free = [&](Rank other) {
    return std::find(awaited.begin(), awaited.end(), other) == awaited.end();
  };
  const auto first_free = std::find_if(here.begin(), here.end(), is_free);
  return rank == (first_free == here.end() ? here.front() : *first_free);
}

bool is_usual_wait(const Liveness& liveness, State state, Step last_step) {
  const bool is_between_intervals = state != State::building && liveness.done_step < last_step;
  return liveness.are_only_slow && !is_between_intervals && liveness.waited < std::chrono::minutes(1);
}

Progress::Progress(const sim::Model& model, const Machines& machines, Rank rank, bool shows_line)
    : model_(model), machines_(machines), rank_(rank), shows_line_(shows_line) {}

void Progress::update(const ProcessStatus& status, Duration waited, TimePoint now,
                      const std::string& vitals) {
  if (!began_) began_ = now;
  tell_of_waiting(status, waited);
  if (status.state != State::running) {
    speed_from_.reset();
  } else if (!speed_from_ || status.done_step <= speed_from_->step) {
    speed_from_ = {now, status.done_step};
  }
  // A start that waits for the witness does not yet know what is saved.
  if (!shows_line_ || now == began_ || !status.witness_away.empty()) return;
  const std::string ending = vitals.empty() || status.state == State::building ? "" : "; " + vitals;
  if (on_terminal_) {
    show_in_place(line(status, now) + ending);
  } else if (status.waiting_for.empty() && next_line_.due(now - *began_)) {
    mention(line(status, now) + ending);
  }
}

void Progress::tell_of_start(Step step, Outbox& outbox) const {
  if (shows_line_)
    outbox.post(fmt::format("going on from step {} ({:.10g} ms)", step, step * model_.step_ms));
}

void Progress::tell_of_going_ahead(Step step, Outbox& outbox) const {
  if (!shows_line_) return;
  outbox.post(
      fmt::format("simulating ahead from step {} ({:.10g} ms); the recovery still restores copies, and saves "
                  "nothing until then",
                  step, step * model_.step_ms));
}

void Progress::tell_of_blocked_datagrams() const {
  if (!speaks_for_machine(rank_, machines_, {})) return;
  mention(fmt::format(
      "{} answers no UDP datagram on the ranks' ports; the run goes on, but in a fault it will have "
      "to open connections to many machines to tell which are missing",
      machines_.name((machines_.of(rank_) + 1) % machines_.count())));
}

std::string Progress::line(const ProcessStatus& status, TimePoint now) const {
  if (status.state == State::building) {
    return fmt::format("building the network{}, {} so far",
                       status.done_step > 0 ? " and restoring its state" : "",
                       time_text(now - began_.value_or(now)));
  }
  const std::string saved = fmt::format(", saved until {:.10g} ms", status.last_saved_step * model_.step_ms);
  if (status.done_step > model_.last_step)  // A script has asked for more.
    return fmt::format("{:.10g} ms{}", status.done_step * model_.step_ms, saved);
  std::string text = fmt::format("{:.10g} of {:.10g} ms", status.done_step * model_.step_ms,
                                 model_.last_step * model_.step_ms);
  if (!speed_from_ || status.done_step <= speed_from_->step) return text + saved;
  const auto per_step =
      std::chrono::duration<double>(now - speed_from_->time) / (status.done_step - speed_from_->step);
  const auto left = std::chrono::duration_cast<Duration>(per_step * (model_.last_step - status.done_step));
  return fmt::format("{}, real-time factor {:.3g}{}, {} left", text, per_step.count() * 1000 / model_.step_ms,
                     saved, time_text(left));
}

void Progress::tell_of_waiting(const ProcessStatus& status, Duration waited) {
  if (status.waiting_for.empty()) {
    if (next_complaint_.reset()) mention("the wait is over");
    return;
  }
  if (!speaks_for_machine(rank_, machines_, status.waiting_for) || !next_complaint_.due(waited)) return;
  const Step next_boundary =
      std::min((status.done_step / model_.interval_steps + 1) * model_.interval_steps, model_.last_step);
  const std::string where = status.state == State::building ? "during setup"
                            : status.done_step >= model_.last_step
                                ? "after the last interval"
                                : "at " + name_interval(model_, next_boundary);
  mention(fmt::format("waiting for {} {}, {} so far", name_ranks(status.waiting_for, machines_), where,
                      time_text(waited)));
}

}  // namespace spikemux::launch
