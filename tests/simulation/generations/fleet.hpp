// Launchers that run the production RollCall, with stand-ins for their ranks, and a judge of what then runs.
#pragma once

#include "launch/agreement/roll_call.hpp"
#include "simulation/network.hpp"

namespace spikemux::simulation {

class Fleet {
 public:
  /// One start of a machine's launcher.
  struct Process : Actor {
    std::optional<launch::Generation> works_in;  ///< That of its ranks.
    launch::RollCall::Ranks ranks;
    bool ranks_are_paused = false;
    std::uint32_t steps_to_live = ~0U;  ///< It loses power at that send, or before or after that write.
  };

  struct Host {
    Process* process = nullptr;  ///< The latest.
    std::optional<launch::History> history;
    std::uint64_t saved_step = 0;
    std::uint64_t messages = 0;
  };

  Fleet(Timeline& timeline, Machine count, Duration evict_after);

  /// Does nothing if the host has a launcher.
  void start(Machine host);
  void crash(Machine host);
  void cut(const std::vector<Route>& routes);
  void heal(const std::vector<Route>& routes);

  Network& network() { return network_; }
  Host& operator[](Machine host) { return hosts_[host]; }
  bool is_alive(Machine host) const {
    return hosts_[host].process != nullptr && !hosts_[host].process->is_dead;
  }
  /// The last generation that ran, and the last step that it saved.
  const launch::Generation& ran() const { return ran_; }
  std::uint64_t saved_step() const { return saved_step_; }
  unsigned generations_run() const { return generations_run_; }

 private:
  void launch(Machine host, Process& process);
  void take_step(Machine host, Process& process);
  void simulate_ranks();
  bool can_run(const launch::Generation& generation) const;
  void run(const launch::Generation& generation);

  Timeline& timeline_;
  Network network_{timeline_};
  Machines machines_;
  Duration evict_after_;
  std::deque<Process> processes_;
  std::vector<Host> hosts_;
  std::multiset<Route> cuts_;
  launch::Generation ran_;
  std::uint64_t saved_step_ = 0;
  unsigned generations_run_ = 0;
};

}  // namespace spikemux::simulation
