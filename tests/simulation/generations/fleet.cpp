#include "simulation/generations/fleet.hpp"

#include <fmt/ranges.h>

#include <algorithm>

namespace spikemux::simulation {

using namespace launch;

namespace {

constexpr std::uint64_t run_id = 7;
constexpr Duration rank_period = 100ms;

std::string describe(const Generation& generation) {
  return fmt::format("generation {} of {}", generation.number, fmt::join(generation.hosts, ","));
}

}  // namespace

Fleet::Fleet(Timeline& timeline, Machine count, Duration evict_after)
    : timeline_(timeline),
      machines_(Machines::in_blocks(std::vector<std::string>(count), count)),
      evict_after_(evict_after),
      hosts_(count),
      ran_(History::blank(count).ran) {
  simulate_ranks();
}

void Fleet::start(Machine host) {
  if (is_alive(host)) return;
  Process& process = processes_.emplace_back();
  process.name = fmt::format("host {}", host);
  hosts_[host].process = &process;
  timeline_.start(process, [this, host, &process] { launch(host, process); });
}

void Fleet::crash(Machine host) {
  if (!is_alive(host)) return;
  timeline_.trace(Detail::events, "host {} loses power", host);
  hosts_[host].process->is_dead = true;
  network_.detach(*hosts_[host].process, true);
}

void Fleet::cut(const std::vector<Route>& routes) {
  cuts_.insert(routes.begin(), routes.end());
  network_.cut(routes);
}

void Fleet::heal(const std::vector<Route>& routes) {
  for (const Route& route : routes) cuts_.erase(cuts_.find(route));
  network_.heal(routes);
}

// As in the program, each generation gets a new transport and a new RollCall.
void Fleet::launch(Machine host, Process& process) {
  Host& machine = hosts_[host];
  const auto scheduler = make_scheduler(timeline_, process);
  const auto store = [&](const Card& own) {
    take_step(host, process);
    timeline_.trace(Detail::events, "is in {}", describe(own.history.latest()));
    machine.history = own.history;
    take_step(host, process);
  };
  const auto draft = [](const auto& /*cards*/) { return Terms{run_id, 1, Bytes(1)}; };
  Card card{machine.history.value_or(History::blank(machines_.count())), machine.history ? run_id : 0};
  for (;;) {
    Transport& transport = network_.attach(process, host, machines_, host, [&] {
      ++machine.messages;
      take_step(host, process);
    });
    RollCall roll_call(transport, *scheduler, card, evict_after_, {store, draft});
    const Card& own = roll_call.own();
    while (!roll_call.is_evicted() && (!own.terms || own.history.latest() == process.works_in)) {
      roll_call.wait();
      if (own.terms) roll_call.report(process.ranks);
      roll_call.turn();
    }
    card = {own.history, own.run, {}, own.terms};
    network_.detach(process, false);
    if (roll_call.is_evicted()) break;
    timeline_.sleep(timeline_.chance().spread(1ms, 200ms));  // meanwhile the old ranks live on
    process.works_in = card.history.latest();
    process.ranks = {};
    process.ranks_are_paused = false;
  }
  timeline_.trace(Detail::events, "is evicted");
  process.is_dead = true;
}

void Fleet::take_step(Machine host, Process& process) {
  if (--process.steps_to_live == 0) crash(host);
  timeline_.obey_faults();
}

void Fleet::simulate_ranks() {
  std::map<Generation, bool> runs;
  for (Machine host = 0; host < hosts_.size(); ++host) {
    if (!is_alive(host) || !hosts_[host].process->works_in) continue;
    Process& process = *hosts_[host].process;
    const auto [entry, is_new] = runs.try_emplace(*process.works_in);
    if (is_new && (entry->second = can_run(entry->first))) run(entry->first);
    // A machine may fail before it hears that its ranks have joined.
    process.ranks.have_joined |= entry->second && timeline_.chance().one_in(2);
    process.ranks.are_held_up = !entry->second;
    process.ranks.are_fit = !process.ranks_are_paused;
  }
  timeline_.after(rank_period, [this] { simulate_ranks(); });
}

bool Fleet::can_run(const Generation& generation) const {
  const auto works = [&](Machine host) {
    const Process* process = hosts_[host].process;
    return process != nullptr && process->is_running() && !process->ranks_are_paused &&
           process->works_in == generation;
  };
  const auto splits = [&](const Route& route) {
    return contains(generation.hosts, route.first) && contains(generation.hosts, route.second);
  };
  return std::ranges::all_of(generation.hosts, works) && std::ranges::none_of(cuts_, splits);
}

void Fleet::run(const Generation& generation) {
  if (generation != ran_) {
    timeline_.trace(Detail::events, "{} runs", describe(generation));
    const std::string change = fmt::format("{} runs after {}", describe(generation), describe(ran_));
    const std::size_t stayed =
        std::ranges::count_if(ran_.hosts, [&](Machine host) { return contains(generation.hosts, host); });
    if (generation.number <= ran_.number) timeline_.fail("order: " + change);
    if (2 * stayed <= ran_.hosts.size()) timeline_.fail("minority: " + change);
    ran_ = generation;
    ++generations_run_;
  }
  std::uint64_t found = 0;
  for (const Machine host : generation.hosts) found = std::max(found, hosts_[host].saved_step);
  if (found < saved_step_)
    timeline_.fail(
        fmt::format("saved: {} goes back from step {} to {}", describe(generation), saved_step_, found));
  saved_step_ = found + 1;
  for (const Machine host : generation.hosts) hosts_[host].saved_step = saved_step_;
}

}  // namespace spikemux::simulation
