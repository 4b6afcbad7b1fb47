#include "launch/agreement/agreement.hpp"

#include <algorithm>
#include <utility>

namespace spikemux::launch {
namespace {

/// For so many ticks after its last message, a machine counts as present.
constexpr std::uint32_t ticks_present = 4;
/// A machine that answers every call has sent a message within so many ticks.
constexpr std::uint32_t ticks_answering = 2;
/// A machine that reads nothing gets no more messages.
constexpr std::size_t most_backlog_bytes = 64 << 10;
/// Beyond so many machines, a search that has had no answer at all widens slowly.
constexpr Machine quick_search_width = 32;

void count_up(std::uint32_t& count) { count += count < ~0U ? 1 : 0; }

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
      next_tick_(scheduler.now()) {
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
  if (callbacks_.look_at_ranks) look_at_ranks();
  if (callbacks_.is_displaced && callbacks_.is_displaced()) dismissal_ = Dismissal::displaced;
  const MachineSet senders = std::exchange(unread_, {});
  for (const Machine from : senders) consider(from, states_.at(from));
  find_disk_mates();
  if (ranks_.saved != saved && saved != 0 && !ranks_.are_ending) take_machines_in();
  const bool is_tick = scheduler_.now() >= next_tick_;
  if (is_tick) own_.starved = starved();
  if (is_tick) make_calls();
  if (is_tick && own_.terms && own_.phase < Phase::running) keep_start_together();
  if (is_tick || !senders.empty()) lead_or_follow(is_tick);
  if (is_tick && limits_.evict_after) give_up_in_time();
  for (const Machine from : senders) {
    if (states_.at(from).wants_answer) tell(from);
  }
}

void Agreement::look_at_ranks() {
  const RankHealth before = std::exchange(ranks_, callbacks_.look_at_ranks());
  if (!ranks_.are_stuck() || ranks_.intervals != before.intervals) waited_for_slow_ = waited_for_silent_ = {};
  own_.learn_from(ranks_, Generation(own_.history.latest()));
  own_.has_working_ranks = ranks_.are_working || !limits_.evict_after;
  own_.has_held_up = ranks_.has_held_up;
  own_.unreachable = ranks_.unreachable;
}

void Agreement::find_disk_mates() {
  if (!own_.had_other_disks) return own_.disk_mates.clear();
  if (!own_.disk_mates.empty()) return;
  own_.disk_mates = those_of(all_machines(machine_count_),
                             [&](Machine each) { return each == self_ || callbacks_.shares_disk(each); });
}

MachineSet Agreement::outside() const {
  return those_of(without(all_machines(machine_count_), own_.history.latest().machines),
                  [&](Machine machine) {
                    if (!own_.takes_machines_in || !is_heard(machine)) return false;
                    const MemberState& state = states_.at(machine);
                    return state.waits_outside && state.objection.empty() && state.stop == Stop::none;
                  });
}

void Agreement::take_machines_in() {
  History history = own_.history;
  const Generation& present = history.ran;
  if (!history.entered.empty() || present.machines.front() != self_ || own_.stop != Stop::none) return;
  MachineSet machines = filled(present.machines, outside(), machine_count_ - limits_.spares);
  if (machines == present.machines) return;
  history.entered.push_back({present.number + 1, std::move(machines)});
  enter(history);
  for (const Machine machine : without(history.latest().machines, {self_})) tell(machine);
}

/// A command that differs from the run's is refused now, and not when the machine is needed.
void Agreement::wait_outside(const MemberState& state) {
  own_.had_other_disks =
      state.had_other_disks;  // Those that came earlier cannot know whose disk this one shares.
  if (own_.waits_outside || state.terms.value().body.empty()) return;
  if (callbacks_.check) callbacks_.check(*state.terms);
  own_.waits_outside = has_waited_outside_ = true;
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

// Each machine is believed of itself, and a lower leader of all, so no word can keep itself alive by going
// round.
MachineSet Agreement::starved() const {
  const Machine led_by = leader().value_or(self_);
  const auto says = [&](Machine speaker, Machine machine) {
    return is_heard(speaker) && contains(states_.at(speaker).starved, machine);
  };
  return those_of(own_.history.latest().machines, [&](Machine machine) {
    if (machine == self_) return ranks_.are_starved;
    return says(machine, machine) || (led_by < self_ && says(led_by, machine));
  });
}

MachineSet Agreement::silent_at_start() const {
  const Machine first = own_.history.latest().machines.front();
  if (first == self_) return own_.unready;
  return is_heard(first) && is_fellow(states_.at(first)) ? states_.at(first).unready : MachineSet{first};
}

// Under mpirun or srun, the first rank stops listening once it has started, and its last word may be lost.
bool Agreement::may_start() const {
  const auto has_started = [&](const auto& entry) {
    return entry.second.phase >= Phase::running && is_fellow(entry.second);
  };
  if (std::ranges::any_of(states_, has_started)) return true;
  const MachineSet& machines = own_.history.latest().machines;
  if (machines.front() != self_) return transport_.is_vacant(machines.front());
  return std::ranges::all_of(machines,
                             [&](Machine machine) { return machine == self_ || is_ready(machine); });
}

// A member that is ready says no more unless it must, so that no message is left unread when all go on.
void Agreement::keep_start_together() {
  const MachineSet& machines = own_.history.latest().machines;
  own_.unready.clear();
  if (machines.front() != self_) {
    if (silences_[machines.front()].since_message > ticks_answering) call(machines.front());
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
  silence.unanswered_calls = 0;
  if (state->phase == Phase::reading) {
    silence.since_reading = 0;
    return own_.terms ? void() : request_stop(state->stop);
  }
  if (state->phase == Phase::gone) {
    if (has_waited_outside_ && !own_.terms)
      dismissal_ = state->stop == Stop::none ? Dismissal::run_finished : Dismissal::run_stopped;
    return;
  }
  MemberState& known = states_[from];
  if (!state->objection.empty() && state->objection != known.objection && callbacks_.on_objection) {
    callbacks_.on_objection(from, state->objection);
  }
  if (state->wants_answer) silence.since_call = 0;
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
  return own_.phase < Phase::running ? state.phase < Phase::running : ranks_.are_stuck();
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

void Agreement::lead_or_follow(bool is_tick) {
  const std::optional<Machine> led_by = leader();
  const bool leads = led_by == self_ && is_active();
  if (!leads || search_width_ < machine_count_) eviction_.reset();
  if (leads && (is_tick || !own_.terms)) {
    const Eviction::Roll roll = call_roll();
    if (!own_.terms) draft_terms(roll.present);
    if (limits_.evict_after && search_width_ == machine_count_) evict(roll);
  }
  own_.evicting_leader = eviction_ && eviction_->is_expected() ? led_by : std::nullopt;
  own_.to_call = eviction_ ? eviction_->to_call() : MachineSet();
  // It may not reach enough others to leave itself out.
  own_.stands_aside =
      ranks_.are_stuck() && (own_.stands_aside || (eviction_ && eviction_->blames_cuts_on(self_)));
  if (eviction_) own_.obstacle = eviction_->obstacle();
  if (!led_by || led_by == self_) return;
  const MemberState& leaders = states_.at(*led_by);
  own_.missing = leaders.missing;
  own_.missing_are_reading = leaders.missing_are_reading;
  own_.evicting_leader = leaders.evicting_leader;
  own_.obstacle = leaders.obstacle;
}

Eviction::Roll Agreement::call_roll() {
  Eviction::Roll roll;
  for (const Machine machine : outside()) roll.outside.emplace(machine, &states_.at(machine));
  MachineSet silent;
  for (const Machine machine : united(own_.history.ran.machines, own_.history.latest().machines)) {
    if (is_present(machine)) {
      roll.present.emplace_hint(roll.present.end(), machine, machine == self_ ? &own_ : &states_.at(machine));
      if (machine != self_ && silences_[machine].since_message > ticks_answering)
        roll.late.push_back(machine);
    } else if (contains(own_.history.latest().machines, machine)) {
      (is_reading(machine) ? roll.reading : silent).push_back(machine);
    }
  }
  own_.missing_are_reading = silent.empty() && !roll.reading.empty();
  own_.missing = own_.missing_are_reading ? roll.reading : silent;
  return roll;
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

void Agreement::evict(const Eviction::Roll& roll) {
  // The two ends of a cut link may both lead, and would split their followers.
  const auto follows_lower = [&](const auto& entry) {
    return entry.second->evicting_leader.value_or(self_) < self_;
  };
  if (std::ranges::any_of(roll.present, follows_lower)) return eviction_.reset();
  if (!eviction_) eviction_.emplace(own_, limits_, machine_count_);
  const std::optional<History> proposal = eviction_->on_tick(roll);
  History history = own_.history;
  if (!proposal || !history.follow(*proposal)) return;
  enter(history);
  tell_all_present();
  if (!contains(history.latest().machines, self_)) dismissal_ = Dismissal::evicted;
}

bool Agreement::waits_in_vain() const {
  return ranks_.are_stuck() && !own_.evicting_leader && dismissal_ == Dismissal::none;
}

void Agreement::give_up_in_time() {
  if (!waits_in_vain()) return;
  (ranks_.miss_others || !ranks_.are_working ? waited_for_silent_ : waited_for_slow_) += tick;
  if (waited_for_silent_ >= limits_.timeout ||
      std::min(waited_for_slow_, ranks_.waited) >= limits_.progress_timeout)
    give_up();
}

// The others would otherwise take this member for the one that is in the way.
void Agreement::give_up() {
  own_.gives_up = true;
  tell_all_present();
  dismissal_ = waited_for_silent_ >= waited_for_slow_ ? Dismissal::no_answer : Dismissal::no_progress;
}

void Agreement::make_calls() {
  // Ticks are the clock of a long wait, so a late one is made up for. A pause is not.
  next_tick_ = std::max(next_tick_ + tick, scheduler_.now() + tick / 2);
  own_.waits_outside &= std::ranges::any_of(
      states_, [&](const auto& entry) { return entry.second.terms && is_heard(entry.first); });
  const std::optional<Machine> led_by = leader();
  const bool is_active = this->is_active();
  const bool searches = is_active && led_by.value_or(self_) == self_;
  search_width_ = searches ? std::min(next_search_width(), machine_count_) : 0;
  // Another may have answered first, but only this one takes machines in.
  if (own_.waits_outside && led_by) {
    if (const Machine first = states_.at(*led_by).history.latest().machines.front();
        first != *led_by && first != self_)
      call(first);
  }
  const auto follows_or_tests = [&](Machine machine) {
    return is_active && !searches &&
           (machine == led_by || contains(states_.at(led_by.value()).to_call, machine));
  };
  own_.unanswering = those_of(own_.history.ran.machines, [&](Machine machine) {
    return silences_[machine].unanswered_calls > ticks_present;
  });
  own_.heard = those_of(own_.missing, [&](Machine machine) {
    return machine != self_ && is_present(machine) && states_.at(machine).phase >= Phase::running;
  });
  for (Machine machine = 0; machine < machine_count_; ++machine) {
    Silence& silence = silences_[machine];
    if (machine != self_ && (machine < search_width_ || follows_or_tests(machine))) {
      if (machine == led_by || silence.since_call > 1) call(machine);
      count_up(silence.unanswered_calls);
    } else if (std::exchange(silence.unanswered_calls, 0) > ticks_present) {
      transport_.hang_up(machine);
      untold_.erase(machine);
    }
    count_up(silence.since_message);
    count_up(silence.since_call);
    count_up(silence.since_reading);
  }
}

// Widening the search for a lower machine step by step keeps a thousand members from all calling each other.
Machine Agreement::next_search_width() const {
  if (own_.terms && search_width_ >= self_) return machine_count_;
  // A member that hears nobody may be on a network that is slow to connect, which more calls make slower.
  const auto is_recent = [](const Silence& silence) { return silence.since_message <= ticks_present; };
  const bool holds_back = search_width_ >= quick_search_width && std::ranges::none_of(silences_, is_recent);
  return holds_back ? search_width_ + search_width_ / 16 : std::max<Machine>(4 * search_width_, 2);
}

void Agreement::enter(const History& history) {
  if (history != own_.history && callbacks_.on_entering) callbacks_.on_entering(history);
  own_.history = history;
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
  own_.wants_answer = wants_answer;
  const Bytes message = own_.encode(scheduler_.now(), is_known && !known->second.terms,
                                    is_known && known->second.phase == Phase::preparing);
  const ByteView part = message;
  transport_.send(machine, {&part, 1});
}

void Agreement::tell_all_present() {
  for (Machine machine = 0; machine < machine_count_; ++machine) {
    if (is_heard(machine) || is_reading(machine)) tell(machine);
  }
}

/// A call from a higher machine makes a member lead or look further down, so calls cannot keep each other
/// going. One whose ranks hang cannot lead, and calls of its own accord.
bool Agreement::is_active() const {
  if (dismissal_ != Dismissal::none || !own_.objection.empty()) return false;
  if (!own_.terms) return true;
  if (ranks_.are_stuck() && own_.stop != Stop::none) return true;
  const auto wakes = [&](const auto& entry) {
    const auto& [machine, state] = entry;
    return silences_[machine].since_call <= ticks_present && !state.waits_outside &&
           (machine > self_ || !state.has_working_ranks);
  };
  return limits_.evict_after && (ranks_.are_stuck() || std::ranges::any_of(states_, wakes));
}

bool Agreement::is_heard(Machine machine) const { return silences_[machine].since_message <= ticks_present; }

bool Agreement::is_reading(Machine machine) const {
  return silences_[machine].since_reading <= ticks_present;
}

bool Agreement::is_present(Machine machine) const {
  if (machine == self_) return own_.has_working_ranks && !own_.waits_outside;
  if (!is_heard(machine)) return false;
  const MemberState& state = states_.at(machine);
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
    // One that rejoins may never get its ranks started, and then another must have been counting.
    const auto is_behind = [&] {
      return machine != self_ && own_.phase >= Phase::running && states_.at(machine).phase < Phase::running;
    };
    const auto stands_aside = [&] { return (machine == self_ ? own_ : states_.at(machine)).stands_aside; };
    if (is_present(machine) && !is_behind() && !stands_aside()) return machine;
  }
  return {};
}

void bid_farewell(Transport& transport, Scheduler& scheduler, MachineSet machines, bool has_finished) {
  struct Deaf final : Receiver {
    void on_message(Rank /*from*/, ByteView /*message*/) override {}
    void on_link(Rank /*peer*/) override {}
  } deaf;
  const MemberState last_word{.history = History::blank(transport.machines().processes()),
                              .phase = Phase::gone,
                              .stop = has_finished ? Stop::none : Stop::patient};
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
