// What the protocol's benchmarks share: real processes, made-up spikes, a check of what arrived, and times.
#pragma once

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include "spikemux/communicator.hpp"
#include "spikemux/placement.hpp"

namespace spikemux::bench {

struct Setup {
  std::vector<std::string> hosts;  ///< HOST[:PORT]. Without any, all processes run here, on loopback.
  Machine host_index = 0;
  Machine pretended_machines = 1;
  Rank processes = 4;
  std::string secret_file;
  bool tcp_only = false;
  bool mpi = false;
  Routing routing = Routing::automatic;
  unsigned delay_us = 0;
  double timeout_s = 120;
  std::uint32_t sources = 15'625;  ///< Of each process, as are the spikes of an interval.
  std::uint32_t spikes = 117;
  Step steps = 15;
  Step intervals = 1000;

  void add_options(CLI::App& app);
  Placement placement() const {
    return Placement::round_robin(std::uint64_t{sources} * processes, processes);
  }
  Interval interval(Step k) const { return {k * steps + 1, (k + 1) * steps}; }
  /// Replaces `fired` by `rank`'s spikes of interval `k`.
  void fire(Rank rank, Step k, std::vector<Spike>& fired) const;
  std::vector<std::uint64_t> all_sources() const;
};

/// Runs `body` in each of this machine's processes, between join() and leave(). Returns the exit status.
int run_processes(const Setup& setup, const std::function<void(Communicator&)>& body);

class Audit {
 public:
  void add(std::span<const Spike> fired, std::span<const Spike> received);
  /// Collective. Throws unless this process received exactly what all fired.
  void check(Communicator& communicator) const;

 private:
  Digest fired_ = 0;
  Digest received_ = 0;
};

/// Collective. The mean and percentiles of `times`, each averaged over the processes, and the longest.
std::string summarize(Communicator& communicator, std::vector<Duration> times);

}  // namespace spikemux::bench
