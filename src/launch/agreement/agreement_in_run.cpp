// What a member does in each tick once it has started its ranks.
#include <algorithm>
#include <utility>

#include "launch/agreement/agreement.hpp"

namespace spikemux::launch {
namespace {

/// One that hears nobody most likely has the fault itself, so it calls only so far in each ring.
constexpr std::size_t reach_when_alone = 2;
/// A machine that others hear is called past only after so many ticks, since it may just be slow.
constexpr std::uint32_t ticks_to_call_past = 8;

}  // namespace

// What differs between machines that are alike is left out or rounded, so that hearsay stays short.
void Agreement::note_for_others(Machine from, MemberState state) {
  if (own_.has_command_of(state)) hearsay_.merge(state.hearsay, scheduler_.now());
  state.hearsay = state.folder_state = {};
  state.missing = state.unready = {};
  state.wants_answer = state.missing_are_reading = false;
  state.obstacle = Obstacle::none;
  if (2 * state.disk_mates.size() < own_.history.ran.machines.size()) state.disk_mates.clear();
  const Duration whole_seconds = std::chrono::floor<std::chrono::seconds>(state.has_held_up);
  state.has_held_up = state.has_held_up < tick ? Duration() : std::max(whole_seconds, tick);
  hearsay_.note(from, state, scheduler_.now());
}

void Agreement::tick_in_run() {
  if (MachineSet known = united(own_.history.ran.machines, own_.history.latest().machines);
      known != rings_.machines())
    rings_ = Rings(self_, std::move(known));
  // Only a machine's own trouble keeps the others calling, so calls cannot keep each other going.
  own_.is_in_trouble =
      own_.stop != Stop::none ? ranks_.need_help_to_stop() : ranks_.are_stuck() && limits_.evict_after;
  const auto tells_of = [&](Machine machine, bool MemberState::*flag) {
    const MemberState* state = machine == self_ ? &own_ : hearsay_.state_of(machine);
    return state != nullptr && state->*flag && own_.has_command_of(*state);
  };
  const bool is_held_up = std::ranges::any_of(
      rings_.machines(), [&](Machine machine) { return tells_of(machine, &MemberState::is_in_trouble); });
  is_held_up ? count_up(ticks_held_up_) : void(ticks_held_up_ = 0);
  starved_ = those_of(own_.history.latest().machines,
                      [&](Machine machine) { return tells_of(machine, &MemberState::has_starved_ranks); });

  call_in_run();
  hearsay_.on_tick(own_.has_slow_answers);
  if (is_active() && limits_.evict_after) {
    evict();
  } else {
    eviction_.reset();
    own_.expects_eviction = false;
    own_.missing.clear();
  }
  if (limits_.evict_after) give_up_in_time();
}

// The machines after a silent one are called too, which closes the gap, and finds one whose own neighbours
// are all lost. But a member whose answers are slow calls past none that others still hear, since its own
// link may be the full one.
void Agreement::call_in_run() {
  const auto is_heard_of = [&](Machine machine) {
    return machine != self_ && hearsay_.state_of(machine) != nullptr;
  };
  const auto passes_news_on = [&](Machine machine) {
    const MemberState* state = hearsay_.state_of(machine);
    return state != nullptr && state->phase >= Phase::running &&
           (own_.has_slow_answers ? !hearsay_.is_late(machine)
                                  : calls_.ticks_unanswered(machine) <= ticks_to_call_past);
  };
  MachineSet wanted;
  if (is_active()) {
    const bool is_alone = std::ranges::none_of(rings_.machines(), is_heard_of);
    const std::size_t most = is_alone ? reach_when_alone : Rings::longest_reach;
    const std::size_t so_far = ticks_held_up_ - std::min(ticks_held_up_ - 1, ticks_present);
    wanted = rings_.to_call(passes_news_on, std::min(most, so_far));
    if (eviction_) wanted = united(wanted, eviction_->to_test());
  }
  calls_.keep_in_touch(wanted, scheduler_.now());
  make_calls(wanted);
  own_.unanswering = those_of(wanted, [&](Machine machine) {
    return calls_.ticks_unanswered(machine) > ticks_present && is_heard_of(machine);
  });
}

Roll Agreement::call_roll() {
  Roll roll{std::vector<const MemberState*>(machine_count_)};
  for (const Machine machine : outside()) roll.outside.emplace(machine, hearsay_.state_of(machine));
  for (const Machine machine : rings_.machines()) {
    const MemberState* state = machine == self_ ? &own_ : hearsay_.state_of(machine);
    if (state == nullptr) continue;
    if (state->phase == Phase::reading) {
      roll.reading.push_back(machine);
    } else if (takes_part(machine, *state)) {
      roll.present[machine] = state;
      if (machine != self_ && hearsay_.is_late(machine)) roll.late.push_back(machine);
    }
  }
  note_missing(
      those_of(own_.history.latest().machines, [&](Machine each) { return roll.present[each] == nullptr; }),
      roll.reading);
  return roll;
}

void Agreement::evict() {
  if (!eviction_) eviction_.emplace(self_, own_, limits_, machine_count_);
  const std::optional<History> proposal = eviction_->on_tick(call_roll());
  own_.expects_eviction = eviction_->is_expected();
  own_.obstacle = eviction_->obstacle();
  if (History history = own_.history; proposal && history.follow(*proposal)) enter(history);
}

MachineSet Agreement::outside() const {
  if (!own_.takes_machines_in) return {};
  return those_of(without(all_machines(machine_count_), own_.history.latest().machines),
                  [&](Machine machine) {
                    const MemberState* state = hearsay_.state_of(machine);
                    return state != nullptr && state->waits_outside && state->objection.empty() &&
                           state->stop == Stop::none;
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
}

// Machines that come and go may keep an eviction expected that never comes. Any that does has come by then.
bool Agreement::waits_in_vain() const {
  if (!ranks_.are_stuck() || dismissal_ != Dismissal::none) return false;
  const Duration limit = waits_for_silent() ? limits_.timeout : limits_.progress_timeout;
  return !own_.expects_eviction || expected_for_ - 3 * limits_.evict_after.value() > limit;
}

void Agreement::give_up_in_time() {
  if (ranks_.are_stuck() && own_.expects_eviction) expected_for_ += tick;
  if (!waits_in_vain()) return;
  (waits_for_silent() ? waited_for_silent_ : waited_for_slow_) += tick;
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

}  // namespace spikemux::launch
