// The machines, their launchers, and a user who resumes the run until it has finished.
#pragma once

#include "simulation/process.hpp"

namespace spikemux::simulation {

class Cluster {
 public:
  struct Place {
    Computer computer;
    std::shared_ptr<Volume> volume;
    Launchers launchers = {};                      ///< As its present launcher knows them.
    std::shared_ptr<SimulatedMemory> memory = {};  ///< Of that launcher, if the seed's have one.
  };

  /// `on_stage` may strike with any of the calls below.
  Cluster(Timeline& timeline, Network& network, Checker& checker, const Model& model,
          std::function<void(Process&, Stage)> on_stage);

  const Machines& machines() const { return plans_.back().machines; }
  const Place& place(Machine machine) const { return places_[machine]; }
  bool has_shared_disk() const { return has_shared_disk_; }
  /// The present job's processes that are alive, by rank.
  std::vector<Process*> processes() const;
  bool is_complete() const { return processes().size() == machines().processes(); }
  bool is_present(const Process& process) const;
  bool has_replaced_processes() const;
  bool may_lose_a_rack() const { return around_.model.has_racks && plans_.back().left_out.empty(); }
  bool has_shards() const { return around_.model.has_shards; }
  unsigned jobs_started() const { return jobs_started_; }
  /// Whether some process of the present job has returned from run().
  bool has_result() const;
  /// The same, or else the job has cause to fail.
  bool is_ending() const;
  /// Whether a recovery has completed since the last change of disks or machines.
  bool has_recovered() const { return has_recovered_; }

  void crash(Rank rank, Duration downtime);
  void lose_power(Machine machine, Duration downtime);
  /// Kills all processes. The user then resumes the run.
  void end_job(bool lose_power, Duration downtime);
  /// For a machine that is down.
  void change_disk(Machine machine, Volume volume);
  void note_loss_of_files(Machine machine);
  /// Which has a copy, and so costs no checkpoint.
  void note_loss_of_segment(Machine machine);
  bool has_lost_files() const { return has_lost_files_; }
  /// Starts the machine's ranks on a new computer, and leaves the old processes as they are.
  void replace_machine(Machine machine, Duration downtime);
  /// The other launchers start new ranks without the machine, and leave its processes as they are.
  void evict(Machine machine);
  /// A fault has lasted for a whole timeout at `first`, if it lasts so long, and is over at `last`.
  void expect_timeouts(Duration first, Duration last) { overdue_.emplace_back(first, last); }
  /// A process may miss the others' end until then.
  void lose_news_until(Duration time) { news_lost_until_ = std::max(news_lost_until_, time); }

 private:
  bool has_seen_disk_error() const;
  void note_change_of_disks();
  Plan draw_plan(Machines machines);
  void adopt(Plan plan);
  void move_to(Machine machines);
  Place new_place();
  void start_job(Duration delay);
  void start_ranks(Duration delay);
  void forget(Place& where) const;
  void relaunch(Machine machine);
  Briefing briefing_at(const Place& where) const;
  void start(Rank rank, Duration delay);
  bool is_replaced(const Process& process) const;
  const Process* replaced_member_of(Epoch epoch) const;
  /// For a replaced process that takes part in an epoch.
  void check_nothing_betrays(const Process& sleeper);
  void on_stage(Process& process, Stage stage);
  void on_start(const Process& process);
  bool is_first_disk_unread() const;
  /// After a recovery to that step.
  void check_copies(Step step);
  void on_exit(Process& process);
  bool is_stranded(const Process& process) const;
  bool is_refused_for_a_sleeper(const Process& process) const;
  bool follows_a_due_timeout(const Process& process) const;
  void judge_exit(const Process& process);

  Timeline& timeline_;
  Chance& chance_;
  std::function<void(Process&, Stage)> strike_;
  Surroundings around_;
  bool has_shared_disk_;
  // These take nothing from a run's chance, so a seed keeps its faults.
  bool has_witness_ = mix(around_.model.seed + 2) % 4 < (has_shared_disk_ ? 1U : 3U);
  bool has_memories_ = mix(around_.model.seed + 3) % 2 == 0;
  Step last_step_;
  std::deque<Plan> plans_;
  std::vector<Place> places_;
  Computer computers_ = 0;
  std::deque<Process> all_processes_;

  // Of the present job.
  std::size_t first_process_ = 0;
  std::vector<Process*> current_;      ///< By rank. Null while the rank waits to be started.
  std::vector<std::uint64_t> starts_;  ///< By rank: the number of the start that is due.
  bool has_failed_ = false;

  unsigned jobs_started_ = 0;
  std::uint64_t starts_made_ = 0;
  std::vector<std::pair<Duration, Duration>> overdue_;
  Duration news_lost_until_{};
  bool has_lost_files_ = false;
  bool is_word_wanted_ = false;
  bool may_have_lost_state_ = false;
  std::set<Machine> unmended_;  ///< Those whose disks have lost files since the last recovery.
  bool had_sleepers_ = false;   ///< That could write into the folder of those that went on.
  bool has_recovered_ = false;
  std::size_t first_since_change_ = 0;  ///< Of the processes that started after disks or machines changed.
};

}  // namespace spikemux::simulation
