// Computers, their disks, and the jobs that run on them. It does what an operator says, and judges it.
#pragma once

#include "simulation/histories/lineage.hpp"
#include "simulation/world.hpp"

namespace spikemux::simulation {

/// A run begins with the first.
inline constexpr std::array addresses{"simulated://a", "simulated://b", "simulated://c"};

struct Box {
  Computer computer = 0;
  std::shared_ptr<Volume> volume;
  std::shared_ptr<SimulatedMemory> memory = std::make_shared<SimulatedMemory>();
  Launchers launchers = {};
  std::vector<Process*> processes = {};

  bool names_a_witness() const;
};

using Boxes = std::vector<Box*>;

struct Job {
  const Plan* plan = nullptr;  ///< Jobs with the same one have the same list and secret, and can meet.
  Boxes boxes;                 ///< By machine.
  Command command;

  bool has_ended() const;
  const Process& leader() const { return *boxes.front()->processes.front(); }
};

class Site {
 public:
  explicit Site(Timeline& timeline);

  /// Runs `plot` as a task.
  Outcome play(const std::function<void()>& plot);

  Box& add_box(std::shared_ptr<Volume> volume = std::make_shared<Volume>());
  Boxes all_boxes();
  /// With a new secret.
  Plan& draw_plan(const Boxes& boxes);
  const Plan& with_new_secret(const Plan& plan) { return plans_.emplace_back(plan); }

  /// A new launcher, in place of whatever runs on the machine's box.
  void launch(const Job& job, Machine machine);
  void launch(const Job& job);
  /// New ranks under the old launcher.
  void start_ranks(const Job& job, Machine machine);
  void kill(Box& box);
  void switch_off(Box& box);
  void pause(Process& process);
  void wake_all();
  void wake_one_job();
  void wake(const Machines& machines);
  /// From all other boxes that there are.
  void cut_off(const Boxes& side);
  void heal_all();

  /// Fails the history if it takes minutes.
  void await(const std::string& what, const std::function<bool()>& holds);
  /// The boxes of the epoch that has last named a save to the run's witness.
  Boxes holders();
  /// And waits until the witness is there, and no swap is on its way.
  void end_everything();
  /// Whatever the others have done to them, these must be enough.
  void finish_on_the_holders_disks(std::uint64_t script = 0);

  const Model& model() const { return model_; }
  const Lineage& lineage() const { return lineage_; }
  WitnessStore& witnesses() { return around_.witnesses; }

  std::function<void(Process&, Stage)> on_stage = [](Process&, Stage) {};
  /// One of its swaps has just put another epoch into a record.
  std::function<void(Process&)> on_claim = [](Process&) {};
  unsigned faults = 0;

 private:
  void launch(const Job& job, Machine machine, const Launchers& known);
  void wake(Process& process);
  void on_exit(const Process& process);
  void on_swap(Process& process, const WitnessName& name, ByteView content);

  Timeline& timeline_;
  Chance& chance_;
  Model model_;
  Checker checker_{timeline_, model_};
  Network network_{timeline_};
  Lineage lineage_{timeline_};
  Surroundings around_;
  bool has_memories_ = !chance_.one_in(3);
  std::deque<Plan> plans_;
  std::deque<Box> boxes_;
  std::deque<Process> processes_;
  std::vector<Process*> sleepers_;
  std::vector<Route> cuts_;
  std::map<std::pair<std::string, std::uint64_t>, Epoch> claims_;
  Epoch holding_epoch_ = 0;
  const Machines* holding_machines_ = nullptr;
  bool is_loss_pending_ = false;  // An epoch with the user's word for it has claimed the run since.
  unsigned refusals_ = 0;
};

}  // namespace spikemux::simulation
