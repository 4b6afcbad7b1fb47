// How SpikeHistory lays out a neuron's spikes for StdpRule.
#pragma once

#include <array>
#include <vector>

#include "simulator/dynamics/synapses.hpp"

namespace spikemux::sim {

/// One cache line that answers nearly all of a synapse's questions. Oldest first, and 0 where there is none.
struct alignas(64) RecentSpikes {
  static constexpr std::size_t size = 10;

  std::array<std::int32_t, size> steps{};
  std::array<double, 2> traces{};  ///< Just after each of the last two.
  double trace_exponent = 0;
};
static_assert(sizeof(RecentSpikes) == 64 && RecentSpikes::size == 10,
              "the second half holds the last two spikes");

/// All that are not forgotten, of which the recent ones are the last.
struct PastSpikes {
  /// Ascending. Unless there are none, a 0 comes first, which ends a walk back in time.
  std::vector<std::int32_t> steps;
  std::vector<double> traces;  ///< Only of the last few: those within reach of the newest, and one more.
};

class SpikeHistory::Impl {
 public:
  std::vector<RecentSpikes> recent;
  std::vector<PastSpikes> past;

  std::int64_t reach = 0;  ///< How far before a neuron's newest spike a synapse may ask for its trace.

  void append(std::uint32_t index, std::int32_t step, double trace);
};

}  // namespace spikemux::sim
