#include "simulation/large/large_run.hpp"

#include <algorithm>
#include <map>
#include <numeric>

namespace spikemux::simulation {
namespace {

constexpr Duration interval_time = 100ms;
constexpr Duration patience = 15s;

Model model_for(Rank processes) {
  return {
      .neurons = processes, .in_degree = 2, .fires_one_in = 100, .interval_steps = 2, .last_step = max_step};
}

}  // namespace

class LargeRun::Process final : public Actor, HostWitness, RunObserver {
 public:
  explicit Process(LargeRun& run) : run_(run) {}

  void main(Rank rank) {
    const auto scheduler = make_scheduler(run_.timeline_, *this);
    const Machine machine = run_.machines_.of(rank);
    const auto disk = make_disk(run_.volumes_[machine], machine, nullptr);
    Communicator group(run_.network_.attach(*this, rank), *scheduler, {});
    communicator = &group;
    const Model& model = run_.model_;
    const Placement placement = Placement::round_robin(model.neurons, group.size());
    Host host(model, group, {.placement = placement}, *this);
    const CheckpointPolicy policy{CheckpointPolicy::When::periodic, model.interval_steps};
    RunOptions options{"/run", placement, model.interval_steps, model.last_step, policy};
    options.witness.address = "simulated://witness";
    options.witness.open = [this](const std::string& address, std::uint64_t key) {
      return run_.witnesses_.open(
          address, key, [] {}, [](ByteView) {});
    };
    spikemux::run(host, group, *disk, options, *this);
    group.leave();
    has_left = true;
  }

  const Communicator* communicator = nullptr;
  Epoch started_in = 0;
  Step saved = 0;
  Duration delay{};  ///< In each interval.
  bool is_asked_to_stop = false;
  bool has_left = false;

 private:
  void on_connect() override {}
  void on_compute(Interval /*interval*/) override { run_.timeline_.sleep(interval_time + delay); }
  bool on_idle() override { return false; }
  void on_received(Step /*step*/) override {}
  void on_state(Step /*step*/, SourceId /*id*/, std::uint64_t /*state*/) override {}
  void on_close() override {}

  void on_start(Step /*step*/) override { started_in = communicator->liveness().epoch; }
  void on_saved(Step step) override { saved = step; }
  bool stop_requested() override { return is_asked_to_stop; }

