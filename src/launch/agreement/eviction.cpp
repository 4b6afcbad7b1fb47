#include "launch/agreement/eviction.hpp"

#include <algorithm>
#include <utility>

namespace spikemux::launch {
namespace {

/// After an outage, links come back within this long of each other, unless --evict-after is shorter.
constexpr Duration links_return_within = std::chrono::seconds(10);
/// A leader that has just begun to call must give all machines the time to answer.
constexpr Duration shortest_evict_after = std::chrono::seconds(1);

bool can_all_follow(const History& history, const States& present) {
  return std::ranges::all_of(present, [&](const auto& entry) {
    return !contains(history.latest().machines, entry.first) ||
           History(entry.second->history).follow(history, entry.first);
  });
}

/// The machine that is an end of the most cut links. Of equals it is the last, since the first has the
/// record.
std::optional<Machine> end_of_cuts(const States& present) {
  std::map<Machine, unsigned, std::greater<>> cuts;
  for (const auto& [machine, state] : present) {
    if (!state->unreachable) continue;
    ++cuts[machine];
    ++cuts[*state->unreachable];
  }
  if (cuts.empty()) return {};
  return std::ranges::max_element(cuts, {}, [](const auto& entry) { return entry.second; })->first;
}

}  // namespace

Eviction::Eviction(const MemberState& own, const Limits& limits, AreOnOwnDisk are_on_own_disk)
    : own_(own),
      evict_after_(std::max(limits.evict_after.value(), shortest_evict_after)),
      timeout_(limits.timeout),
      needs_first_(limits.needs_first),
      are_on_own_disk_(std::move(are_on_own_disk)) {}

std::optional<History> Eviction::on_tick(const Roll& roll) {
  const Suspects suspects = find_suspects(roll);
  obstacle_ = suspects.all.empty() ? Obstacle::none : propose_without(suspects.all, roll.present).obstacle;
  is_expected_ = !suspects.all.empty() && obstacle_ == Obstacle::none;
  in_majority_for_ = suspects.all.empty() || is_expected_ ? in_majority_for_ + tick : Duration();
  // The votes may have been split, or a voter restarted before its generation ran.
  divided_for_ = can_all_follow(own_.history, roll.present) ? Duration() : divided_for_ + tick;
  const Duration time_to_settle = std::min(evict_after_, links_return_within);
  if (suspects.due.empty())
    return divided_for_ > time_to_settle ? propose_without({}, roll.present).history : std::nullopt;
  // What a minority misses says nothing: it may be the one that is cut off.
  if (in_majority_for_ < time_to_settle) return {};
  // A machine that fell silent just after the others must not make a majority.
  return roll.late.empty() ? propose_without(suspects.due, roll.present).history : std::nullopt;
}

Eviction::Suspects Eviction::find_suspects(const Roll& roll) {
  const Generation& generation = own_.history.latest();
  States working;
  for (const Machine machine : generation.machines) {
    const MemberState* state = roll.present.contains(machine) ? roll.present.at(machine) : nullptr;
    if (state != nullptr && state->phase >= Phase::running && state->history.latest() == generation)
      working[machine] = state;
    Times& times = times_[machine];
    times.silent = state != nullptr || contains(roll.reading, machine) ? Duration() : times.silent + tick;
    times.without_ranks = working.contains(machine) ? Duration() : times.without_ranks + tick;
  }
  const auto for_at_least = [&](Duration Times::*which, Duration time) {
    return those_of(generation.machines, [&](Machine machine) { return times_[machine].*which >= time; });
  };
  const Duration cut_for = std::exchange(cut_for_, {});
  if (MachineSet silent = for_at_least(&Times::silent, tick); !silent.empty())
    return among_silent(std::move(silent));
  if (working.size() < generation.machines.size())
    return {for_at_least(&Times::without_ranks, tick), for_at_least(&Times::without_ranks, timeout_)};
  if (const std::optional<Machine> end = end_of_cuts(working)) {
    cut_for_ = cut_for + tick;
    return {{*end}, cut_for_ > evict_after_ ? MachineSet{*end} : MachineSet()};
  }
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
Eviction::Suspects Eviction::among_silent(MachineSet silent) {
  const auto silent_for = [&](Duration time) {
    // The first tick counts before any call could be answered.
    return those_of(silent, [&](Machine machine) { return times_[machine].silent - tick > time; });
  };
  MachineSet due = silent_for(evict_after_);
  if (due != silent && silent_for(3 * evict_after_).empty()) due.clear();
  return {std::move(silent), std::move(due)};
}

// A generation that has not yet run may have left out a machine that is back, and is needed now.
Eviction::Proposal Eviction::propose_without(const MachineSet& left_out, const States& present) const {
  if (needs_first_ && contains(left_out, 0)) return {.obstacle = Obstacle::script};
  const History& history = own_.history;
  Generation next{.number = history.latest().number + 1, .machines = {}};
  bool had_other_disks = false;
  for (const Machine machine : without(history.ran.machines, left_out)) {
    const auto entry = present.find(machine);
    if (entry != present.end() || contains(history.latest().machines, machine))
      next.machines.push_back(machine);
    if (entry == present.end()) continue;
    next.number = std::max(next.number, entry->second->history.latest().number + 1);
    if (entry->second->history.votes) next.voters.push_back(machine);
    had_other_disks |= entry->second->had_other_disks;
  }
  const bool keeps_all = next.machines == history.ran.machines;
  if (keeps_all) next.voters.clear();  // It needs none, so no restart may keep a machine out of it.
  History proposal{history.ran, {std::move(next)}};
  if (!can_all_follow(proposal, present)) return {.obstacle = Obstacle::no_majority};
  // They may all have been replaced together, and only those that are left out would know.
  if (!keeps_all && had_other_disks && are_on_own_disk_(proposal.latest().machines))
    return {.obstacle = Obstacle::one_folder};
  return {std::move(proposal)};
}

}  // namespace spikemux::launch
