#include "launch/agreement/eviction.hpp"

#include <algorithm>
#include <utility>

namespace spikemux::launch {
namespace {

/// A leader that has just begun to call must give all machines the time to answer.
constexpr Duration shortest_evict_after = std::chrono::seconds(1);
/// Before it chooses an end of a cut link, they must also have called both, and told it.
constexpr Duration time_to_find_cuts = std::chrono::seconds(3);

bool can_all_follow(const History& history, const States& present) {
  return std::ranges::all_of(present, [&](const auto& entry) {
    return !contains(history.latest().machines, entry.first) ||
           History(entry.second->history).follow(history);
  });
}

}  // namespace

MachineSet filled(MachineSet machines, const MachineSet& outside, Machine places) {
  for (const Machine machine : outside) {
    if (machines.size() < places) machines = united(machines, {machine});
  }
  return machines;
}

Eviction::Eviction(const MemberState& own, const Limits& limits, Machine machine_count)
    : own_(own),
      evict_after_(std::max(limits.evict_after.value(), shortest_evict_after)),
      timeout_(limits.timeout),
      needs_first_(limits.needs_first),
      places_(machine_count - limits.spares),
      cut_links_(needs_first_ ? 1 : 0) {}

std::optional<History> Eviction::on_tick(const Roll& roll) {
  const Suspects suspects = find_suspects(roll);
  obstacle_ = suspects.all.empty()
                  ? Obstacle::none
                  : propose_without(cut_links_.with_further_ends(suspects.all), roll).obstacle;
  in_the_way_ = suspects.all;
  in_quorum_for_ = suspects.all.empty() || is_expected() ? in_quorum_for_ + tick : Duration();
  // Two leaders may have made different proposals. Uniting all is of no use
  // beside a cut link, and would begin every timeout anew.
  const bool must_unite = cut_links_.empty() && !can_all_follow(own_.history, roll.present);
  divided_for_ = must_unite ? divided_for_ + tick : Duration();
  const Duration time_to_settle = std::min(evict_after_, links_return_within);
  if (suspects.due.empty())
    return divided_for_ > time_to_settle ? propose_without({}, roll).history : std::nullopt;
  // What too few miss says nothing: they may be the ones that are cut off.
  if (in_quorum_for_ < time_to_settle) return {};
  // A machine that fell silent just after the others must not be counted.
  return roll.late.empty() ? propose_without(suspects.due, roll).history : std::nullopt;
}

Eviction::Suspects Eviction::find_suspects(const Roll& roll) {
  const Generation& generation = own_.history.latest();
  States running;
  States working;  // in this generation
  for (const Machine machine : generation.machines) {
    const MemberState* state = roll.present.contains(machine) ? roll.present.at(machine) : nullptr;
    if (state != nullptr && state->phase >= Phase::running) running[machine] = state;
    if (running.contains(machine) && running[machine]->history.latest() == generation)
      working[machine] = state;
    Times& times = times_[machine];
    times.silent = state != nullptr || contains(roll.reading, machine) ? Duration() : times.silent + tick;
    times.without_ranks = working.contains(machine) ? Duration() : times.without_ranks + tick;
  }
  const auto for_at_least = [&](Duration Times::*which, Duration time) {
    return those_of(generation.machines, [&](Machine machine) { return times_[machine].*which >= time; });
  };
  MachineSet silent = for_at_least(&Times::silent, tick);
  const MachineSet spare = those_of(without(own_.history.ran.machines, generation.machines),
                                    [&](Machine machine) { return roll.present.contains(machine); });
  cut_links_.on_tick(running, silent, spare);
  const auto end_of_cuts = [&](Duration time) {
    const std::optional<Machine> end = cut_links_.worst_end(time);
    return end ? MachineSet{*end} : MachineSet();
  };
  const Duration cut_limit = std::max(evict_after_, time_to_find_cuts);
  Suspects at_cuts{end_of_cuts({}), end_of_cuts(cut_limit)};
  // Machines that are silent only to the leader stay if another one has more cut links.
  const auto has_fewer_cuts = [&](Machine machine) {
    return cut_links_.count_at(machine) > 0 &&
           cut_links_.count_at(machine) < cut_links_.count_at(at_cuts.all[0]);
  };
  if (!silent.empty()) {
    if (at_cuts.all.empty()) return among_silent(std::move(silent), evict_after_);
    const MachineSet staying = those_of(silent, has_fewer_cuts);
    Suspects lost = among_silent(without(silent, staying), cut_limit);
    if (staying.empty()) return lost;
    return {united(at_cuts.all, lost.all),
            at_cuts.due.empty() ? MachineSet() : united(at_cuts.due, lost.due)};
  }
  if (working.size() < generation.machines.size())
    return {for_at_least(&Times::without_ranks, tick), for_at_least(&Times::without_ranks, timeout_)};
  if (!at_cuts.all.empty()) return at_cuts;
  Duration least_patience = Duration::max();
  for (const auto& [machine, state] : working)
    least_patience = std::min(least_patience, state->progress_timeout);
  const auto slow_for = [&](Duration time) {
    return those_of(generation.machines, [&](Machine each) { return working.at(each)->has_held_up >= time; });
  };
  return {slow_for(tick), slow_for(least_patience)};
}

// Machines that are lost one after the other go together, which saves a build. But one that comes and goes
// must not put the others' eviction off for ever.
Eviction::Suspects Eviction::among_silent(MachineSet silent, Duration limit) {
  const auto silent_for = [&](Duration time) {
    // The first tick counts before any call could be answered.
    return those_of(silent, [&](Machine machine) { return times_[machine].silent - tick > time; });
  };
  MachineSet due = silent_for(limit);
  if (due != silent && silent_for(3 * limit).empty()) due.clear();
  return {std::move(silent), std::move(due)};
}

// A generation that has not yet run may have left out a machine that is back, and is needed now. But one that
// would bring its cut link back stays out, or the ends of two cuts would take turns for ever.
Eviction::Proposal Eviction::propose_without(const MachineSet& left_out, const Roll& roll) const {
  const States& present = roll.present;
  if (needs_first_ && contains(left_out, 0)) return {.obstacle = Obstacle::script};
  const History& history = own_.history;
  Generation next{.number = history.latest().number + 1, .machines = {}};
  MachineSet heard;
  bool has_simulated = false;
  for (const Machine machine : without(united(history.ran.machines, history.latest().machines), left_out)) {
    const auto entry = present.find(machine);
    if (!without(cut_links_.cut_from(machine), left_out).empty()) continue;
    if (entry != present.end() || contains(history.latest().machines, machine))
      next.machines.push_back(machine);
    if (entry == present.end()) continue;
    next.number = std::max(next.number, entry->second->history.latest().number + 1);
    heard.push_back(machine);
    has_simulated |= entry->second->has_simulated;
  }
  const bool keeps_all = std::ranges::includes(next.machines, history.ran.machines);
  for (const auto& [machine, state] : roll.outside) next.machines = filled(next.machines, {machine}, places_);
  History proposal{history.ran, {std::move(next)}};
  if (!can_all_follow(proposal, present) || !(keeps_all || history.can_do_with(heard)))
    return {.obstacle = Obstacle::too_few};
  if (!keeps_all && !has_simulated) return {.obstacle = Obstacle::not_begun};
  const auto has_tried = [&](const auto& entry) {
    return std::ranges::includes(entry.second->tried_in_vain, proposal.latest().machines);
  };
  if (std::ranges::any_of(present, has_tried)) return {.obstacle = Obstacle::tried};
  // A step would no longer be saved on two disks, which only the user can accept.
  const auto has_them_all = [&](const auto& entry) {
    return std::ranges::includes(entry.second->disk_mates, proposal.latest().machines);
  };
  if (!keeps_all &&
      (std::ranges::any_of(present, has_them_all) || std::ranges::any_of(roll.outside, has_them_all)))
    return {.obstacle = Obstacle::one_folder};
  return {std::move(proposal)};
}

}  // namespace spikemux::launch
