// Chooses the faults of a seed, and the moments at which they strike.
#pragma once

#include "simulation/onlooker.hpp"

namespace spikemux::simulation {

class Faults {
 public:
  Faults(Timeline& timeline, Network& network, Checker& checker, Cluster& cluster, Onlooker& onlooker);

  void on_stage(Process& process, Stage stage);
  unsigned struck() const { return struck_; }

 private:
  /// Strikes at or around a process. Returns how long the fault lasts, or nothing if it is not possible now.
  using Fault = std::optional<Duration> (Faults::*)(Process& victim);

  void arm();
  void strike(Process& victim);
  void account_for(Duration duration, bool loses_news = true);
  /// Some process cannot be heard for so long. Silences add up only if they overlap.
  void note_silence(Duration duration);
  void extend_silence(Duration duration);

  // Faults that overlap freely.
  std::optional<Duration> crash(Process& victim);
  std::optional<Duration> crash_several(Process& victim);
  std::optional<Duration> lose_power(Process& victim);
  std::optional<Duration> end_job(Process& victim);
  std::optional<Duration> pause(Process& victim);
  std::optional<Duration> cut(Process& victim);
  std::optional<Duration> reset_links(Process& victim);
  std::optional<Duration> storm(Process& victim);
  std::optional<Duration> request_stop(Process& victim);
  std::optional<Duration> request_move(Process& victim);

  // replacements.cpp
  struct Sleeper {
    std::vector<Process*> processes;
    Machine machine;
    unsigned job;
  };
  bool may_replace_a_machine() const;
  std::vector<Process*> processes_on(Machine machine) const;
  std::optional<Duration> replace_living_machine(Process& victim);
  /// The replaced machine wakes when its successor has saved, and is down along with most who knew of it.
  std::optional<Duration> wake_sleeper_alone(Process& victim);
  /// The others go on without the machine, which is dead or wakes later. Nobody copies its folder.
  std::optional<Duration> evict(Process& victim);
  void await_successor(const Sleeper& sleeper);
  /// Returns for how long.
  Duration take_down_witnesses(Machine replaced);

  // disk_faults.cpp
  bool may_lose_a_disk() const;
  Volume spoilt_copy_of(const Volume& volume);
  std::optional<Duration> fill_disk(Process& victim);
  std::optional<Duration> fail_write(Process& victim);
  std::optional<Duration> lose_disk(Process& victim);
  std::optional<Duration> spoil_newest_checkpoint(Process& victim);
  std::optional<Duration> spoil_all_disks(Process& victim);
  std::optional<Duration> spoil_file_in_use(Process& victim);

  // outages.cpp
  std::optional<Duration> outage(Process& victim);
  Outage slow_outage(Process& victim, Duration duration);
  Outage pause_outage(Process& victim, Duration duration);
  Outage cut_outage(Process& victim, Duration duration);
  /// After `delay`, one more process is paused or dead for the rest of the outage.
  void overlap(Outage& outage, Duration delay);
  void take_out(Process& process, bool dies, Duration duration);

  Duration draw_duration();
  Machine machine_of(const Process& process) const { return cluster_.machines().of(process.rank); }
  std::vector<Process*> victims_around(Process& victim);
  void pause_for(Process& process, Duration duration);
  void cut_for(const std::vector<Machine>& side, const std::vector<Machine>& other_side, Duration duration);
  /// The victim's machine, perhaps with company, and the rest; or else that machine and one other.
  std::array<std::vector<Machine>, 2> draw_sides(const Process& victim);

  Timeline& timeline_;
  Chance& chance_;
  Network& network_;
  Checker& checker_;
  Cluster& cluster_;
  Onlooker& onlooker_;
  std::vector<Fault> menu_;
  unsigned left_;
  unsigned struck_ = 0;
  Weather climate_;

  Stage trigger_ = Stage::send;
  std::uint64_t countdown_ = 0;            ///< Of the trigger's occurrences. 0 while no fault is armed.
  std::uint64_t changes_until_crash_ = 0;  ///< To the disks. For a crash in the recovery from another fault.
  std::uint64_t armings_ = 0;
  Duration quiet_until_{};
  Duration silent_since_{};
  Duration silent_until_{-1h};
  Duration troubled_until_{-1h};
  std::map<Computer, Volume> backups_;
};

}  // namespace spikemux::simulation
