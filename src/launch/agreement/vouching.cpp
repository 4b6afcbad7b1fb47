#include "launch/agreement/vouching.hpp"

#include <algorithm>

namespace spikemux::launch {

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
}

MachineSet Vouching::newcomers() const {
  MachineSet machines;
  for (const auto& [machine, arrival] : arrivals_) machines.push_back(machine);
  return machines;
}

// A command that has not started its ranks has just been given, on this disk or the newcomer's, and is the
// operator's word. One of another run needs the terms to refuse them.
bool Vouching::admits(Machine newcomer) const {
  if (own_.phase < Phase::running || is_stranger(states_.at(newcomer)) || shares_disk_(newcomer)) return true;
  return std::ranges::any_of(own_.history.latest().machines, [&](Machine machine) {
    const MemberState* state = state_since(newcomer, machine);
    return state != nullptr && remembers(*state) && !state->shares_disk;
  });
}

bool Vouching::has_failed(Machine newcomer) const {
  const MachineSet& machines = own_.history.latest().machines;
  const auto has_no_more_to_say = [&](Machine machine) {
    return state_since(newcomer, machine) != nullptr || is_on_own_disk(machine);
  };
  return contains(machines, newcomer) && std::ranges::all_of(machines, has_no_more_to_say) &&
         !admits(newcomer);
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

/// A disk has no vote after a crash in a start, or a change of the list. It has then forgotten nothing if it
/// knows this member's last epoch, as a disk that was emptied since does not.
bool Vouching::remembers(const MemberState& state) const {
  return state.run == own_.run && !state.history.is_in_doubt &&
         (state.history.votes || state.history.epoch >= own_.history.epoch);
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
  if (machine == newcomer) return &states_.at(newcomer);
  const auto arrival = arrivals_.find(newcomer);
  return arrival == arrivals_.end() ? nullptr : answer_to(arrival->second.own_question, machine);
}

}  // namespace spikemux::launch
