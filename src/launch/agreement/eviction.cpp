#include "launch/agreement/eviction.hpp"

#include <algorithm>
#include <utility>

#include "launch/agreement/rings.hpp"

namespace spikemux::launch {
namespace {

using namespace std::chrono_literals;

/// Before an end of a cut link is chosen, all must have called in vain, and told of it.
constexpr Duration time_to_find_cuts = 3s;
/// A member leaves a proposal to each lower one for so long, so that mostly one makes it.
constexpr Duration turn_to_propose = 1s;
constexpr std::size_t most_tested = 3;

/// Members that have just begun to call must give all machines the time to be heard of.
Duration shortest_evict_after(Machine count) { return count <= Rings::most_that_all_call ? 1s : 2s; }

bool can_all_follow(const History& history, const Roll& roll) {
  const auto cannot = [&](const MemberState& state) { return !History(state.history).follow(history); };
  return roll.where(history.latest().machines, cannot).empty();
}

bool has_ranks(const MemberState& state) { return state.phase >= Phase::running; }

}  // namespace

MachineSet filled(MachineSet machines, const MachineSet& outside, Machine places) {
  for (const Machine machine : outside) {
    if (machines.size() < places) machines = united(machines, {machine});
  }
  return machines;
}

Eviction::Eviction(Machine self, const MemberState& own, const Limits& limits, Machine machine_count)
    : self_(self),
      own_(own),
      evict_after_(std::max(limits.evict_after.value(), shortest_evict_after(machine_count))),
      time_to_settle_(std::min(evict_after_, links_return_within)),
      timeout_(limits.timeout),
      needs_first_(limits.needs_first),
      places_(machine_count - limits.spares),
      times_(machine_count),
      cut_links_(needs_first_ ? 1 : 0) {}

std::optional<History> Eviction::on_tick(const Roll& roll) {
  const History& history = own_.history;
  const MachineSet working = count_times(roll);
  cut_links_.on_tick(roll, working, without(history.ran.machines, history.latest().machines));
  choose_tests(roll);

  const MachineSet silent = for_at_least(&Times::silent, tick);
  const Suspects suspects = find_suspects(roll, working);
  const MachineSet in_the_way = cut_links_.with_further_ends(united(silent, suspects.all));
  obstacle_ = in_the_way.empty() ? Obstacle::none : propose_without(in_the_way, roll, {}).obstacle;
  is_expected_ = !in_the_way.empty() && obstacle_ == Obstacle::none;
  // What too few miss says nothing: they may be the ones that are cut off.
  for (const Machine machine : silent) times_[machine].missed_by_enough += is_expected_ ? tick : Duration();

  // Those that have entered a later generation without this member decide on that one.
  const MachineSet ahead = roll.where(history.ran.machines, [&](const MemberState& state) {
    return has_ranks(state) && state.history.latest().number > history.latest().number;
  });
  if (!ahead.empty()) {
    is_expected_ = roll.present[ahead.front()]->expects_eviction;
    return {};
  }
  std::optional<History> next = find_next(suspects.due, roll);
  if (!next || !contains(next->latest().machines, self_)) return {};
  const MachineSet proposers = roll.where(next->latest().machines, [&](const MemberState& state) {
    return has_ranks(state) && state.history.latest().number == history.latest().number;
  });
  const auto lower = std::ranges::lower_bound(proposers, self_) - proposers.begin();
  return std::exchange(ready_for_, ready_for_ + tick) >= lower * turn_to_propose ? next : std::nullopt;
}

/// Gives the machines that have ranks in this member's generation.
MachineSet Eviction::count_times(const Roll& roll) {
  const Generation& generation = own_.history.latest();
  MachineSet working = roll.where(generation.machines, [&](const MemberState& state) {
    return has_ranks(state) && state.history.latest() == generation;
  });
  auto next_working = working.begin();
  for (const Machine machine : generation.machines) {
    Times& times = times_[machine];
    const bool is_silent = roll.present[machine] == nullptr && !contains(roll.reading, machine);
    const bool works = next_working != working.end() && *next_working == machine;
    next_working += works ? 1 : 0;
    times.unheard = is_silent || contains(roll.late, machine) ? times.unheard + tick : Duration();
    times.silent = is_silent ? times.silent + tick : Duration();
    times.missed_by_enough = is_silent ? times.missed_by_enough : Duration();
    times.without_ranks = works ? Duration() : times.without_ranks + tick;
  }
  return working;
}

MachineSet Eviction::for_at_least(Duration Times::*which, Duration time) const {
  return those_of(own_.history.latest().machines,
                  [&](Machine machine) { return times_[machine].*which >= time; });
}

// The gravest reason comes first, so the dead go before any other. But among many machines, one or another is
// always silent for a moment, which must not hide a lesser reason whose time is up.
Eviction::Suspects Eviction::find_suspects(const Roll& roll, const MachineSet& working) const {
  const MachineSet silent = for_at_least(&Times::silent, tick);
  const MachineSet lost = those_of(silent, [&](Machine machine) {
    // The first tick counts before any call could be answered.
    const Times& times = times_[machine];
    return times.silent - tick > evict_after_ && times.missed_by_enough >= time_to_settle_;
  });
  const auto without_ranks_for = [&](Duration time) {
    return without(for_at_least(&Times::without_ranks, time), silent);
  };
  const auto end_of_cuts = [&](Duration time) {
    const std::optional<Machine> end = cut_links_.worst_end(time);
    return end ? MachineSet{*end} : MachineSet();
  };
  Duration least_patience = Duration::max();
  for (const Machine machine : working)
    least_patience = std::min(least_patience, roll.present[machine]->progress_timeout);
  const auto slow_for = [&](Duration time) {
    return those_of(working, [&](Machine machine) { return roll.present[machine]->has_held_up >= time; });
  };
  const std::array reasons{Suspects{silent, lost},
                           Suspects{without_ranks_for(tick), without_ranks_for(timeout_)},
                           Suspects{end_of_cuts({}), end_of_cuts(std::max(evict_after_, time_to_find_cuts))},
                           Suspects{slow_for(tick), slow_for(least_patience)}};
  for (const auto which : {&Suspects::due, &Suspects::all}) {
    for (const Suspects& suspects : reasons) {
      if (!(suspects.*which).empty()) return suspects;
    }
  }
  return {};
}

void Eviction::choose_tests(const Roll& roll) {
  to_test_ = those_of(to_test_, [&](Machine machine) { return roll.present[machine] != nullptr; });
  if (!contains(cut_links_.with_further_ends({}), self_)) return;
  to_test_ = cut_links_.far_ends_of(self_);
  to_test_.resize(std::min(to_test_.size(), most_tested));
}

std::optional<History> Eviction::find_next(const MachineSet& due, const Roll& roll) {
  // Two members may have made different proposals. Uniting all is of no use beside a cut link, and would
  // begin every timeout anew.
  const bool must_unite = cut_links_.empty() && !can_all_follow(own_.history, roll);
  divided_for_ = must_unite ? divided_for_ + tick : Duration();
  due_for_ = due.empty() ? Duration() : due_for_ + tick;
  if (due.empty() && divided_for_ <= time_to_settle_) {
    ready_for_ = {};
    return {};
  }
  if (due.empty()) return propose_without({}, roll, {}).history;
  // Machines that are lost one after the other go together, which saves a build. But those that fall silent
  // once the time is up must not put the eviction off for ever. They are only not counted on.
  if (!is_expected_ || !without(for_at_least(&Times::unheard, due_for_), due).empty()) return {};
  return propose_without(due, roll, roll.late).history;
}

// A generation that has not yet run may have left out a machine that is back, and is needed now. But one that
// would bring its cut link back stays out, or the ends of two cuts would take turns for ever.
Eviction::Proposal Eviction::propose_without(const MachineSet& left_out, const Roll& roll,
                                             const MachineSet& uncounted) const {
  if (needs_first_ && contains(left_out, 0)) return {.obstacle = Obstacle::script};
  const History& history = own_.history;
  const MachineSet known = united(history.ran.machines, history.latest().machines);
  const MachineSet back = those_of(without(known, history.latest().machines), [&](Machine machine) {
    return roll.present[machine] != nullptr && without(cut_links_.cut_from(machine), left_out).empty();
  });
  Generation next{history.latest().number + 1, without(united(history.latest().machines, back), left_out)};
  MachineSet heard;
  bool has_simulated = false;
  for (const Machine machine : next.machines) {
    const MemberState* state = roll.present[machine];
    if (state == nullptr) continue;
    next.number = std::max(next.number, state->history.latest().number + 1);
    heard.push_back(machine);
    has_simulated |= state->has_simulated;
  }
  const bool keeps_all = std::ranges::includes(next.machines, history.ran.machines);
  for (const auto& [machine, state] : roll.outside) next.machines = filled(next.machines, {machine}, places_);
  History proposal{history.ran, {std::move(next)}};
  const MachineSet& machines = proposal.latest().machines;
  if (!(keeps_all || history.can_do_with(without(heard, uncounted))) || !can_all_follow(proposal, roll))
    return {.obstacle = Obstacle::too_few};
  if (!keeps_all && !has_simulated) return {.obstacle = Obstacle::not_begun};
  const auto has_tried = [&](const MemberState& state) {
    return std::ranges::includes(state.tried_in_vain, machines);
  };
  if (!roll.where(known, has_tried).empty()) return {.obstacle = Obstacle::tried};
  // A step would no longer be saved on two disks, which only the user can accept.
  const auto has_them_all = [&](const MemberState& state) {
    return std::ranges::includes(state.disk_mates, machines);
  };
  const auto waits_with_them = [&](const auto& entry) { return has_them_all(*entry.second); };
  if (!keeps_all &&
      (!roll.where(known, has_them_all).empty() || std::ranges::any_of(roll.outside, waits_with_them)))
    return {.obstacle = Obstacle::one_folder};
  return {std::move(proposal)};
}

}  // namespace spikemux::launch
