#include "launch/agreement/agreement.hpp"

#include <algorithm>
#include <utility>

namespace spikemux::launch {
namespace {

/// A call that is needed no more may just be slow, and be needed again before so many ticks have passed.
constexpr std::uint32_t ticks_to_hang_up = 20;
constexpr std::uint32_t ticks_between_slow_rounds = 8;
/// A machine that reads nothing gets no more messages.
constexpr std::size_t most_backlog_bytes = 64 << 10;
/// Beyond so many machines, a search that has had no answer at all widens slowly.
constexpr Machine quick_search_width = 32;

/// Whether `state` shows that the run has gone on without `machine`. A generation that has not yet run may
/// still fail and need the machine, unless its ranks hang.
bool evicts(const MemberState& state, Machine machine, const MemberState& its_state) {
  const bool hangs = !its_state.has_working_ranks || its_state.has_held_up > Duration();
  const History &theirs = state.history, &its = its_state.history;
  if (contains(theirs.latest().machines, machine) || (!hangs && contains(theirs.ran.machines, machine)))
    return false;
  if (!its_state.terms) return its_state.run == 0 || its_state.run == state.run;
  const bool has_just_come_in = its.latest().number > theirs.latest().number &&
                                (its.ran == theirs.ran || its.ran.number > theirs.ran.number);
  return its_state.has_command_of(state) && !has_just_come_in;
}

}  // namespace

const char* describe(Dismissal dismissal) {
  switch (dismissal) {
    case Dismissal::none:
      break;
    case Dismissal::evicted:
      return "this machine was evicted, and the run has gone on without it; resume it to take part again";
    case Dismissal::outdated:
      return "the other machines have gone on without this one, or to a later command. If this machine was "
             "replaced, resume its successor instead. If it was not, give its command again if that is still "
             "meant";
    case Dismissal::displaced:
      return "another machine has taken over this one's place in the list of machines, or --host-index is "
             "wrong";
    case Dismissal::run_finished:
      return "the run has finished without this machine";
    case Dismissal::run_stopped:
      return "the run has stopped without this machine";
    case Dismissal::run_refused:
      return "the run was refused";
    case Dismissal::no_answer:
      return "no answer";
    case Dismissal::no_progress:
      return "no progress";
  }
  return "";
}

Agreement::Agreement(Transport& transport, Scheduler& scheduler, MemberState own, Callbacks callbacks,
                     const Limits& limits)
    : transport_(transport),
      scheduler_(scheduler),
      self_(transport.rank()),
      machine_count_(transport.machines().processes()),
      own_(std::move(own)),
      callbacks_(std::move(callbacks)),
      limits_(limits),
      silences_(machine_count_),
      next_tick_(scheduler.now()),
      hearsay_(machine_count_, scheduler.now()) {
  own_.progress_timeout = limits.progress_timeout;
  own_.takes_machines_in |= limits.evict_after.has_value();
}

void Agreement::wait() {
  transport_.wait(std::clamp(next_tick_ - scheduler_.now(), Duration(), tick), false);
}

void Agreement::turn() {
  transport_.poll(*this);
  // Only now, since a message may tell of an epoch that the ranks have only just joined.
  const Step saved = ranks_.saved;
  if (has_ranks()) look_at_ranks();
  if (callbacks_.is_displaced && callbacks_.is_displaced()) dismissal_ = Dismissal::displaced;
  const MachineSet senders = std::exchange(unread_, {});
  for (const Machine from : senders) consider(from, states_.at(from));
  find_disk_mates();
  if (ranks_.saved != saved && saved != 0 && !ranks_.are_ending) take_machines_in();
  const bool is_tick = scheduler_.now() >= next_tick_;
  // Ticks are the clock of a long wait, so a late one is made up for. A pause is not.
  if (is_tick) next_tick_ = std::max(next_tick_ + tick, scheduler_.now() + tick / 2);
  if (is_tick) has_ranks() ? tick_in_run() : call_at_start();
  if (is_tick && own_.terms && own_.phase < Phase::running) keep_start_together();
  if (!has_ranks() && (is_tick || !senders.empty())) lead_or_follow();
  for (const Machine from : senders) {
    if (states_.at(from).wants_answer) tell(from);
  }
}

void Agreement::look_at_ranks() {
  const RankHealth before = std::exchange(ranks_, callbacks_.look_at_ranks());
  if (!ranks_.are_stuck() || ranks_.intervals != before.intervals)
    waited_for_slow_ = waited_for_silent_ = expected_for_ = {};
  own_.learn_from(ranks_, Generation(own_.history.latest()));
  own_.has_working_ranks = ranks_.are_working || !limits_.evict_after;
  own_.has_held_up = ranks_.has_held_up;
  own_.has_starved_ranks = ranks_.are_starved;
  const bool is_cut_off = ranks_.unreachable && hearsay_.state_of(*ranks_.unreachable) != nullptr;
  own_.unreachable = is_cut_off ? ranks_.unreachable : std::nullopt;
}

void Agreement::find_disk_mates() {
  if (!own_.had_other_disks) return own_.disk_mates.clear();
  if (!own_.disk_mates.empty()) return;
  own_.disk_mates = those_of(all_machines(machine_count_),
                             [&](Machine each) { return each == self_ || callbacks_.shares_disk(each); });
}

/// A command that differs from the run's is refused now, and not when the machine is needed.
void Agreement::wait_outside(const MemberState& state) {
  own_.had_other_disks =
      state.had_other_disks;  // Those that came earlier cannot know whose disk this one shares.
  if (own_.waits_outside || state.terms.value().body.empty()) return;
  if (callbacks_.check) callbacks_.check(*state.terms);
  own_.waits_outside = has_waited_outside_ = true;
}

/// Machines that wake after their eviction end too, but the run goes on in a later generation.
void Agreement::hear_of_end(const MemberState& last_word) {
  const auto goes_on = [&](const auto& entry) {
    return is_heard(entry.first) && entry.second.history.latest().number > last_word.history.latest().number;
  };
  if (!has_waited_outside_ || own_.terms || std::ranges::any_of(states_, goes_on)) return;
  refusal_ = last_word.objection;
  dismissal_ = !refusal_.empty()              ? Dismissal::run_refused
               : last_word.stop == Stop::none ? Dismissal::run_finished
                                              : Dismissal::run_stopped;
}

void Agreement::set_folder_state(Bytes folder_state) {
  own_.folder_state = std::move(folder_state);
  tell_all_present();
}

void Agreement::set_phase(Phase phase) {
  own_.phase = phase;
  const Machine first = own_.history.latest().machines.front();
  if (phase == Phase::ready && first != self_) tell(first);
  if (phase != Phase::running || first != self_) return;
  for (const auto& [machine, state] : states_) {
    if (state.phase == Phase::ready) tell(machine);
  }
}

void Agreement::request_stop(Stop stop) {
  if (stop <= own_.stop) return;
  own_.stop = stop;
  tell_all_present();
}

MachineSet Agreement::silent_at_start() const {
  const Machine first = own_.history.latest().machines.front();
  if (first == self_) return own_.unready;
  return is_heard(first) && is_fellow(states_.at(first)) ? states_.at(first).unready : MachineSet{first};
}

// Under mpirun or srun, the first rank stops listening once it has started, and its last word may be lost.
bool Agreement::may_start() const {
  if (has_fellow_started()) return true;
  const MachineSet& machines = own_.history.latest().machines;
  if (machines.front() != self_) return transport_.is_vacant(machines.front());
  return std::ranges::all_of(machines,
                             [&](Machine machine) { return machine == self_ || is_ready(machine); });
}

// A member that is ready says no more unless it must, so that no message is left unread when all go on.
void Agreement::keep_start_together() {
  if (own_.has_slow_answers && ++slow_ticks_ % ticks_between_slow_rounds != 0) return;
  const MachineSet& machines = own_.history.latest().machines;
  own_.unready.clear();
  if (machines.front() == self_ && has_fellow_started()) return;  // The others call it.
  if (machines.front() != self_) {
    if (silences_[machines.front()].since_message > ticks_heard() / 2) call(machines.front());
    return;
  }
  for (const Machine machine : machines) {
    if (machine != self_ && !is_ready(machine) && !is_heard(machine)) own_.unready.push_back(machine);
  }
  for (const Machine machine : machines) {
    if (machine != self_) tell(machine, !is_ready(machine));
  }
}

void Agreement::object(std::string reason) {
  own_.objection = std::move(reason);
  tell_all_present();
}

void Agreement::call(Machine machine) { tell(machine, true); }

void Agreement::on_message(Rank from, ByteView message) {
  const TimePoint now = scheduler_.now();
  std::optional<MemberState> state = MemberState::decode(message, machine_count_, now);
  if (!state) return callbacks_.on_other_message ? callbacks_.on_other_message(from, message) : void();
  Silence& silence = silences_[from];
  calls_.on_message(from, state->wants_answer, now);
  if (has_ranks() && state->phase != Phase::gone) note_for_others(from, *state);
  state->hearsay = {};
  if (state->phase == Phase::reading) {
    silence.since_reading = 0;
    return own_.terms ? void() : request_stop(state->stop);
  }
  if (state->phase == Phase::gone) return hear_of_end(*state);
  MemberState& known = states_[from];
  if (!state->objection.empty() && state->objection != known.objection && callbacks_.on_objection) {
    callbacks_.on_objection(from, state->objection);
  }
  silence.since_message = 0;
  // A newcomer's state is answered even if it is itself an answer, since the newcomer needs the terms.
  state->wants_answer |= known.wants_answer || (own_.terms && !state->terms && state->objection.empty());
  known = std::move(*state);
  unread_.push_back(from);
}

void Agreement::on_link(Rank peer) {
  const auto untold = untold_.extract(peer);
  if (is_active() || !own_.objection.empty()) return tell(peer, own_.objection.empty());
  if (untold) tell(peer, untold.mapped());
}

// An evicted machine may have gone on by itself, with another list, which is nothing to this run.
Dismissal Agreement::judge(Machine from, const MemberState& state) const {
  if (evicts(state, self_, own_)) return Dismissal::evicted;
  if (!contains(own_.history.latest().machines, from)) return Dismissal::none;
  if (state.outdates(own_)) return Dismissal::outdated;
  return Dismissal::none;
}

/// A member that stops before it has started its ranks just leaves. Ranks that run need all others to save.
bool Agreement::heeds_stop_of(Machine from, const MemberState& state) const {
  if (!own_.terms) return !state.terms && !state.waits_outside && !own_.waits_outside;
  if (!is_fellow(state) || !contains(own_.history.latest().machines, from)) return false;
  return own_.phase < Phase::running ? state.phase < Phase::running
                                     : has_ranks() && ranks_.need_help_to_stop();
}

/// The machine that gave this one its terms may be out of `later`'s sight, and would give them to the next.
void Agreement::pass_on_outdating(const MemberState& later) {
  MemberState last_word = own_;
  last_word.terms.reset();
  last_word.history = History::blank(machine_count_);
  last_word.revision = later.terms ? later.terms->revision : later.revision;
  last_word.begun = later.begun;
  last_word.has_working_ranks = last_word.wants_answer = false;
  last_word.stop = Stop::none;
  const Bytes message = last_word.encode(scheduler_.now(), false);
  const ByteView part = message;
  for (const auto& [machine, state] : states_) {
    if (is_heard(machine) && last_word.outdates(state)) transport_.send(machine, {&part, 1});
  }
}

void Agreement::consider(Machine from, const MemberState& state) {
  // One that refuses the terms still passes them on, or a slow reader would wait where all others refuse.
  if ((!state.objection.empty() && (own_.terms || !state.terms)) || !own_.objection.empty()) return;
  if (dismissal_ != Dismissal::none) return;
  if (!own_.terms && state.terms && state.takes_machines_in && evicts(state, self_, own_) &&
      !own_.outdates(state))
    return wait_outside(state);
  if (state.objection.empty()) dismissal_ = judge(from, state);
  if (dismissal_ == Dismissal::outdated && state.run == own_.run) pass_on_outdating(state);
  if (dismissal_ != Dismissal::none || own_.outdates(state)) return;
  if (heeds_stop_of(from, state)) request_stop(state.stop);
  const bool is_needed = contains(own_.history.latest().machines, from);
  if (state.gives_up && is_needed && is_present(from) && waits_in_vain()) return give_up();
  if (!state.terms || !contains(state.history.latest().machines, self_)) return;
  if (own_.terms ? !own_.has_command_of(state) : state.terms->body.empty()) return;
  History history = own_.history;
  if (!history.follow(state.history)) return;
  if (!own_.terms) {
    if (callbacks_.check) callbacks_.check(*state.terms);
    own_.terms = state.terms;
    own_.waits_outside = false;
    own_.takes_machines_in = state.takes_machines_in;
    own_.begun = std::max(own_.run == state.run ? own_.begun : 0, state.begun);
    own_.run = state.run;
    own_.attended = state.attended;
    own_.had_other_disks = state.had_other_disks;
  }
  enter(history);
}

void Agreement::lead_or_follow() {
  const std::optional<Machine> led_by = leader();
  if (led_by == self_ && is_active()) {
    States present;
    MachineSet absent;
    for (const Machine machine : own_.history.latest().machines) {
      if (is_present(machine)) {
        present.emplace_hint(present.end(), machine, machine == self_ ? &own_ : &states_.at(machine));
      } else {
        absent.push_back(machine);
      }
    }
    note_missing(absent, those_of(absent, [&](Machine machine) { return is_reading(machine); }));
    draft_terms(present);
  } else if (led_by && led_by != self_) {
    own_.missing = states_.at(*led_by).missing;
    own_.missing_are_reading = states_.at(*led_by).missing_are_reading;
  }
}

void Agreement::note_missing(const MachineSet& absent, const MachineSet& reading) {
  const MachineSet silent = without(absent, reading);
  own_.missing_are_reading = silent.empty() && !absent.empty();
  own_.missing = own_.missing_are_reading ? absent : silent;
}

void Agreement::draft_terms(const States& present) {
  const auto is_settled = [](const auto& entry) { return entry.second->terms.has_value(); };
  if (!own_.missing.empty() || std::ranges::any_of(present, is_settled)) return;
  if (callbacks_.is_incomplete && callbacks_.is_incomplete(present)) return;
  Terms terms = callbacks_.draft(present);
  terms.drafted = scheduler_.now();
  terms.command = scheduler_.random();
  for (const auto& [machine, state] : present) {
    if (state->run == terms.run) own_.attended = std::max(own_.attended, state->begun);
  }
  own_.begun = own_.attended;
  own_.run = terms.run;
  // The machines that work need a second disk, if there is one.
  const auto is_mate = [&](Machine each) { return each == self_ || callbacks_.shares_disk(each); };
  if (!terms.spares.empty() &&
      std::ranges::all_of(without(all_machines(machine_count_), terms.spares), is_mate)) {
    if (const auto apart = std::ranges::find_if_not(terms.spares, is_mate); apart != terms.spares.end())
      terms.spares.erase(apart);
  }
  if (!terms.spares.empty()) {
    enter({.ran = {1, without(all_machines(machine_count_), terms.spares)}});
    own_.takes_machines_in = true;
  }
  own_.terms = std::move(terms);
  tell_all_present();
}

void Agreement::call_at_start() {
  own_.waits_outside &= std::ranges::any_of(
      states_, [&](const auto& entry) { return entry.second.terms && is_heard(entry.first); });
  const Machine led_by = leader().value_or(self_);
  search_width_ = is_active() && led_by == self_ ? std::min(next_search_width(), machine_count_) : 0;
  MachineSet wanted = is_active() && led_by != self_ ? MachineSet{led_by} : all_machines(search_width_);
  // Another may have answered first, but only this one takes machines in.
  if (own_.waits_outside && led_by != self_)
    wanted = united(wanted, {states_.at(led_by).history.latest().machines.front()});
  wanted = without(wanted, {self_});
  if (own_.waits_outside) calls_.keep_in_touch(wanted, scheduler_.now());  // Nobody calls it.
  make_calls(wanted);
}

void Agreement::make_calls(const MachineSet& wanted) {
  for (const Machine machine : calls_.choose(wanted, scheduler_.now())) call(machine);
  own_.has_slow_answers = calls_.are_slow(scheduler_.now());
  // A start calls many of which it needs only the first to answer.
  const auto has_link = [&](Machine machine) { return !has_ranks() || transport_.has_link(machine); };
  for (const Machine machine : calls_.abandon(has_ranks() ? ticks_to_hang_up : ticks_present, has_link)) {
    transport_.hang_up(machine);
    untold_.erase(machine);
  }
  for (Silence& silence : silences_) {
    count_up(silence.since_message);
    count_up(silence.since_reading);
  }
}

// Widening the search for a lower machine step by step keeps a thousand members from all calling each other.
Machine Agreement::next_search_width() const {
  // A member that hears nobody may be on a network that is slow to connect, which more calls make slower.
  const auto is_recent = [](const Silence& silence) { return silence.since_message <= ticks_present; };
  const bool holds_back = search_width_ >= quick_search_width && std::ranges::none_of(silences_, is_recent);
  return holds_back ? search_width_ + search_width_ / 16 : std::max<Machine>(4 * search_width_, 2);
}

void Agreement::enter(const History& history) {
  if (history == own_.history) return;
  if (callbacks_.on_entering) callbacks_.on_entering(history);
  const bool has_moved = history.latest() != own_.history.latest();
  own_.history = history;
  if (has_moved && has_ranks()) tell_all_present();
}

void Agreement::tell(Machine machine, bool wants_answer) {
  if (dismissal_ != Dismissal::none || transport_.backlog(machine) > most_backlog_bytes) return;
  // A state holds ages, which would be wrong after a wait for the link. An empty message only opens that.
  if (!transport_.has_link(machine)) {
    untold_[machine] |= wants_answer;
    if (transport_.backlog(machine) == 0) transport_.send(machine, {});
    return;
  }
  const auto known = states_.find(machine);
  const bool is_known = known != states_.end();
  if (is_known) known->second.wants_answer = false;
  if (wants_answer) calls_.on_sent(machine, scheduler_.now());
  own_.wants_answer = wants_answer;
  const bool needs_hearsay = has_ranks() && (!is_known || known->second.phase >= Phase::ready);
  own_.hearsay = needs_hearsay ? hearsay_.encode(scheduler_.now()) : Bytes();
  const Bytes message = own_.encode(scheduler_.now(), is_known && !known->second.terms,
                                    is_known && known->second.phase == Phase::preparing);
  const ByteView part = message;
  own_.hearsay = {};
  transport_.send(machine, {&part, 1});
}

void Agreement::tell_all_present() {
  for (Machine machine = 0; machine < machine_count_; ++machine) {
    if (is_heard(machine) || is_reading(machine)) tell(machine);
  }
}

bool Agreement::has_fellow_started() const {
  return std::ranges::any_of(states_, [&](const auto& entry) {
    return entry.second.phase >= Phase::running && is_fellow(entry.second);
  });
}

/// Whether it calls others of its own accord.
bool Agreement::is_active() const {
  return dismissal_ == Dismissal::none && own_.objection.empty() && (!own_.terms || ticks_held_up_ > 0);
}

/// A member whose answers are slow calls less often, and so must wait longer before it misses anybody.
std::uint32_t Agreement::ticks_heard() const {
  return own_.has_slow_answers ? ticks_present_if_slow : ticks_present;
}

bool Agreement::is_heard(Machine machine) const { return silences_[machine].since_message <= ticks_heard(); }

bool Agreement::is_reading(Machine machine) const {
  return silences_[machine].since_reading <= ticks_heard();
}

bool Agreement::is_present(Machine machine) const {
  return machine == self_ ? takes_part(self_, own_)
                          : is_heard(machine) && takes_part(machine, states_.at(machine));
}

bool Agreement::takes_part(Machine machine, const MemberState& state) const {
  if (machine == self_) return own_.has_working_ranks && !own_.waits_outside;
  if (own_.terms && state.terms && !own_.has_command_of(state)) return false;
  if (!own_.terms && state.waits_outside) return false;
  return state.has_working_ranks && state.objection.empty() && !evicts(own_, machine, state) &&
         !own_.outdates(state) && !state.outdates(own_);
}

/// Whether `state` has the same terms as this settled member.
bool Agreement::is_fellow(const MemberState& state) const {
  return state.terms && state.terms->digest == own_.terms.value().digest && !own_.outdates(state);
}

bool Agreement::is_ready(Machine machine) const {
  const auto state = states_.find(machine);
  return state != states_.end() && state->second.phase >= Phase::ready && is_fellow(state->second);
}

std::optional<Machine> Agreement::leader() const {
  for (Machine machine = 0; machine < machine_count_; ++machine) {
    if (is_present(machine)) return machine;
  }
  return {};
}

void bid_farewell(Transport& transport, Scheduler& scheduler, MachineSet machines, MemberState last_word) {
  struct Deaf final : Receiver {
    void on_message(Rank /*from*/, ByteView /*message*/) override {}
    void on_link(Rank /*peer*/) override {}
  } deaf;
  last_word.phase = Phase::gone;
  const Bytes message = last_word.encode(scheduler.now(), false);
  const ByteView part = message;
  for (const Machine machine : machines) transport.send(machine, {&part, 1});
  for (const TimePoint end = scheduler.now() + 2 * tick; !machines.empty() && scheduler.now() < end;) {
    transport.wait(tick / 10, false);
    transport.poll(deaf);
    std::erase_if(machines,
                  [&](Machine each) { return transport.has_link(each) && transport.backlog(each) == 0; });
  }
}

}  // namespace spikemux::launch
