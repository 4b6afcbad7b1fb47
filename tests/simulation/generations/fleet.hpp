// Launchers that run the production Agreement, with stand-ins for their ranks, and a judge of what then runs.
#pragma once

#include "launch/agreement/agreement.hpp"
#include "simulation/network.hpp"

namespace spikemux::simulation {

class Fleet {
 public:
  /// One start of a machine's launcher.
  struct Process : Actor {
    std::optional<launch::Generation> works_in;  ///< That of its ranks.
    launch::Agreement::RankHealth ranks;
    bool ranks_are_paused = false;
    std::uint32_t steps_to_live = ~0U;  ///< It loses power at that send, or before or after that write.
  };

  struct Node {
    Process* process = nullptr;  ///< The latest.
    std::optional<launch::History> history;
    std::vector<launch::History> snapshots;  ///< All that it has stored.
    std::uint64_t saved_step = 0;
    std::uint64_t messages = 0;
    std::optional<Machine> disk;  ///< Machines with the same one share their folder.
  };

  Fleet(Timeline& timeline, Machine count, Duration evict_after);

  /// Does nothing if the machine has a launcher.
  void start(Machine machine);
  void crash(Machine machine);
  /// As a reboot does.
  void put_in_doubt(Machine machine) {
    if (nodes_[machine].history) nodes_[machine].history->is_in_doubt = true;
  }
  /// As if `machines` had saved a step with others that the fleet does not have.
  void save_with_successors(const launch::MachineSet& machines);
  void cut(const std::vector<Route>& routes);
  void heal(const std::vector<Route>& routes);

  Network& network() { return network_; }
  Node& operator[](Machine machine) { return nodes_[machine]; }
  bool is_alive(Machine machine) const {
    return nodes_[machine].process != nullptr && !nodes_[machine].process->is_dead;
  }
  /// The last generation that ran, and the last step that it saved.
  const launch::Generation& ran() const { return ran_; }
  std::uint64_t saved_step() const { return saved_step_; }
  unsigned generations_run() const { return generations_run_; }

 private:
  void launch(Machine machine, Process& process);
  bool shares_disk(Machine machine, Machine other) const;
  void take_step(Machine machine, Process& process);
  void simulate_ranks();
  bool can_run(const launch::Generation& generation) const;
  void run(const launch::Generation& generation);

  Timeline& timeline_;
  Network network_{timeline_};
  Machines machines_;
  Duration evict_after_;
  std::deque<Process> processes_;
  std::vector<Node> nodes_;
  std::multiset<Route> cuts_;
  launch::Generation ran_;
  std::uint64_t saved_step_ = 0;
  unsigned generations_run_ = 0;
};

}  // namespace spikemux::simulation