  LargeRun& run_;
};

LargeRun::LargeRun(Machines machines, const Conditions& conditions,
                   const std::function<void(LargeRun&)>& script)
    : machines_(std::move(machines)),
      conditions_(conditions),
      model_(model_for(machines_.processes())),
      timeline_(conditions.seed, stacks_, Detail::none),
      network_(timeline_, machines_, conditions.longest_wake_up),
      current_(machines_.processes()) {
  if (conditions.blocks_datagrams) network_.network().block_datagrams();
  while (volumes_.size() < machines_.count()) volumes_.push_back(std::make_shared<Volume>());
  timeline_.start(director_, [&] {
    script(*this);
    timeline_.finish();
  });
  timeline_.run();
  if (timeline_.violation()) throw Error(*timeline_.violation());
}

LargeRun::~LargeRun() = default;

Phase LargeRun::start(const Ranks& absent) {
  std::vector<Duration> delays(machines_.count());
  for (Duration& delay : delays) delay = timeline_.chance().up_to(conditions_.start_spread);
  const Ranks present = all_but(absent);
  for (const Rank rank : present) start_process(rank, delays[machines_.of(rank)]);
  if (!absent.empty()) return measure([&] { return agree_on(present, absent); });
  return measure([&] { return all([](const Process& process) { return process.started_in != 0; }); });
}

Phase LargeRun::save() {
  const auto next_save = [&] {
    const Step saved = current_[0]->saved;
    return measure([&] { return all([&](const Process& process) { return process.saved > saved; }); });
  };
  next_save();
  return next_save();
}

Phase LargeRun::slow_down(Rank rank, Duration delay, Duration lasts) {
  current_[rank]->delay = delay;
  const Phase phase = measure_for(lasts, [&] {
    return all([&](const Process& process) {
      const Ranks named = process.communicator->liveness().waiting_for;
      return named.empty() || named == Ranks{rank};
    });
  });
  current_[rank]->delay = {};
  return phase;
}

bool LargeRun::all_know_that_datagrams_are_blocked() const {
  return all([](const Process& process) { return process.communicator->liveness().datagrams_blocked; });
}

std::set<Rank> LargeRun::named_in_pause(Rank paused, Duration lasts) {
  std::set<Rank> named;
  current_[paused]->pauses = 1;
  measure_for(lasts, [&] {
    for (const Rank observer : all_but({paused})) {
      for (const Rank rank : current_[observer]->communicator->liveness().waiting_for) named.insert(rank);
    }
    return true;
  });
  timeline_.after(0s, [this, paused] { timeline_.unpause(*current_[paused]); });
  return named;
}

double LargeRun::load_in_long_pause(Machine machine, Rank paused) {
  constexpr Duration measured = 8s;
  current_[paused]->pauses = 1;
  timeline_.sleep(4s);
  capacity().take_most_packets();
  timeline_.sleep(measured);
  timeline_.after(0s, [this, paused] { timeline_.unpause(*current_[paused]); });
  return static_cast<double>(capacity().packets_of(machine)) / to_seconds(measured);
}

Phase LargeRun::pause(const Ranks& ranks, std::optional<Duration> lasts, const Ranks& first) {
  for (const Rank rank : first) current_[rank]->pauses = 1;
  if (!first.empty()) timeline_.sleep(3s);
  for (const Rank rank : ranks) current_[rank]->pauses = 1;
  const Ranks others = all_but(ranks);
  const auto name_them = [&] { return agree_on(others, ranks); };
  const Phase phase = lasts ? measure_for(*lasts, name_them) : measure(name_them);
  for (const Rank rank : ranks) timeline_.after(0s, [this, rank] { timeline_.unpause(*current_[rank]); });
  save();
  return phase;
}

Phase LargeRun::pause_beside_starved(Rank paused, Rank observer) {
  current_[paused]->pauses = 1;
  for (const Duration at : {700ms, 1450ms}) {
    timeline_.after(at, [this, observer] { current_[observer]->pauses = 1; });
    timeline_.after(at + 450ms, [this, observer] { timeline_.unpause(*current_[observer]); });
  }
  const Phase phase = measure_for(4s, [&] { return agree_on({observer}, {paused}); });
  timeline_.after(0s, [this, paused] { timeline_.unpause(*current_[paused]); });
  save();
  return phase;
}

Phase LargeRun::pause_beside_paused(Rank paused, Duration from, Duration to) {
  current_[paused]->pauses = 1;
  const Ranks others = all_but({paused});
  for (const Rank rank : others) {
    timeline_.after(from, [this, rank] { current_[rank]->pauses = 1; });
    timeline_.after(to, [this, rank] { timeline_.unpause(*current_[rank]); });
  }
  const Phase phase = measure_for(4s, [&] { return agree_on(others, {paused}); });
  timeline_.after(0s, [this, paused] { timeline_.unpause(*current_[paused]); });
  save();
  return phase;
}

std::vector<Route> LargeRun::routes_around(const std::vector<Machine>& side) const {
  std::vector<Route> routes;
  for (Machine other = 0; other < machines_.count(); ++other) {
    if (std::count(side.begin(), side.end(), other) > 0) continue;
    for (const Machine one : side) routes.insert(routes.end(), {{one, other}, {other, one}});
  }
  return routes;
}

Phase LargeRun::cut_off_twice(const std::vector<Machine>& side, Duration each) {
  const std::vector<Route> routes = routes_around(side);
  for (int cut = 0; cut < 2; ++cut) {
    network_.network().cut(routes);
    timeline_.sleep(each);
    std::map<const Process*, Step> before;
    for (const Process* process : current_) before[process] = process->communicator->liveness().done_step;
    network_.network().heal(routes);
    while (!all([&](const Process& process) {
      return process.communicator->liveness().done_step > before[&process];
    }))
      timeline_.sleep(5us);
  }
  return save();
}

Phase LargeRun::cut_off(const std::vector<Machine>& side, std::optional<Duration> lasts) {
  const std::vector<Route> routes = routes_around(side);
  network_.network().cut(routes);
  const Ranks inside = ranks_on(side);
  const Ranks outside = all_but(inside);
  const auto name_each_other = [&] { return agree_on(inside, outside) && agree_on(outside, inside); };
  const Phase phase = lasts ? measure_for(*lasts, name_each_other) : measure(name_each_other);
  network_.network().heal(routes);
  const Step saved = current_[0]->saved;
  measure([&] {
    for (const Rank rank : current_[outside.front()]->communicator->liveness().waiting_for) {
      if (std::binary_search(outside.begin(), outside.end(), rank)) named_after_healing_.insert(rank);
    }
    return current_[0]->saved > saved;
  });
  save();
  return phase;
}

Phase LargeRun::replace(Machine machine) {
  const Epoch before = current_[0]->started_in;
  volumes_[machine] = std::make_shared<Volume>();
  for (const Rank rank : machines_.ranks_on(machine)) {
    current_[rank]->is_dead = true;
    network_.network().detach(*current_[rank], true);
    start_process(rank, 0s);
  }
  return measure([&] { return all([&](const Process& process) { return process.started_in > before; }); });
}

Phase LargeRun::stop() {
  for (Process* process : current_) process->is_asked_to_stop = true;
  return measure([&] { return all([](const Process& process) { return process.has_left; }); });
}

void LargeRun::start_process(Rank rank, Duration delay) {
  Process* process = current_[rank] = processes_.emplace_back(std::make_unique<Process>(*this)).get();
  timeline_.start(*process, [this, process, rank, delay] {
    timeline_.sleep(delay);
    process->main(rank);
  });
}

LargeRun::Ranks LargeRun::ranks_on(const std::vector<Machine>& machines) const {
  Ranks ranks;
  for (const Machine machine : machines) {
    ranks.insert(ranks.end(), machines_.ranks_on(machine).begin(), machines_.ranks_on(machine).end());
  }
  return ranks;
}

void LargeRun::await_done_step(Rank rank) {
  const auto done_step = [&] { return current_[rank]->communicator->liveness().done_step; };
  for (const Step before = done_step(); done_step() == before;) timeline_.sleep(5us);
}

std::vector<Machine> LargeRun::draw_machines(Machine count) {
  std::set<Machine> drawn;
  while (drawn.size() < count) drawn.insert(timeline_.chance().below(machines_.count()));
  return {drawn.begin(), drawn.end()};
}

LargeRun::Ranks LargeRun::all_but(const Ranks& ascending) const {
  Ranks ranks(machines_.processes());
  std::iota(ranks.begin(), ranks.end(), 0);
  std::erase_if(ranks,
                [&](Rank rank) { return std::binary_search(ascending.begin(), ascending.end(), rank); });
  return ranks;
}

bool LargeRun::all(const std::function<bool(const Process&)>& holds) const {
  return std::all_of(current_.begin(), current_.end(),
                     [&](const Process* process) { return holds(*process); });
}

bool LargeRun::agree_on(const Ranks& observers, const Ranks& missing) const {
  std::optional<Step> done_step;
  return std::all_of(observers.begin(), observers.end(), [&](Rank rank) {
    if (current_[rank]->communicator == nullptr) return false;
    const Liveness seen = current_[rank]->communicator->liveness();
    if (!done_step) done_step = seen.done_step;
    return seen.waiting_for == missing && seen.done_step == done_step;
  });
}

Phase LargeRun::measure(const std::function<bool()>& has_settled) {
  const Duration began = timeline_.now();
  const Duration deadline = began + patience + conditions_.start_spread + 20 * conditions_.longest_wake_up;
  network_.take_costs();
  while (!has_settled() && timeline_.now() < deadline) timeline_.sleep(10ms);
  return {has_settled(), timeline_.now() - began, network_.take_costs()};
}

Phase LargeRun::measure_for(Duration span, const std::function<bool()>& holds) {
  const Duration began = timeline_.now();
  Duration took{};
  network_.take_costs();
  while (timeline_.now() < began + span) {
    const bool held = holds();
    timeline_.sleep(50ms);
    if (!held) took = timeline_.now() - began;
  }
  return {holds(), took, network_.take_costs()};
}

}  // namespace spikemux::simulation
