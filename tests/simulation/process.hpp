// One start of one rank: the production communicator, exchange and run(), on a simulated machine.
#pragma once

#include <algorithm>

#include "checkpoint/files/names.hpp"
#include "simulation/checker.hpp"
#include "simulation/host.hpp"
#include "simulation/script.hpp"
#include "simulation/witness_store.hpp"
#include "spikemux/record.hpp"

namespace spikemux::simulation {

inline constexpr Duration peer_timeout = 10s;
inline constexpr Duration progress_timeout = 20s;

/// The points at which a fault can strike, in the middle of whatever the process is doing.
enum class Stage {
  send,
  disk_read,
  disk_write,
  file_sync,
  folder_sync,
  rename,
  removal,
  connect,
  started,
  compute,
  exchange,
  saved,
  rollback,
  replay,
  move,
  close,
  leave,
};
inline constexpr unsigned stage_count = static_cast<unsigned>(Stage::leave) + 1;

/// What the processes of one `run` or `resume` have in common.
struct Plan {
  Machines machines;
  Routing routing;
  ExchangeOptions exchange;
  CheckpointPolicy checkpoints;
  Duration longest_compute;
  bool needs_final_state = true;
  std::vector<LeftOutMachine> left_out = {};
};

/// That of a launcher which starts at this time.
inline std::uint64_t launcher_number(Duration now) { return now.count() + 1; }

/// What the user has typed.
struct Command {
  std::string witness = {};
  bool accepts_lost_steps = false;
  bool accepts_missing_disks = false;
  bool accepts_new_witness = false;
  bool may_recompute = true;
  std::uint64_t script = 0;  ///< The seed of a Script.
};

/// What a process gets from its launcher.
struct Briefing {
  Launchers launchers;
  Command command;
  std::shared_ptr<SimulatedMemory> memory = {};
};

class Process;

/// All that is outside a process.
struct Surroundings {
  Timeline& timeline;
  Network& network;
  Checker& checker;
  const Model& model;
  Duration longest_disk_step;
  std::function<void(Process&, Stage)> on_stage;
  std::function<void(Process&)> on_exit;
  /// One of its swaps has taken effect, in that record and with that content.
  std::function<void(Process&, const WitnessName&, ByteView)> on_swap = [](auto&&...) {};
  WitnessStore witnesses{timeline};
};

class Process final : public Actor, HostWitness, RunObserver {
 public:
  Process(Surroundings& around, const Plan& plan, Step last_step, Rank rank, Computer computer,
          std::shared_ptr<Volume> volume, Briefing briefing);

  void kill(bool lost_power);
  bool is_alive() const { return !is_dead && !exit_status; }
  bool is_of(const Machines& machines) const { return &plan_.machines == &machines; }
  const Machines& machines() const { return plan_.machines; }
  const Command& command() const { return briefing_.command; }
  const Script& script() const { return script_; }
  bool was_in(Epoch its) const { return epoch == its || std::ranges::count(earlier_epochs, its) > 0; }
  /// Only for a process that is in run(), and not paused. It is checked on the way.
  std::optional<Liveness> liveness() const;

  const Rank rank;
  const Computer computer;
  const std::shared_ptr<Volume> volume;

  // Set by faults.
  bool is_asked_to_stop = false;
  bool is_asked_to_move = false;
  bool is_at_witness = false;  ///< Its present Stage::rename is a call of the witness.
  bool fails_next_write = false;
  bool is_superseded = false;  ///< A longer run has taken its folder over, and may be recomputing the record.
  Duration next_compute_delay{};

  Epoch epoch = 0;
  std::vector<Epoch> earlier_epochs;
  // When it joined that epoch.
  Step resume_floor = 0;
  std::optional<checkpoint::Mark> mark;  ///< On its disk.

  Epoch started_in = 0;  ///< The last epoch whose recovery it completed.
  Step started_after = 0;
  Step saved_step = 0;                  ///< The last that it reported.
  Step computes_up_to = 0;              ///< In its latest interval of this epoch.
  std::optional<Duration> computed_at;  ///< When it was done with that.
  std::string notices;
  bool has_seen_disk_error = false;
  bool has_saved_since_start = false;
  std::optional<RunResult> result;
  std::optional<int> exit_status;
  std::string failure;
  std::optional<Duration> left_at;  ///< When run() first returned or threw.
  std::vector<Rank> timed_out_on;
  std::optional<Duration> timed_out_at;

 private:
  void main();
  RunOptions run_options();
  void simulate(Communicator& communicator, Disk& disk);
  bool on_disk_step(DiskStep step, const char* operation, const Path& path);
  void reach(Stage stage);
  void reach_witness();

  void on_connect() override;
  void on_compute(Interval interval) override;
  bool on_idle() override;
  void on_received(Step step) override;
  void on_state(Step step, SourceId id, std::uint64_t state) override;
  bool wants_move() override { return std::exchange(is_asked_to_move, false); }
  void on_close() override { reach(Stage::close); }
  void on_replay() override { reach(Stage::replay); }
  Digest history(Step step) override;

  void on_ahead(Step step) override;
  void on_start(Step step) override;
  void on_interval(Interval /*interval*/) override { liveness(); }
  void on_saved(Step step) override;
  void on_rollback() override;
  void on_notice(const std::string& text) override;
  bool stop_requested() override { return is_asked_to_stop || host_->is_moving(); }

  Surroundings& around_;
  Timeline& timeline_;
  const Plan& plan_;
  Step last_step_;
  Briefing briefing_;
  Script script_;
  const Host* host_ = nullptr;
  Communicator* in_run_ = nullptr;
  Step received_before_last_ = 0;
  Step received_ = 0;
  unsigned intervals_since_request_ = 0;
};

}  // namespace spikemux::simulation
