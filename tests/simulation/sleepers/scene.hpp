// A run on local disks in virtual time, in which a test says what happens to each computer.
#pragma once

#include <gtest/gtest.h>

#include "simulation/process.hpp"

namespace spikemux::simulation {

/// A computer with its launcher.
struct Box {
  Machine machine = 0;
  Computer computer = 0;
  std::shared_ptr<Volume> volume = std::make_shared<Volume>();
  Launchers launchers = {};  ///< It knows only its own, which is the hardest case.
  std::vector<Process*> processes = {};

  Process& leader() const { return *processes.front(); }
};

class Scene {
 public:
  /// Starts the machines, and then runs `script` as a task.
  static void play(Machine machines, Rank ranks_each, const std::function<void(Scene&)>& script) {
    play({.witness = machines > 1 ? "simulated://witness" : ""}, machines, ranks_each, script);
  }
  /// The user gives every word.
  static void play_without_witness(Machine machines, Rank ranks_each,
                                   const std::function<void(Scene&)>& script) {
    play({.accepts_lost_steps = true}, machines, ranks_each, script);
  }
  static void play(const Command& command, Machine machines, Rank ranks_each,
                   const std::function<void(Scene&)>& script) {
    for (std::uint64_t seed = 1; seed <= 10 && !testing::Test::HasFailure(); ++seed) {
      SCOPED_TRACE(fmt::format("{} machines of {} ranks, seed {}", machines, ranks_each, seed));
      Scene scene(command, machines, ranks_each, seed);
      Actor director;
      scene.timeline_.start(director, [&] {
        script(scene);
        scene.timeline_.finish();
      });
      scene.timeline_.run();
      EXPECT_EQ(scene.timeline_.violation(), std::nullopt);
    }
  }

  const Machines& machines() const { return plan_.machines; }
  /// The machine's newest computer.
  Box& operator[](Machine machine) { return *present_[machine]; }

  void wait(Duration duration) { timeline_.sleep(duration); }
  /// Until all machines have saved a few more checkpoints. Returns the newest reported step.
  Step advance() {
    const Step goal = checker_.resume_floor() + 5;
    await([&](const Box& box) { return box.leader().saved_step >= goal; });
    return checker_.resume_floor();
  }
  /// Until `newcomer` has completed one more recovery. Returns the step after which it goes on.
  Step await_start(const Box& newcomer) {
    const Epoch before = newcomer.leader().epoch;
    await([&](const Box&) { return newcomer.leader().started_in > before; });
    return newcomer.leader().started_after;
  }

  /// Pauses the machine's computer, and returns it. A new one with an empty disk takes its place.
  Box& replace(Machine machine) {
    Box& sleeper = *present_[machine];
    pause(sleeper);
    network_.retire(sleeper.computer);
    wait(500ms);
    launch(*(present_[machine] = &add_box(machine)));
    return sleeper;
  }
  void pause(const Box& box) {
    for (Process* process : box.processes) ++process->pauses;
  }
  void wake(const Box& box) {
    for (Process* process : box.processes)
      timeline_.after(0s, [this, process] { timeline_.unpause(*process); });
  }
  void switch_off(Box& box) {
    for (Process* process : box.processes) process->kill(true);
    box.volume->lose_power(nullptr);
  }
  void launch(Box& box) {
    box.launchers.assign(machines().count(), 0);
    box.launchers[box.machine] = launcher_number(timeline_.now());
    box.processes.resize(machines().ranks_on(box.machine).size());
    for (std::size_t position = 0; position < box.processes.size(); ++position) restart(box, position);
  }
  void reboot(Box& box) {
    switch_off(box);
    wait(100ms);
    launch(box);
  }
  /// Under the same launcher.
  void restart(Box& box, std::size_t position) {
    Process*& process = box.processes[position];
    if (process != nullptr) process->kill(false);
    process =
        &processes_.emplace_back(around_, plan_, model_.last_step, machines().ranks_on(box.machine)[position],
                                 box.computer, box.volume, Briefing{box.launchers, command_});
  }
  /// All must be switched off.
  void shorten_list(Machine count) {
    plan_.machines = Machines::in_blocks(names_of(count), plan_.exchange.placement.processes());
  }
  static void empty_disk(Box& box) { *box.volume = {}; }

  std::function<void(Process&, Stage)> on_stage = [](Process&, Stage) {};

 private:
  Scene(Command command, Machine machines, Rank ranks_each, std::uint64_t seed)
      : command_(std::move(command)),
        timeline_(seed, stacks_, Detail::none),
        plan_{Machines::in_blocks(names_of(machines), machines * ranks_each),
              Routing::routed,
              {.placement = Placement::round_robin(model_.neurons, machines * ranks_each)},
              {CheckpointPolicy::When::periodic, 1},
              30ms} {
    for (Machine machine = 0; machine < machines; ++machine)
      launch(*present_.emplace_back(&add_box(machine)));
  }

  static std::vector<std::string> names_of(Machine machines) {
    std::vector<std::string> names(machines);
    for (Machine machine = 0; machine < machines; ++machine) names[machine] = fmt::format("m{}", machine);
    return names;
  }

  Box& add_box(Machine machine) {
    return boxes_.emplace_back(Box{machine, static_cast<Computer>(boxes_.size())});
  }

  void await(const std::function<bool(const Box&)>& holds) {
    const Duration deadline = timeline_.now() + 3 * peer_timeout;
    while (!std::all_of(present_.begin(), present_.end(), [&](const Box* box) { return holds(*box); })) {
      if (timeline_.now() > deadline) timeline_.fail("the run does not go on");
      wait(1ms);
    }
  }

  Command command_;
  StackPool stacks_;
  Timeline timeline_;
  Model model_{
      .seed = 1, .neurons = 31, .in_degree = 2, .fires_one_in = 10, .interval_steps = 1, .last_step = 2000};
  Checker checker_{timeline_, model_};
  Network network_{timeline_};
  Surroundings around_{
      timeline_,      network_, checker_,
      model_,         1ms,      [this](Process& process, Stage stage) { on_stage(process, stage); },
      [](Process&) {}};
  Plan plan_;
  std::deque<Process> processes_;
  std::deque<Box> boxes_;
  std::vector<Box*> present_;  ///< By machine.
};

}  // namespace spikemux::simulation
