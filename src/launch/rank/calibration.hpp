// Times a stand-in for the delivery of spikes, so that shares can be chosen before anything is built.
#pragma once

#include <vector>

#include "simulator/engine/engine.hpp"
#include "spikemux/large_array.hpp"
#include "spikemux/workers.hpp"

namespace spikemux::launch {

struct CalibrationSize {
  Duration span{};  ///< Under 1% of the run, or 0 if that is too short to tell anything.
  std::size_t bytes_per_worker = 0;
  Duration interval{};  ///< A guess at its computing time.
};

CalibrationSize calibration_size(const sim::Model& model, const sim::EngineOptions& options, Rank processes,
                                 Worker workers);

/// The cost to expect of a process, in a unit of no meaning, from what time_delivery() gave.
double expected_cost(double delivery_ns, Worker workers);

/// Reads short rows from random places of a large array, and adds each entry into up to 4 MB of sums.
class Calibration {
 public:
  /// Fills each worker's memory.
  Calibration(Workers& workers, std::size_t bytes_per_worker);

  /// Keeps all workers busy for `span`. Returns a worker's mean time for one delivery, in ns, in the
  /// best of a few rounds: a machine that is slow in only some of them is not slow.
  double time_delivery(Duration span);

 private:
  struct Memory {
    LargeArray<std::uint64_t> synapses;
    LargeArray<std::uint64_t> sums;
  };

  double time_round(Duration span);

  Workers& workers_;
  std::vector<Memory> memories_;
};

}  // namespace spikemux::launch
