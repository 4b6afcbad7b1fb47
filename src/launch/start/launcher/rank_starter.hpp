// Gives the ranks that a launcher forks for one generation their cores, ports and transport.
#pragma once

#include "launch/rank/rank.hpp"
#include "launch/start/members/machine_list.hpp"
#include "launch/system/listener.hpp"
#include "launch/system/shared_array.hpp"

namespace spikemux::launch {

class RankStarter {
 public:
  /// `machine` is this one's position in `list`, and `generation` is TcpOptions::generation. `first_numbers`
  /// are those that the machine's ranks have among all machines. Keeps `job` and `launcher`.
  RankStarter(const Job& job, const MachineList& list, Machine machine, Bytes secret, Digest generation,
              StatusFile& launcher, std::span<const Rank> first_numbers);

  const Machines& machines() const { return options_.machines; }
  /// By position.
  std::span<RankNotes> notes() const { return notes_; }
  /// By machine: whether its launcher says that its ranks wait for a core.
  std::span<std::atomic<bool>> starved_machines() const { return starved_machines_; }
  /// In a forked child. `position` is the rank's on this machine.
  Outcome be_rank(Rank position, const Monitor::EndNow& end_now);

 private:
  std::unique_ptr<Transport> connect(Rank rank);
  bool is_starved(Rank rank) const;

  const Job& job_;
  Machine machine_;
  StatusFile& launcher_;
  std::vector<Rank> first_numbers_;
  SharedArray<RankNotes> notes_{first_numbers_.size()};
  Cores cores_;
  TcpOptions options_;
  SharedArray<std::atomic<bool>> starved_machines_{machines().count()};
  std::vector<ListeningSocket>
      listeners_;  // open here, so that a rank's port is still its own when it is restarted
};

}  // namespace spikemux::launch
