// One process's share of a made-up network, and the spikes that reach it. All of it follows from hashes.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "spikemux/digest.hpp"
#include "spikemux/exchange.hpp"

namespace spikemux::bench {

inline constexpr Step interval_steps = 15;
inline constexpr Step longest_delay = 40;
inline constexpr std::int32_t largest_weight = 0x10000;

/// Parallel arrays. The connections are numbered from `first` on, through the whole process.
struct Batch {
  Thread thread = 0;
  SynapseType type = 0;
  std::uint64_t first = 0;
  std::span<const SourceId> sources;
};

struct Contact {
  std::uint32_t target = 0;  ///< Among its thread's.
  Step delay = 0;
  std::int32_t weight = 0;
};

/// The defaults are those of models/cortex_4m.toml on 256 processes of 48 threads.
struct Workload {
  std::uint32_t sources = 4'000'000;
  Rank processes = 256;
  Thread threads = 48;
  std::uint32_t targets_per_thread = 326;
  double fan_out = 0.895;  ///< Synapses per source and thread.
  /// Two types split the sources 80 to 20. With more, every source uses them all at random.
  SynapseType types = 2;
  double rate_hz = 4.2;
  double hub_share = 0.01;
  double hub_rate_hz = 85;
  std::uint32_t intervals = 100;
  std::uint64_t seed = 0;  ///< Of the connections' sources, and of the spikes.

  std::uint64_t connections_per_thread() const { return static_cast<std::uint64_t>(fan_out * sources); }
  std::uint64_t connections() const { return connections_per_thread() * threads; }
  /// By type.
  std::vector<FanOut> fan_outs() const;
  void for_each_batch(Thread thread, const std::function<void(const Batch&)>& take) const;

  Contact contact(std::uint64_t connection) const {
    const std::uint64_t bits = mix(~connection);
    return {static_cast<std::uint32_t>((bits >> 32) * targets_per_thread >> 32),
            static_cast<Step>(interval_steps + (bits >> 16 & 0xffff) % (longest_delay - interval_steps + 1)),
            static_cast<std::int32_t>(bits % largest_weight) + 1};
  }

  static Interval interval(std::uint32_t index) {
    return {index * interval_steps + 1, (index + 1) * interval_steps};
  }
  /// All ranks' spikes. Hubs are spread over all ids.
  std::vector<Spike> spikes(std::uint32_t interval_index) const;
};

/// A digest of all input is the sum of weight * target_factor * step_factor(step of arrival).
inline std::uint64_t target_factor(Thread thread, std::uint32_t target) {
  return mix(std::uint64_t{thread} << 32 | target);
}
/// A power, so that the factors of a spike's step and of a delay multiply.
std::uint64_t step_factor(Step step);

}  // namespace spikemux::bench
