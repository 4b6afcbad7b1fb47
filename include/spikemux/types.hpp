// The vocabulary that all layers share.
#pragma once

#include <chrono>
#include <compare>
#include <cstdint>

namespace spikemux {

using Rank = std::uint32_t;         ///< A process of the run, from 0.
using Thread = std::uint32_t;       ///< A thread partition of a process, from 0.
using Worker = std::uint32_t;       ///< An operating-system thread. Worker w serves threads w, w + W, ...
using SourceId = std::uint32_t;     ///< A neuron, or any other source of spikes, from 0.
using SynapseType = std::uint32_t;  ///< From 0.
using Step = std::uint32_t;         ///< The first step is 1; step 0 is the initial state.

inline constexpr Rank max_processes = 65536;
inline constexpr Thread max_threads = 1024;
inline constexpr std::uint64_t max_sources = std::uint64_t{1} << 31;
inline constexpr SynapseType max_synapse_types = 65535;
inline constexpr Step max_step = (Step{1} << 31) - 1;

/// A source that fires n times in a step is n equal spikes. Ordered by step, then by source.
struct Spike {
  Step step = 0;
  SourceId source = 0;
  friend auto operator<=>(const Spike&, const Spike&) = default;
};

/// The steps first ... last between two exchanges.
struct Interval {
  Step first = 1;
  Step last = 0;
  Step steps() const { return last - first + 1; }
  friend bool operator==(const Interval&, const Interval&) = default;
};

using Duration = std::chrono::nanoseconds;
using TimePoint = std::chrono::steady_clock::time_point;

inline double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace spikemux
