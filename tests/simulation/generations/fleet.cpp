#include "simulation/generations/fleet.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <utility>

namespace spikemux::simulation {

using namespace launch;

namespace {

constexpr Duration rank_period = 100ms;

}  // namespace

std::string describe(const Generation& generation) {
  return fmt::format("generation {} of {}", generation.number, fmt::join(generation.machines, ","));
}

Fleet::Fleet(Timeline& timeline, Machine count, const Limits& limits)
    : timeline_(timeline),
      machines_(Machines::in_blocks(std::vector<std::string>(count), count)),
      nodes_(count),
      ran_(History::blank(count).ran) {
  for (Node& node : nodes_) node.limits = limits;
  simulate_ranks();
}

void Fleet::crash(Machine machine) {
  if (!is_alive(machine)) return;
  timeline_.trace(Detail::events, "host {} crashes", machine);
  nodes_[machine].process->is_dead = true;
  network_.detach(*nodes_[machine].process, true);
}

void Fleet::save_with_successors(const MachineSet& machines) {
  ++epoch_;
  record->reported_step = record->saved_step = ++saved_step_;
  for (const Machine machine : machines) {
    begin_epoch(machine, epoch_);
    nodes_[machine].folder.saved_step = saved_step_;
  }
}

bool Fleet::shares_disk(Machine machine, Machine other) const {
  return is_alive(other) && nodes_[machine].disk && nodes_[machine].disk == nodes_[other].disk;
}

void Fleet::cut(const std::vector<Route>& routes) {
  cuts_.insert(routes.begin(), routes.end());
  network_.cut(routes);
}

void Fleet::heal(const std::vector<Route>& routes) {
  for (const Route& route : routes) cuts_.erase(cuts_.find(route));
  network_.heal(routes);
}

std::vector<Route> Fleet::cuts_in(const Generation& generation) const {
  std::vector<Route> cuts;
  std::ranges::copy_if(cuts_, std::back_inserter(cuts), [&](const Route& route) {
    return contains(generation.machines, route.first) && contains(generation.machines, route.second);
  });
  return cuts;
}

void Fleet::simulate_ranks() {
  std::map<Generation, MachineSet> awake;
  for (Machine machine = 0; machine < nodes_.size(); ++machine) {
    const Process* process = nodes_[machine].process;
    if (process == nullptr || !process->is_running() || !process->works_in || process->ranks_are_paused)
      continue;
    process->notes->last_sign = process->scheduler->now();
    awake[*process->works_in].push_back(machine);
  }
  for (const auto& [generation, machines] : awake) simulate(generation, machines);
  timeline_.after(rank_period, [this] { simulate_ranks(); });
}

void Fleet::simulate(const Generation& generation, const MachineSet& awake) {
  const auto any_has = [&](bool Process::*flag) {
    return std::ranges::any_of(awake, [&](Machine machine) { return nodes_[machine].process->*flag; });
  };
  if (awake != generation.machines || !cuts_in(generation).empty()) return wait_in(generation, awake);
  if (any_has(&Process::has_new_ranks)) return join(generation);
  if (any_has(&Process::disk_hangs)) return wait_in(generation, awake);
  if (timeline_.now() < record->away_until) return wait_for_witness(generation);
  if (!claim(generation)) return refuse(generation);
  bool have_all_started = true;
  for (const Machine machine : awake) {
    RankNotes& notes = *nodes_[machine].process->notes;
    notes.waited = notes.has_held_up = Duration();
    notes.misses_others = false;
    notes.unreachable = 0;
    // A machine may fail when only some have loaded their state.
    if (notes.started != notes.joined && (awake.size() > 7 || timeline_.chance().one_in(2)))
      begin_epoch(machine, notes.joined);
    have_all_started &= notes.started == notes.joined;
  }
  if (have_all_started) save(generation);
}

void Fleet::wait_in(const Generation& generation, const MachineSet& awake) {
  const MachineSet silent = without(generation.machines, awake);
  const std::vector<Route> cuts = cuts_in(generation);
  const auto number_of = [&](Machine machine) {
    return std::ranges::lower_bound(generation.machines, machine) - generation.machines.begin() + 1;
  };
  for (const Machine machine : awake) {
    const Process& process = *nodes_[machine].process;
    RankNotes& notes = *process.notes;
    notes.waited = process.disk_hangs ? Duration() : notes.waited.load() + rank_period;
    notes.has_held_up = process.disk_hangs ? notes.has_held_up.load() + rank_period : Duration();
    notes.misses_others = !process.disk_hangs && (!silent.empty() || !cuts.empty());
    const auto cut = std::ranges::find(cuts, machine, &Route::first);
    notes.unreachable = cut != cuts.end() ? number_of(cut->second)
                        : silent.empty()  ? 0
                                          : number_of(silent[0]);
  }
}

// As in the Monitor, the first machine does not count as holding the others up.
void Fleet::wait_for_witness(const Generation& generation) {
  wait_in(generation, generation.machines);
  nodes_[generation.machines.front()].process->notes->waited = Duration();
}

std::uint64_t Fleet::step_found_by(const Generation& generation) const {
  std::uint64_t found = 0;
  for (const Machine machine : generation.machines)
    found = std::max(found, nodes_[machine].folder.saved_step);
  return found;
}

/// Whether the generation's epoch holds the run, now or still.
bool Fleet::claim(const Generation& generation) {
  const Epoch epoch = nodes_[generation.machines.front()].process->notes->joined;
  const std::pair<const Fleet*, Epoch> own(this, epoch);
  if (record->claim == own) return true;
  bool is_start = true, knows_claim = false;
  for (const Machine machine : generation.machines) {
    is_start &= nodes_[machine].process->claim.second == 0;
    knows_claim |= nodes_[machine].process->claim == record->claim;
  }
  if (record->is_asked && (!(is_start || knows_claim) || step_found_by(generation) < record->saved_step))
    return false;
  record->claim = own;
  for (const Machine machine : generation.machines) nodes_[machine].process->claim = own;
  note_winner(generation);
  return true;
}

void Fleet::refuse(const Generation& generation) {
  timeline_.trace(Detail::events, "the witness refuses {}", describe(generation));
  ++record->refusals;
  for (const Machine machine : generation.machines) {
    nodes_[machine].process->is_refused = true;
    nodes_[machine].process->works_in.reset();
  }
}

void Fleet::join(const Generation& generation) {
  for (const Machine machine : generation.machines) epoch_ = std::max(epoch_, nodes_[machine].folder.epoch);
  ++epoch_;
  for (const Machine machine : generation.machines) {
    Process& process = *nodes_[machine].process;
    process.has_new_ranks = false;
    process.notes->joined = epoch_;
    process.had_other_disks =
        !std::ranges::all_of(generation.machines, std::bind_front(&Fleet::shares_disk, this, machine));
  }
  if (!History{ran_}.is_contested(generation) && generation.number > ran_.number) note_winner(generation);
}

void Fleet::note_winner(const Generation& generation) {
  if (generation == ran_) return;
  timeline_.trace(Detail::events, "{} runs", describe(generation));
  const std::string change = fmt::format("{} runs after {}", describe(generation), describe(ran_));
  const std::size_t left_out = without(ran_.machines, generation.machines).size();
  if (left_out > 0 && generation.number <= ran_.number) timeline_.fail("order: " + change);
  if (2 * left_out > ran_.machines.size()) timeline_.fail("minority: " + change);
  ran_ = generation;
  ++generations_run_;
}

void Fleet::begin_epoch(Machine machine, Epoch epoch) {
  Node& node = nodes_[machine];
  node.folder.epoch = epoch;
  node.snapshots.push_back(node.folder);
  if (is_alive(machine)) node.process->notes->started = node.process->notes->joined = epoch;
}

void Fleet::save(const Generation& generation) {
  const std::uint64_t found = step_found_by(generation);
  if (found < record->reported_step && on_loss) return on_loss();
  if (found < record->reported_step) {
    timeline_.fail(fmt::format("saved: {} goes back from step {} to {}", describe(generation),
                               record->reported_step, found));
  }
  saved_step_ = found + 1;
  for (const Machine machine : generation.machines) {
    Node& node = nodes_[machine];
    node.folder.saved_step = saved_step_;
    ++node.process->notes->intervals;
    node.process->notes->saved_step = static_cast<Step>(saved_step_);
  }
  if (record->late_one_in == 0 || !timeline_.chance().one_in(record->late_one_in)) {
    record->reported_step = record->saved_step = saved_step_;
    return;
  }
  nodes_[generation.machines.front()].process->has_new_ranks = true;
  timeline_.after(timeline_.chance().spread(1ms, 5s), [this, from = *record, step = saved_step_] {
    if (record->claim == from.claim && record->saved_step == from.saved_step) record->saved_step = step;
  });
}

std::size_t Fleet::disks_of(const MachineSet& machines) const {
  std::set<Machine> disks;
  for (const Machine machine : machines) disks.insert(nodes_[machine].disk.value_or(machine));
  return disks.size();
}

}  // namespace spikemux::simulation
