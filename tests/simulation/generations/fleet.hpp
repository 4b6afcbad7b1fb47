// Launchers that run the production Agreement with its clocks, stand-ins for their ranks, and a judge of what
// then runs.
#pragma once

#include "launch/agreement/agreement.hpp"
#include "launch/rank/rank_notes.hpp"
#include "simulation/network.hpp"

namespace spikemux::simulation {

class Fleet {
 public:
  /// One start of a machine's launcher.
  struct Process : Actor {
    std::optional<launch::Generation> works_in;  ///< That of its ranks.
    std::unique_ptr<Scheduler> scheduler;
    std::unique_ptr<launch::RankNotes> notes;
    bool had_other_disks = false;
    bool has_new_ranks = false;
    bool is_refused = false;
    std::pair<const Fleet*, Epoch> claim = {};  ///< The last that it has won.

    // Set by faults.
    Duration reads_for{};  ///< Before it meets the others.
    Duration loads_for{};  ///< After it has the terms.
    bool ranks_are_paused = false;
    bool disk_hangs = false;
    bool agreement_process_dies = false;
    std::uint32_t steps_to_live = ~0U;  ///< It loses power at that send.

    // How it ended by itself.
    launch::Dismissal dismissal = launch::Dismissal::none;
    MachineSet missed_at_start;
  };

  struct Folder {
    bool has_run = false;
    Epoch epoch = 0;
    std::uint64_t saved_step = 0;
  };

  struct Node {
    Process* process = nullptr;  ///< The latest.
    launch::Limits limits;
    Folder folder;
    std::vector<Folder> snapshots;  ///< From the start of each epoch.
    std::optional<Machine> disk;    ///< Machines with the same one share their folder.
    std::uint64_t messages = 0;
  };

  /// A stand-in for the witness, under the rules that run() follows. Several fleets may share one.
  struct Record {
    bool is_asked = true;
    Duration away_until{};
    unsigned late_one_in = 0;  ///< So many swaps take effect after their ranks have been restarted.
    std::pair<const Fleet*, Epoch> claim = {};
    std::uint64_t saved_step = 0;
    unsigned refusals = 0;
    std::uint64_t reported_step = 0;  ///< For the judge.
  };

  Fleet(Timeline& timeline, Machine count, const launch::Limits& limits);

  std::shared_ptr<Record> record = std::make_shared<Record>();
  /// Without it, a loss fails the story.
  std::function<void()> on_loss;

  /// Does nothing if the machine has a launcher.
  void start(Machine machine);
  void crash(Machine machine);
  /// Each command counts its generations anew.
  void begin_command() { ran_ = launch::History::blank(machines_.count()).ran; }
  /// As if `machines` had saved a step with others that the fleet does not have.
  void save_with_successors(const MachineSet& machines);
  void cut(const std::vector<Route>& routes);
  /// For good. The ranks do not notice it.
  void cut_unused(const std::vector<Route>& routes) { network_.cut(routes); }
  void heal(const std::vector<Route>& routes);

  std::size_t disks_of(const MachineSet& machines) const;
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
  class Launcher;

  bool shares_disk(Machine machine, Machine other) const;
  void simulate_ranks();
  void simulate(const launch::Generation& generation, const MachineSet& awake);
  void wait_in(const launch::Generation& generation, const MachineSet& awake);
  std::uint64_t step_found_by(const launch::Generation& generation) const;
  void wait_for_witness(const launch::Generation& generation);
  bool claim(const launch::Generation& generation);
  void refuse(const launch::Generation& generation);
  void join(const launch::Generation& generation);
  void note_winner(const launch::Generation& generation);
  void begin_epoch(Machine machine, Epoch epoch);
  void save(const launch::Generation& generation);
  std::vector<Route> cuts_in(const launch::Generation& generation) const;

  Timeline& timeline_;
  Network network_{timeline_};
  Machines machines_;
  std::deque<Process> processes_;
  std::vector<Node> nodes_;
  std::multiset<Route> cuts_;
  launch::Generation ran_;
  Epoch epoch_ = 0;
  std::uint64_t saved_step_ = 0;
  unsigned generations_run_ = 0;
};

std::string describe(const launch::Generation& generation);

}  // namespace spikemux::simulation
