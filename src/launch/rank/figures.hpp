// A process's measurements as named numbers, and their sums and maxima over all processes.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "launch/rank/histogram.hpp"
#include "simulator/engine/engine.hpp"

namespace spikemux::launch {

/// What one process has measured.
struct Measurements {
  RunResult result;
  sim::EngineStats engine;
  Duration build{};
  Traffic traffic;
  const Histogram& interval_times;
  Worker workers = 1;
  bool bound = false;
};

/// Times are in nanoseconds.
using Figures = std::map<std::string, std::uint64_t>;

/// The figures that add up to "simulate".
inline constexpr std::array phases{"update", "exchange",         "wait", "deliver", "checkpoint",
                                   "sample", "wait_for_workers", "other"};

/// The times that the report gives for each process, so that it shows which were last.
inline constexpr std::array ranked_times{
    "build", "start", "compute", "exchange", "wait", "wait_for_workers", "checkpoint", "final_save"};
inline constexpr std::size_t numbers_of_a_rank = ranked_times.size() + 1;

Figures figures_of(const Measurements& own);

/// The `ranked_times` in microseconds, then the deliveries.
std::vector<std::uint64_t> ranked_numbers(const Figures& figures);

/// The figures of all processes, or of those heard so far.
struct PooledFigures {
  using Numbers = std::vector<std::uint64_t>;

  Figures sum;
  Figures most;
  Figures busiest;  ///< Of the process that computed longest.
  Numbers messages_by_machine;
  Numbers compute_by_rank;
  Numbers by_rank;  ///< Each rank's `ranked_numbers` in turn.

  Bytes to_bytes() const;
  void add(ByteView other);
};

/// Collective, and in one round, since all wait for it before they exit.
PooledFigures pool_figures(Communicator& communicator, const Figures& figures, Duration compute_per_step);

}  // namespace spikemux::launch
