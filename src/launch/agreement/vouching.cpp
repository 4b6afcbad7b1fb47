#include "launch/agreement/vouching.hpp"

#include <algorithm>

namespace spikemux::launch {
namespace {

/// Ranks that wake can finish an interval or two on what had come before.
constexpr std::uint64_t intervals_from_buffers = 3;

/// A shorter sleep leaves hardly any time to replace the machine and a second one, or to put one back whole.
bool has_slept_long(const MemberState& state) { return state.slept > std::chrono::seconds(5); }

}  // namespace

Vouching::Vouching(Machine self, MemberState& own, const std::map<Machine, MemberState>& states,
                   SharesDisk shares_disk)
    : self_(self), own_(own), states_(states), shares_disk_(std::move(shares_disk)) {}

void Vouching::note_state(Machine machine) {
  const MemberState& state = states_.at(machine);
  const auto known = arrivals_.find(machine);
  if (state.terms) {
    arrivals_.erase(machine);
  } else if (own_.terms && (known == arrivals_.end() || known->second.its_question != state.question)) {
    arrivals_[machine] = {state.question, ++own_.question};
  }
  for (auto& [newcomer, arrival] : arrivals_) {
    if (arrival.last_question && admits(newcomer)) arrival.last_question.reset();
  }
}

void Vouching::note_sleep(Duration slept) {
  if (slept == Duration()) return;
  own_.slept += slept;
  woke_at_interval_.reset();
  if (!own_.terms) arrivals_[self_] = {0, ++own_.question};
}

void Vouching::note_intervals(std::uint64_t intervals) {
  woke_at_interval_ = woke_at_interval_.value_or(intervals);
  if (intervals > *woke_at_interval_ + intervals_from_buffers) own_.slept = {};
}

MachineSet Vouching::newcomers() const {
  MachineSet machines;
  for (const auto& [machine, arrival] : arrivals_) machines.push_back(machine);
  return machines;
}

// A newcomer on this disk is the operator's word for it. One of another run needs the terms to refuse them.
bool Vouching::admits(Machine newcomer) const {
  if (own_.is_beyond_doubt()) return true;
  if (newcomer == self_) return own_.terms || may_take_terms();
  const MemberState& its_state = states_.at(newcomer);
  if (is_stranger(its_state) || begins_run_with(its_state) || shares_disk_(newcomer)) return true;
  return std::ranges::any_of(own_.history.latest().machines, [&](Machine machine) {
    const MemberState* state = state_since(newcomer, machine);
    return state != nullptr && (machine == newcomer ? vouches(*state) : vouches_for_others(*state));
  });
}

// A member on this disk that is awake, or has the terms already, answers for the disk itself.
bool Vouching::may_take_terms() const {
  const auto is_enough = [&](Machine machine) {
    const MemberState* state = state_since(self_, machine);
    if (state == nullptr) return false;
    return state->shares_disk ? state->terms || !state->has_slept() : vouches_for_others(*state);
  };
  const auto has_lost_nothing = [&](Machine machine) {
    const MemberState* state = state_since(self_, machine);
    return (state != nullptr && (vouches(*state) || begins_run_with(*state))) || is_on_own_disk(machine);
  };
  const MachineSet& machines = own_.history.latest().machines;
  return std::ranges::any_of(machines, is_enough) || std::ranges::all_of(machines, has_lost_nothing);
}

/// Both were told to make a new run, so there are no steps to take back.
bool Vouching::begins_run_with(const MemberState& state) const {
  return own_.phase < Phase::running && own_.begins_run && state.begins_run;
}

/// A restarted machine may have been put back whole, with the memory that makes its disk look current. So
/// after a long sleep there must be another machine to know better.
bool Vouching::vouches(const MemberState& state) const {
  if (state.shares_disk || !state.has_current_disk || is_stranger(state)) return false;
  if (!has_slept_long(own_) || state.phase >= Phase::running) return true;
  return std::ranges::count_if(own_.history.latest().machines,
                               [&](Machine machine) { return !is_on_own_disk(machine); }) > 1;
}

bool Vouching::have_all_answered(Machine newcomer) const {
  const MachineSet& machines = own_.history.latest().machines;
  const auto has_no_more_to_say = [&](Machine machine) {
    return answer_to(arrivals_.at(newcomer).own_question, machine) != nullptr || is_on_own_disk(machine);
  };
  return contains(machines, newcomer) && std::ranges::all_of(machines, has_no_more_to_say);
}

bool Vouching::puts_last_question(Machine newcomer) {
  std::optional<std::uint64_t>& question = arrivals_.at(newcomer).last_question;
  if (newcomer == self_ || question || !have_all_answered(newcomer)) return false;
  question = ++own_.question;
  return true;
}

// The others are not asked again, since one that has come to the same verdict has left.
bool Vouching::has_failed(Machine newcomer) const {
  if (admits(newcomer)) return false;
  if (newcomer == self_) return have_all_answered(newcomer);
  const std::optional<std::uint64_t>& question = arrivals_.at(newcomer).last_question;
  return question && answer_to(*question, newcomer) != nullptr;
}

// Each member begins with its own next machine, so that a thousand do not all call the same one.
MachineSet Vouching::next_to_ask(std::size_t count) const {
  MachineSet in_turn = own_.history.latest().machines;
  std::rotate(in_turn.begin(), std::ranges::upper_bound(in_turn, self_), in_turn.end());
  MachineSet machines;
  for (const Machine machine : in_turn) {
    if (machines.size() < count && answer_to(own_.question, machine) == nullptr && !is_on_own_disk(machine))
      machines.push_back(machine);
  }
  std::ranges::sort(machines);
  return machines;
}

bool Vouching::are_on_own_disk(const MachineSet& machines) const {
  return std::ranges::all_of(machines, [&](Machine machine) { return is_on_own_disk(machine); });
}

/// Two that have slept long may both have been replaced, and know nothing of what a third disk has lost.
bool Vouching::vouches_for_others(const MemberState& state) const {
  return vouches(state) && !(has_slept_long(own_) && has_slept_long(state));
}

/// Null unless `machine` has answered that question or a later one. A wrong command says nothing of the disk
/// that the corrected one will bring.
const MemberState* Vouching::answer_to(std::uint64_t question, Machine machine) const {
  const auto found = states_.find(machine);
  if (found == states_.end()) return nullptr;
  const MemberState& state = found->second;
  const bool is_answer = state.answer >= question && state.answer <= own_.question;
  return is_answer && state.objection.empty() && !is_stranger(state) ? &state : nullptr;
}

/// An earlier message may have lain unread through a pause, and its sender's disk may have been lost since.
const MemberState* Vouching::state_since(Machine newcomer, Machine machine) const {
  if (machine == self_) return nullptr;
  if (machine == newcomer) return &states_.at(newcomer);
  const auto arrival = arrivals_.find(newcomer);
  return arrival == arrivals_.end() ? nullptr : answer_to(arrival->second.own_question, machine);
}

}  // namespace spikemux::launch
