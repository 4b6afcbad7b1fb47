// How SpikeHistory lays out a neuron's spikes for StdpKernel.
#pragma once

#include <algorithm>
#include <array>
#include <limits>
#include <mutex>
#include <optional>
#include <vector>

#include "simulator/dynamics/learning/slow_traces.hpp"
#include "simulator/dynamics/learning/synapses.hpp"
#include "spikemux/large_array.hpp"

namespace spikemux::sim {

/// Before any step that a synapse asks about, which may be negative.
inline constexpr std::int32_t no_spike = std::numeric_limits<std::int32_t>::min();

/// All that three synapses in four need of their target.
struct alignas(16) NewestSpikes {
  double trace = 0;  ///< Just after `step`.
  std::int32_t step = no_spike;
  std::int32_t step_before = no_spike;
};

/// Those before the newest, latest first.
struct alignas(32) EarlierSpikes {
  static constexpr std::size_t size = 8;

  std::array<std::int32_t, size> steps;
};

static_assert(SlowTraces::newest == 1 + EarlierSpikes::size);

/// All that are not forgotten, of which those above are the last.
struct PastSpikes {
  std::vector<std::int32_t> steps;
  std::vector<double> traces;  ///< Only of the last few: those within reach of the newest, and one more.
};

inline constexpr std::size_t near_spikes = 16;

/// std::upper_bound for a step that is mostly near the end. It reads no line that lies much further back, and
/// takes few unpredictable branches.
inline const std::int32_t* first_after(const std::int32_t* first, const std::int32_t* end,
                                       std::int64_t step) {
  std::ptrdiff_t back = near_spikes;
  while (back < end - first && end[-back] > step) back *= 2;
  first = end - std::min(back, end - first);
  if (first == end) return end;
  for (std::size_t size = end - first; size > 1; size -= size / 2)
    first += first[size / 2] <= step ? size / 2 : 0;
  return first + (*first <= step ? 1 : 0);
}

class SpikeHistory::Impl {
 public:
  /// StdpKernel finds a double of `newest` by 31 bits.
  static constexpr std::size_t most_neurons = (std::size_t{1} << 31) * sizeof(double) / sizeof(NewestSpikes);

  LargeArray<NewestSpikes> newest;
  LargeArray<EarlierSpikes> earlier;
  LargeArray<double> traces_before;  ///< Just after each `step_before`.
  std::vector<PastSpikes> past;
  std::optional<SlowTraces> slow;         ///< If the model has_slow_traces(): one for each of the past steps.
  std::vector<double> exponents;          ///< The trace_exponent() by which a synapse reads each trace.
  std::optional<double> common_exponent;  ///< If all targets of learning synapses have the same.
  bool is_branch = false;
  std::vector<double> origin_exponents;  ///< In a branch: each adding_exponent() before it began.
  std::vector<double> adding_exponents;  ///< Empty if they are `exponents`.

  std::int64_t reach = 0;  ///< How far before a neuron's newest spike a synapse may ask for its trace.

  double adding_exponent(std::uint32_t index) const {
    return adding_exponents.empty() ? exponents[index] : adding_exponents[index];
  }
  void append(std::uint32_t index, std::int32_t step, double trace);
  /// Must follow every change of `past`.
  void copy_newest(std::uint32_t index);
  /// By age: the decay with the common exponent, up to the first that is 0. Empty if there is no such
  /// exponent, or if they would be too many. Any thread may ask.
  std::span<const double> decays() const;

 private:
  // A replay makes many histories, and needs none of these.
  mutable std::once_flag has_decays_;
  mutable LargeArray<double> decays_;
};

}  // namespace spikemux::sim
