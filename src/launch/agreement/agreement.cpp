#include "launch/agreement/agreement.hpp"

#include <algorithm>
#include <future>
#include <tuple>
#include <utility>

#include "launch/agreement/stand_in.hpp"

namespace spikemux::launch {
namespace {

using namespace std::chrono_literals;

/// For so many ticks after its last message, a machine counts as present.
constexpr std::uint32_t ticks_present = 4;
/// A machine that answers every call has sent a message within so many ticks.
constexpr std::uint32_t ticks_answering = 2;
/// A machine that reads nothing gets no more messages.
constexpr std::size_t most_backlog_bytes = 64 << 10;
/// Beyond so many machines, a search that has had no answer at all widens slowly.
constexpr Machine quick_search_width = 32;
/// After an outage, links come back within this long of each other, unless --evict-after is shorter.
constexpr Duration links_return_within = std::chrono::seconds(10);

void count_up(std::uint32_t& count) { count += count < ~0U ? 1 : 0; }

/// Whether `state` shows that the run has gone on without `machine`. A generation that has not yet run may
/// still fail and need the machine, unless its ranks hang. A machine that is just starting is taken back if
/// the others are too.
bool evicts(const MemberState& state, Machine machine, const MemberState& its_state) {
  const Generation& theirs = its_state.has_working_ranks ? state.history.ran : state.history.latest();
  if (contains(theirs.machines, machine) || theirs.number < its_state.history.latest().number) return false;
  if (its_state.run != 0 && its_state.run != state.run) return false;
  return its_state.terms || (state.terms && state.history.entered.empty());
}

/// A history of another run counts for nothing.
History history_in(std::uint64_t run, const MemberState& state, Machine machine_count) {
  return state.run == run ? state.history : History::blank(machine_count);
}

/// Of the newest generation that any of them knows to have run. Until one is `settled`, any folder names the
/// run.
bool is_majority(const std::map<Machine, const MemberState*>& present, const MemberState* settled) {
  std::uint64_t run = 0;
  for (const auto& [machine, state] : present) run = std::max(run, state->run);
  if (settled != nullptr) run = settled->run;
  const Generation* newest = nullptr;
  for (const auto& [machine, state] : present) {
    const Generation& ran = state->history.ran;
    if (state->run == run && (newest == nullptr || ran.number > newest->number)) newest = &ran;
  }
  return newest == nullptr || 2 * present.size() > newest->machines.size();
}

/// Of `ran`, and of each generation that one of them has entered since, which may have run without its
/// knowing.
bool is_past_remembered(const Generation& next, const Generation& ran,
                        const std::map<Machine, const MemberState*>& present, std::uint64_t run) {
  for (const auto& [machine, state] : present) {
    for (const Generation& entered : state->history.entered) {
      if (state->run == run && entered.number > ran.number && !is_remembered(next, entered)) return false;
    }
  }
  return is_remembered(next, ran);
}

}  // namespace

const char* describe(Dismissal dismissal) {
  switch (dismissal) {
    case Dismissal::none:
      break;
    case Dismissal::evicted:
      return "this machine was evicted, and the run has gone on without it; it can take part again when the "
             "run is next resumed on all machines";
    case Dismissal::outdated:
      return "the other machines have gone on to a later command, which has taken over from this one; give "
             "it "
             "again if it is still meant";
    case Dismissal::displaced:
      return "another machine has taken over this one's place in the list of hosts, or --host-index is wrong";
    case Dismissal::only_witness:
      return "no second disk vouches for this machine, since each is empty, a copy, or may be an old one, as "
             "after a reboot or this machine's pause. So this machine cannot tell whether it was replaced "
             "while it waited. If it was, resume its successor instead, which may have saved later steps. If "
             "it was not, resume it";
  }
  return "";
}

Agreement::Agreement(Transport& transport, Scheduler& scheduler, MemberState own, Callbacks callbacks)
    : transport_(transport),
      scheduler_(scheduler),
      self_(transport.rank()),
      machine_count_(transport.machines().processes()),
      own_(std::move(own)),
      callbacks_(std::move(callbacks)),
      vouching_(self_, own_, states_, callbacks_.shares_disk),
      silences_(machine_count_),
      next_tick_(scheduler.now()) {
  own_.timeout = shortest_timeout_ = callbacks_.timeout;
  own_.question = scheduler.now().time_since_epoch().count() + 1;
}

void Agreement::wait(Duration limit) {
  transport_.wait(std::clamp(next_tick_ - scheduler_.now(), Duration(), limit), false);
}

void Agreement::turn() {
  const Duration age = callbacks_.age ? callbacks_.age() : Duration();
  for (const auto& [from, message] : std::exchange(held_back_, {})) on_message(from, message);
  transport_.poll(*this);
  if (callbacks_.time_slept) vouching_.note_sleep(callbacks_.time_slept());
  if (callbacks_.is_displaced && callbacks_.is_displaced()) dismissal_ = Dismissal::displaced;
  // A majority allows for one forgetful voter, and an old disk that is shared would make several.
  if (own_.history.is_in_doubt && !own_.terms && callbacks_.shares_folder && callbacks_.shares_folder())
    own_.history.votes = false;
  const MachineSet senders = std::exchange(unread_, {});
  for (const Machine from : senders) consider(from, states_.at(from));
  age_at_last_turn_ = age;
  const bool is_tick = scheduler_.now() >= next_tick_;
  if (is_tick) own_.starved = starved();
  if (is_tick) own_.shortest_progress_timeout = shortest(&MemberState::progress_timeout);
  if (is_tick) make_calls();
  if (is_tick || !senders.empty()) seek_voucher(is_tick);
  if (is_tick && own_.terms && own_.phase < Phase::running) keep_start_together();
  const std::optional<Machine> led_by = leader();
  if (led_by == self_ && is_active() && (is_tick || !own_.terms)) lead();
  if (led_by && led_by != self_) {
    own_.missing = states_.at(*led_by).missing;
    own_.missing_are_reading = states_.at(*led_by).missing_are_reading;
  }
  for (const Machine from : senders) {
    if (std::exchange(states_.at(from).wants_answer, false)) tell(from);
  }
}

void Agreement::stand_in_during(const std::function<void()>& work) {
  std::future<void> done = std::async(std::launch::async, work);
  StandIn stand_in(transport_, {.history = History::blank(machine_count_), .phase = Phase::reading});
  for (Duration pause = tick; done.wait_for(pause) == std::future_status::timeout; pause = tick / 10)
    stand_in.turn();
  for (auto& [from, message] : stand_in.take_messages()) held_back_[from] = std::move(message);
  done.get();
}

void Agreement::heed_held_back_stops() {
  for (const auto& [from, message] : held_back_) {
    const std::optional<MemberState> state = MemberState::decode(message, machine_count_, scheduler_.now());
    if (state && state->objection.empty() && heeds_stop_of(from, *state))
      own_.stop = std::max(own_.stop, state->stop);
  }
}

void Agreement::report(const RankHealth& ranks) {
  is_held_up_ = ranks.are_held_up || !ranks.are_working || ranks.are_starved;
  is_starved_ = ranks.are_starved;
  own_.has_working_ranks = ranks.are_working || !own_.evict_after;
  had_other_disks_ = ranks.had_other_disks;
  joined_epoch_ = ranks.joined_epoch;
  vouching_.note_intervals(ranks.intervals);
  if (std::optional<History> history = history_after(ranks)) {
    own_.history = *std::move(history);
    callbacks_.store(own_);
  }
}

std::optional<History> Agreement::history_after(const RankHealth& ranks) const {
  History history = own_.history;
  const bool have_caught_up = std::max(ranks.epoch, ranks.joined_epoch) >= missed_epoch_;
  if (!ranks.have_joined || !have_caught_up || !history.note_joining(ranks.epoch, own_.is_behind)) return {};
  return history;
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
  MachineSet machines;
  for (Machine machine = 0; machine < machine_count_; ++machine) {
    if (machine == self_ ? is_starved_ : says(machine, machine) || (led_by < self_ && says(led_by, machine)))
      machines.push_back(machine);
  }
  return machines;
}

Duration Agreement::shortest_progress_timeout() const {
  return shortest(&MemberState::shortest_progress_timeout);
}

/// Of this member's own, and what the machines of its generation have just said.
Duration Agreement::shortest(Duration MemberState::*progress_timeout) const {
  Duration limit = own_.progress_timeout;
  for (const auto& [machine, state] : states_) {
    if (is_heard(machine) && contains(own_.history.latest().machines, machine))
      limit = std::min(limit, state.*progress_timeout);
  }
  return limit;
}

Duration Agreement::longest_evict_after() const {
  const Machine led_by = leader().value_or(self_);
  return std::max(own_.evict_after, (led_by == self_ ? own_ : states_.at(led_by)).evict_after)
      .value_or(Duration());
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
  std::optional<MemberState> state = MemberState::decode(message, machine_count_, scheduler_.now());
  if (!state) return callbacks_.on_other_message ? callbacks_.on_other_message(from, message) : void();
  if (state->phase == Phase::reading) return note_reader(from, state->stop);
  MemberState& known = states_[from];
  if (!state->objection.empty() && state->objection != known.objection && callbacks_.on_objection) {
    callbacks_.on_objection(from, state->objection);
  }
  Silence& silence = silences_[from];
  if (state->wants_answer) silence.since_call = 0;
  silence.since_message = silence.ticks_reading = 0;
  // A newcomer's state is answered even if it is itself an answer, since the newcomer needs the terms.
  state->wants_answer |= known.wants_answer || (own_.terms && !state->terms && state->objection.empty());
  // The terms may have been meant for an earlier launcher of this machine, whose disk was another.
  if (state->terms && state->answer != own_.question) state->terms->body.clear();
  known = std::move(*state);
  vouching_.note_state(from);
  if (own_.phase < Phase::running || (known.phase >= Phase::running && known.has_working_ranks))
    silence.calls_without_ranks = 0;
  if (is_present(from)) silence.unanswered_calls = silence.since_leader_missed = 0;
  if (own_.terms && is_fellow(known) && is_present(from) && known.history.latest() == own_.history.latest()) {
    for (const Machine machine : known.long_missed) silences_[machine].since_long_missed = 0;
  }
  unread_.push_back(from);
}

void Agreement::note_reader(Machine from, Stop stop) {
  if (own_.terms && !contains(own_.history.latest().machines, from)) return;  // evicted: nobody waits for it
  Silence& silence = silences_[from];
  silence.since_reading = 0;
  // Its reading may hang, as on a dead mount, and must then cost no more than its death.
  const Duration patience = (callbacks_.timeout - own_.evict_after.value_or(Duration())) / 2;
  if (silence.ticks_reading * tick < patience) silence.unanswered_calls = 0;
  if (!own_.terms) request_stop(stop);
}

void Agreement::on_link(Rank peer) {
  if (is_active() || !own_.objection.empty()) tell(peer, own_.objection.empty());
}

Dismissal Agreement::judge(Machine from, const MemberState& state) const {
  if (evicts(state, self_, own_)) return Dismissal::evicted;
  if (own_.run != 0 && is_overtaken_by(state)) return Dismissal::outdated;
  if (!contains(own_.history.latest().machines, from)) return Dismissal::none;
  return state.outdates(own_) ? Dismissal::outdated : Dismissal::none;
}

/// Whether the run has simulated without this member since its command began, and others are now starting
/// anew. A message may have lain here since the last turn.
bool Agreement::is_overtaken_by(const MemberState& state) const {
  if (own_.terms || state.terms || (own_.run != 0 && own_.run != state.run)) return false;
  return state.history.epoch > own_.history.epoch && state.epoch_began &&
         scheduler_.now() - *state.epoch_began < age_at_last_turn_;
}

/// A member that stops before it has started its ranks just leaves. Ranks that run need all others to save.
bool Agreement::heeds_stop_of(Machine from, const MemberState& state) const {
  if (!own_.terms) return !state.terms;
  if (!is_fellow(state) || !contains(own_.history.latest().machines, from)) return false;
  return own_.phase < Phase::running ? state.phase < Phase::running : is_held_up_;
}

/// The machine that gave this one its terms may be out of `later`'s sight, and would give them to the next.
void Agreement::pass_on_outdating(const MemberState& later) {
  MemberState last_word = own_;
  last_word.terms.reset();
  last_word.revision = later.terms ? later.terms->revision : later.revision;
  last_word.history.commands_ended = later.history.commands_ended;
  last_word.has_working_ranks = last_word.wants_answer = false;
  last_word.stop = Stop::none;
  const Bytes message = last_word.encode(machine_count_, scheduler_.now(), false);
  const ByteView part = message;
  for (const auto& [machine, state] : states_) {
    if (is_heard(machine) && last_word.outdates(state)) transport_.send(machine, {&part, 1});
  }
}

void Agreement::consider(Machine from, const MemberState& state) {
  // One that refuses the terms still passes them on, or a slow reader would wait where all others refuse.
  if ((!state.objection.empty() && (own_.terms || !state.terms)) || !own_.objection.empty()) return;
  if (dismissal_ != Dismissal::none) return;
  // A successor on another machine may have had this one's place, and voted there. An evicted machine's
  // epoch may be of another list.
  const bool has_taken_part =
      contains(own_.history.ran.machines, from) || state.history.ran.number > own_.history.ran.number;
  if (state.run == own_.run && has_taken_part &&
      state.history.epoch > std::max(own_.history.epoch, joined_epoch_)) {
    own_.history.is_in_doubt = true;
    missed_epoch_ = std::max(missed_epoch_, state.history.epoch);
  }
  if (state.objection.empty() && is_overtaken_by(state)) is_overtaken_ = true;
  if (state.objection.empty()) dismissal_ = judge(from, state);
  if (dismissal_ == Dismissal::outdated && state.run == own_.run) pass_on_outdating(state);
  if (dismissal_ != Dismissal::none || own_.outdates(state)) return;
  if (heeds_stop_of(from, state)) request_stop(state.stop);
  if (!state.terms || !contains(state.history.latest().machines, self_)) return;
  if (own_.terms ? own_.terms->digest != state.terms->digest : state.terms->body.empty()) return;
  History history = history_in(state.run, own_, machine_count_);
  if (!history.follow(state.history, self_)) return;
  if (!own_.terms && !history.votes && !is_proposed_to_it(history, *state.terms) &&
      !finds_remembered(history.latest(), state.run))
    return;
  if (!vouching_.admits(self_)) return;
  if (!own_.terms && callbacks_.check) callbacks_.check(*state.terms);
  if (!own_.terms) own_.evict_after = state.evict_after;
  enter(history, own_.terms ? *own_.terms : *state.terms);
}

/// Whether the latest generation is too young to have run with a predecessor of this member.
bool Agreement::is_proposed_to_it(const History& history, const Terms& terms) const {
  return !history.entered.empty() &&
         (!callbacks_.are_drafted_with || callbacks_.are_drafted_with(terms, own_));
}

/// One that offers a generation may have slept through a later one, whose majority was on this member's lost
/// disk. So this member asks the other machines itself.
bool Agreement::finds_remembered(const Generation& ran, std::uint64_t run) {
  if (ran.machines.size() == machine_count_) return true;
  Generation heard;
  for (const auto& [machine, state] : states_) {
    if (is_heard(machine) && state.run == run && (state.history.votes || state.gave_up_vote))
      heard.voters.push_back(machine);
  }
  if (is_remembered(heard, ran)) return true;
  if (std::exchange(has_asked_in_tick_, true)) return false;
  for (const Machine machine : ran.machines) {
    if (machine != self_) call(machine);
  }
  return false;
}

void Agreement::seek_voucher(bool is_tick) {
  bool is_needed = false;
  for (const Machine newcomer : vouching_.newcomers()) {
    if (dismissal_ != Dismissal::none || !is_present(newcomer) || vouching_.admits(newcomer)) continue;
    is_needed = true;
    if (vouching_.has_failed(newcomer)) dismissal_ = Dismissal::only_witness;
  }
  if (!is_needed) vouchers_asked_ = 0;
  if (!is_needed || (vouchers_asked_ > 0 && !is_tick)) return;
  vouchers_asked_ = std::clamp<std::size_t>(4 * vouchers_asked_, 2, machine_count_);
  for (const Machine machine : vouching_.next_to_ask(vouchers_asked_)) call(machine);
}

void Agreement::lead() {
  std::map<Machine, const MemberState*> present;
  const MemberState* settled = nullptr;  // in the highest generation
  own_.missing.clear();
  for (Machine machine = 0; machine < machine_count_; ++machine) {
    if (!is_present(machine)) {
      own_.missing.push_back(machine);
      continue;
    }
    const MemberState* state = present[machine] = machine == self_ ? &own_ : &states_.at(machine);
    shortest_timeout_ = std::min(shortest_timeout_, state->timeout);
    if (state->terms && (settled == nullptr || state->history.latest() > settled->history.latest()))
      settled = state;
  }
  take_newest_evict_after(present);
  // Where machines can be left out, one that reads may yet make the majority.
  const std::size_t readers =
      std::ranges::count_if(own_.missing, [&](Machine machine) { return is_reading(machine); });
  own_.missing_are_reading = readers > 0 && (own_.evict_after || readers == own_.missing.size());
  if (!is_majority(present, settled)) ticks_in_majority_ = 0;
  if (settled != nullptr && can_run(*settled, present)) return;
  if (!is_time_to_evict()) return;
  // A machine that fell silent just after the missing ones still counts as present, and must not make a
  // majority.
  const auto answers = [&](const auto& entry) {
    return entry.first == self_ || silences_[entry.first].since_message <= ticks_answering;
  };
  if (!own_.missing.empty() && !std::ranges::all_of(present, answers)) return;

  // One without a run may be a new machine that has waited. Its options count only if it drafts the terms.
  if (settled == nullptr && is_overtaken_ &&
      !(callbacks_.changes_nothing && callbacks_.changes_nothing(present))) {
    dismissal_ = Dismissal::outdated;
    return;
  }
  if (!vouching_.admits(self_)) return;
  Terms terms = own_.terms ? *own_.terms : settled != nullptr ? *settled->terms : callbacks_.draft(present);
  if (settled == nullptr) {
    terms.drafted = scheduler_.now();
    for (const auto& [machine, state] : present) {
      if (state->run == terms.run)
        terms.commands_ended = std::max(terms.commands_ended, state->history.commands_ended);
    }
  }
  if (terms.body.empty()) return;  // the body comes with the next message
  History proposal = History::blank(machine_count_);
  Generation next;
  for (const auto& [machine, state] : present) {
    const History history = history_in(terms.run, *state, machine_count_);
    proposal.learn_that_it_ran(history.ran);
    next.number = std::max(next.number, history.latest().number + 1);
    next.machines.push_back(machine);
    if (history.votes) next.voters.push_back(machine);
    if (history.votes && history.is_in_doubt) next.doubted.push_back(machine);
  }
  for (const Machine machine : (settled != nullptr ? settled->history.latest() : proposal.ran).machines) {
    if (!present.contains(machine) && !is_silent(machine)) next.machines.push_back(machine);
  }
  std::ranges::sort(next.machines);
  if (next.machines.size() < machine_count_ && !is_past_remembered(next, proposal.ran, present, terms.run))
    return;
  // All machines of one disk may have been replaced together, and only those that are left out would know.
  if (had_other_disks_ && vouching_.are_on_own_disk(next.machines)) return;
  // One of all machines needs no votes, so no later doubt may keep a machine out of it.
  if (next.machines.size() == machine_count_) next.voters = next.doubted = {};
  const bool is_unchanged = next.machines == proposal.ran.machines && next.number == proposal.ran.number + 1;
  if (!is_unchanged) proposal.entered.push_back(next);

  const auto may_follow = [&](const auto& entry) {
    return history_in(terms.run, *entry.second, machine_count_).follow(proposal, entry.first);
  };
  if (!std::ranges::all_of(present, may_follow)) return;
  if (settled != nullptr && !own_.terms && callbacks_.check) callbacks_.check(terms);
  History history = history_in(terms.run, own_, machine_count_);
  history.follow(proposal, self_);
  enter(history, terms);
  tell_all_present();
}

/// This member's folder may be old or empty.
void Agreement::take_newest_evict_after(const std::map<Machine, const MemberState*>& present) {
  if (own_.terms || own_.names_evict_after) return;
  const auto age = [](const MemberState* state) {
    return std::tuple(state->terms.has_value(), state->run != 0,
                      state->terms ? state->terms->revision : state->revision);
  };
  const MemberState* newest = &own_;
  for (const auto& [machine, state] : present) {
    if (age(state) > age(newest)) newest = state;
  }
  own_.evict_after = newest->evict_after;
}

/// Whether the generation that `settled` works in may yet run.
bool Agreement::can_run(const MemberState& settled,
                        const std::map<Machine, const MemberState*>& present) const {
  return std::ranges::all_of(settled.history.latest().machines, [&](Machine machine) {
    const auto state = present.find(machine);
    if (state == present.end()) return !is_silent(machine);
    return history_in(settled.run, *state->second, machine_count_).follow(settled.history, machine);
  });
}

void Agreement::make_calls() {
  // Ticks are the clock of a long wait, so a late one is made up for. A pause is not.
  next_tick_ = std::max(next_tick_ + tick, scheduler_.now() + tick / 2);
  const std::optional<Machine> led_by = leader();
  const bool is_active = this->is_active();
  const bool searches = is_active && led_by.value_or(self_) == self_;
  searches ? count_up(ticks_in_majority_) : void(ticks_in_majority_ = 0);
  has_asked_in_tick_ = false;
  own_.long_missed.clear();
  for (Machine machine = 0; machine < machine_count_ && own_.phase >= Phase::running; ++machine) {
    if (is_last_moment(silences_[machine].since_leader_missed)) own_.long_missed.push_back(machine);
  }
  search_width_ = searches ? std::min(next_search_width(), machine_count_) : 0;
  for (Machine machine = 0; machine < machine_count_; ++machine) {
    Silence& silence = silences_[machine];
    if (machine != self_ && (machine < search_width_ || (is_active && machine == led_by))) {
      if (machine == led_by || silence.since_call > 1) call(machine);
      count_up(silence.unanswered_calls);
      count_up(silence.calls_without_ranks);
    } else {
      silence.calls_without_ranks = 0;
      if (std::exchange(silence.unanswered_calls, 0) > ticks_present) transport_.hang_up(machine);
    }
    const bool is_missed =
        searches ? silence.since_leader_missed > 0 : is_active && contains(own_.missing, machine);
    is_missed ? count_up(silence.since_leader_missed) : void(silence.since_leader_missed = 0);
    count_up(silence.since_message);
    count_up(silence.since_call);
    count_up(silence.since_reading);
    count_up(silence.since_long_missed);
    if (is_reading(machine)) count_up(silence.ticks_reading);
  }
}

// Widening the search for a lower machine step by step keeps a thousand members from all calling each other.
Machine Agreement::next_search_width() const {
  if (own_.terms && search_width_ >= self_) return machine_count_;
  // A newcomer that hears nobody may be on a network that is slow to connect, which more calls make slower.
  const auto is_recent = [](const Silence& silence) { return silence.since_message <= ticks_present; };
  const bool holds_back =
      !own_.terms && search_width_ >= quick_search_width && std::ranges::none_of(silences_, is_recent);
  return holds_back ? search_width_ + search_width_ / 16 : std::max<Machine>(4 * search_width_, 2);
}

void Agreement::enter(const History& history, const Terms& terms) {
  if (own_.terms && history == own_.history) return;
  own_.history = history;
  if (!own_.terms) {
    // A majority must have one that knows the last save, or it would go on from an earlier one.
    const Step here = own_.saved;
    for (const auto& [machine, state] : states_) {
      if (state.run == terms.run || state.run == 0) own_.saved = std::max(own_.saved, state.saved);
    }
    own_.is_behind = here < own_.saved;
    own_.gave_up_vote = own_.is_behind && std::exchange(own_.history.votes, false);
  }
  own_.run = terms.run;
  own_.terms = Terms(terms);
  callbacks_.store(own_);
}

void Agreement::tell(Machine machine, bool wants_answer) {
  if (dismissal_ != Dismissal::none || transport_.backlog(machine) > most_backlog_bytes) return;
  const auto known = states_.find(machine);
  own_.wants_answer = wants_answer;
  const bool is_newcomer = known != states_.end() && !known->second.terms;
  if (is_newcomer && callbacks_.refresh) callbacks_.refresh(own_);
  own_.answer = known != states_.end() ? known->second.question : 0;
  own_.shares_disk =
      known != states_.end() && !known->second.is_operators_word() && callbacks_.shares_disk(machine);
  const Bytes message =
      own_.encode(machine_count_, scheduler_.now(), is_newcomer && vouching_.admits(machine));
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
  if (is_held_up_ && own_.stop != Stop::none) return true;
  const auto wakes = [&](const auto& entry) {
    const auto& [machine, state] = entry;
    return silences_[machine].since_call <= ticks_present && (machine > self_ || !state.has_working_ranks);
  };
  return own_.evict_after && (is_held_up_ || std::ranges::any_of(states_, wakes));
}

bool Agreement::is_heard(Machine machine) const { return silences_[machine].since_message <= ticks_present; }

bool Agreement::is_reading(Machine machine) const {
  return silences_[machine].since_reading <= ticks_present;
}

bool Agreement::is_present(Machine machine) const {
  if (machine == self_) return own_.has_working_ranks;
  if (!is_heard(machine) || is_overdue(machine)) return false;
  const MemberState& state = states_.at(machine);
  return state.has_working_ranks && state.objection.empty() && !evicts(own_, machine, state) &&
         !own_.outdates(state) && !state.outdates(own_);
}

/// Whether `state` works for the same command as this settled member.
bool Agreement::is_fellow(const MemberState& state) const {
  return state.terms && state.terms->digest == own_.terms.value().digest && !own_.outdates(state);
}

bool Agreement::is_ready(Machine machine) const {
  const auto state = states_.find(machine);
  return state != states_.end() && state->second.phase >= Phase::ready && is_fellow(state->second);
}

bool Agreement::is_silent(Machine machine) const {
  if (is_long_missed(machine)) return true;
  const std::uint32_t calls = silences_[machine].unanswered_calls;
  // It may have lived on for a tick after its last answer.
  const bool has_had_its_time =
      own_.evict_after && calls > ticks_present && (calls - 2) * tick >= *own_.evict_after;
  if (!has_had_its_time && !is_overdue(machine)) return false;
  // What a minority misses says nothing: it may be the one that is cut off.
  return ticks_in_majority_ * tick >= std::min(*own_.evict_after, links_return_within);
}

/// Ranks raise a shorter timeout above --evict-after, and it begins before the calls do.
bool Agreement::is_last_moment(std::uint32_t calls) const {
  return own_.evict_after &&
         calls * tick >= std::max(shortest_timeout_ - 4s - shortest_timeout_ / 100, *own_.evict_after + 1s);
}

/// This member's ranks are about to give up on it, whatever its launcher has said meanwhile.
bool Agreement::is_overdue(Machine machine) const {
  return own_.phase >= Phase::running && is_last_moment(silences_[machine].calls_without_ranks);
}

/// The ranks would give up before this leader's own count is over: it has taken over, or come back, late.
bool Agreement::is_long_missed(Machine machine) const {
  const Silence& silence = silences_[machine];
  const bool is_time = is_last_moment(silence.since_leader_missed) ||
                       (own_.evict_after && silence.since_long_missed <= ticks_present);
  return own_.phase >= Phase::running && is_time &&
         std::min(silence.unanswered_calls, ticks_in_majority_) > ticks_present;
}

bool Agreement::is_time_to_evict() const {
  if (std::ranges::all_of(own_.missing, [&](Machine machine) { return is_silent(machine); })) return true;
  return std::ranges::any_of(own_.missing, [&](Machine machine) {
    return is_silent(machine) && (is_overdue(machine) || is_long_missed(machine) ||
                                  is_last_moment(silences_[machine].unanswered_calls));
  });
}

std::optional<Machine> Agreement::leader() const {
  for (Machine machine = 0; machine < machine_count_; ++machine) {
    // One that rejoins may never get its ranks started, and then another must have been counting.
    const auto is_behind = [&] {
      return machine != self_ && own_.phase >= Phase::running && states_.at(machine).phase < Phase::running;
    };
    if (is_present(machine) && !is_behind()) return machine;
  }
  return {};
}

}  // namespace spikemux::launch
