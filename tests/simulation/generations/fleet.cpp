#include "simulation/generations/fleet.hpp"

#include <fmt/ranges.h>

#include <algorithm>

namespace spikemux::simulation {

using namespace launch;

namespace {

constexpr std::uint64_t run_id = 7;
constexpr Duration rank_period = 100ms;

std::string describe(const Generation& generation) {
  return fmt::format("generation {} of {}", generation.number, fmt::join(generation.machines, ","));
}

}  // namespace

Fleet::Fleet(Timeline& timeline, Machine count, Duration evict_after)
    : timeline_(timeline),
      machines_(Machines::in_blocks(std::vector<std::string>(count), count)),
      evict_after_(evict_after),
      nodes_(count),
      ran_(History::blank(count).ran) {
  simulate_ranks();
}

void Fleet::start(Machine machine) {
  if (is_alive(machine)) return;
  Process& process = processes_.emplace_back();
  process.name = fmt::format("host {}", machine);
  nodes_[machine].process = &process;
  timeline_.start(process, [this, machine, &process] { launch(machine, process); });
}

void Fleet::crash(Machine machine) {
  if (!is_alive(machine)) return;
  timeline_.trace(Detail::events, "host {} loses power", machine);
  nodes_[machine].process->is_dead = true;
  network_.detach(*nodes_[machine].process, true);
}

void Fleet::save_with_successors(const MachineSet& machines) {
  ++saved_step_;
  for (const Machine machine : machines) nodes_[machine].saved_step = saved_step_;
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

// As in the program, each generation gets a new transport and a new Agreement.
void Fleet::launch(Machine machine, Process& process) {
  Node& node = nodes_[machine];
  const auto scheduler = make_scheduler(timeline_, process);
  const auto store = [&](const MemberState& own) {
    take_step(machine, process);
    timeline_.trace(Detail::events, "is in {}", describe(own.history.latest()));
    node.history = node.snapshots.emplace_back(own.history);
    take_step(machine, process);
  };
  const auto draft = [](const auto& /*states*/) { return Terms{run_id, 1, Bytes(1)}; };
  MemberState state{node.history.value_or(History::blank(machines_.count())), node.history ? run_id : 0};
  for (;;) {
    Transport& transport = network_.attach(process, machine, machines_, machine, [&] {
      ++node.messages;
      take_step(machine, process);
    });
    state.evict_after = evict_after_;
    Agreement agreement(transport, *scheduler, state,
                        {.store = store,
                         .draft = draft,
                         .timeout = evict_after_ + 5s,
                         .shares_disk = std::bind_front(&Fleet::shares_disk, this, machine)});
    const MemberState& own = agreement.own();
    const auto is_evicted = [&] { return agreement.dismissal() != Dismissal::none; };
    while (!is_evicted() && (!own.terms || own.history.latest() == process.works_in)) {
      agreement.wait();
      if (own.terms) agreement.report(process.ranks);
      agreement.turn();
    }
    state = {own.history, own.run, {}, own.terms};
    state.phase = Phase::running;
    network_.detach(process, false);
    if (is_evicted()) break;
    timeline_.sleep(timeline_.chance().spread(1ms, 200ms));  // meanwhile the old ranks live on
    process.works_in = state.history.latest();
    process.ranks = {.had_other_disks = process.ranks.had_other_disks};
    process.ranks_are_paused = false;
  }
  timeline_.trace(Detail::events, "is evicted");
  process.is_dead = true;
}

void Fleet::take_step(Machine machine, Process& process) {
  if (--process.steps_to_live == 0) crash(machine);
  timeline_.obey_faults();
}

void Fleet::simulate_ranks() {
  std::map<Generation, bool> runs;
  for (Machine machine = 0; machine < nodes_.size(); ++machine) {
    if (!is_alive(machine) || !nodes_[machine].process->works_in) continue;
    Process& process = *nodes_[machine].process;
    const auto [entry, is_new] = runs.try_emplace(*process.works_in);
    if (is_new && (entry->second = can_run(entry->first))) run(entry->first);
    // A machine may fail before it hears that its ranks have joined.
    process.ranks.have_joined |= entry->second && timeline_.chance().one_in(2);
    if (entry->second) {
      process.ranks.had_other_disks =
          !std::ranges::all_of(entry->first.machines, std::bind_front(&Fleet::shares_disk, this, machine));
    }
    process.ranks.are_held_up = !entry->second;
    process.ranks.are_working = !process.ranks_are_paused;
  }
  timeline_.after(rank_period, [this] { simulate_ranks(); });
}

bool Fleet::can_run(const Generation& generation) const {
  const auto works = [&](Machine machine) {
    const Process* process = nodes_[machine].process;
    return process != nullptr && process->is_running() && !process->ranks_are_paused &&
           process->works_in == generation;
  };
  const auto splits = [&](const Route& route) {
    return contains(generation.machines, route.first) && contains(generation.machines, route.second);
  };
  return std::ranges::all_of(generation.machines, works) && std::ranges::none_of(cuts_, splits);
}

void Fleet::run(const Generation& generation) {
  if (generation != ran_) {
    timeline_.trace(Detail::events, "{} runs", describe(generation));
    const std::string change = fmt::format("{} runs after {}", describe(generation), describe(ran_));
    const std::size_t stayed = std::ranges::count_if(
        ran_.machines, [&](Machine machine) { return contains(generation.machines, machine); });
    if (generation.number <= ran_.number) timeline_.fail("order: " + change);
    if (2 * stayed <= ran_.machines.size()) timeline_.fail("minority: " + change);
    ran_ = generation;
    ++generations_run_;
  }
  std::uint64_t found = 0;
  for (const Machine machine : generation.machines) found = std::max(found, nodes_[machine].saved_step);
  if (found < saved_step_)
    timeline_.fail(
        fmt::format("saved: {} goes back from step {} to {}", describe(generation), saved_step_, found));
  saved_step_ = found + 1;
  for (const Machine machine : generation.machines) nodes_[machine].saved_step = saved_step_;
}

}  // namespace spikemux::simulation
