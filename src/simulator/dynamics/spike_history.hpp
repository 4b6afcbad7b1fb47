// How SpikeHistory lays out a neuron's spikes for StdpRule.
#pragma once

#include <algorithm>
#include <array>
#include <limits>
#include <vector>

#include "simulator/dynamics/synapses.hpp"
#include "spikemux/large_array.hpp"

namespace spikemux::sim {

/// One cache line that answers nearly all of a synapse's questions. Newest first.
struct alignas(64) RecentSpikes {
  static constexpr std::size_t size = 10;
  /// Before any step that a synapse asks about, which may be negative.
  static constexpr std::int32_t none = std::numeric_limits<std::int32_t>::min();

  std::array<double, 2> traces{};  ///< Just after each of the last two.
  double trace_exponent = 0;
  std::array<std::int32_t, size> steps = {none, none, none, none, none, none, none, none, none, none};
};
static_assert(sizeof(RecentSpikes) == 64);

/// A copy of what most synapses need of RecentSpikes, of which a cache holds twice as many.
struct alignas(32) NewestSpikes {
  static constexpr std::size_t size = 4;

  std::array<double, 2> traces;
  std::array<std::int32_t, size> steps;
};
static_assert(sizeof(NewestSpikes) == 32);

/// All that are not forgotten, of which the recent ones are the last.
struct PastSpikes {
  std::vector<std::int32_t> steps;
  std::vector<double> traces;  ///< Only of the last few: those within reach of the newest, and one more.
};

/// std::upper_bound for a step that is mostly near the end, without unpredictable branches.
inline const std::int32_t* first_after(const std::int32_t* first, const std::int32_t* end,
                                       std::int64_t step) {
  constexpr std::ptrdiff_t near = 8;
  if (end - first > near && end[-near - 1] <= step) {
    const auto is_after = [narrow = static_cast<std::int32_t>(step)](std::int32_t spike) {
      return spike > narrow;
    };
    if (step <= max_step) return end - std::count_if(end - near, end, is_after);
  }
  if (first == end) return end;
  for (std::size_t size = end - first; size > 1; size -= size / 2)
    first += first[size / 2] <= step ? size / 2 : 0;
  return first + (*first <= step ? 1 : 0);
}

class SpikeHistory::Impl {
 public:
  /// StdpRule finds a recent spike by its word in `recent`, in 31 bits.
  static constexpr std::size_t most_neurons =
      (std::size_t{1} << 31) * sizeof(std::int32_t) / sizeof(RecentSpikes);

  LargeArray<RecentSpikes> recent;  ///< On huge pages, since every delivery reads another line.
  LargeArray<NewestSpikes> newest;
  std::vector<PastSpikes> past;
  bool is_branch = false;
  std::vector<double> origin_exponents;  ///< In a branch: each adding_exponent() before it began.
  std::vector<double> adding_exponents;  ///< Empty if they are those in `recent`.

  std::int64_t reach = 0;  ///< How far before a neuron's newest spike a synapse may ask for its trace.

  double adding_exponent(std::uint32_t index) const {
    return adding_exponents.empty() ? recent[index].trace_exponent : adding_exponents[index];
  }
  void append(std::uint32_t index, std::int32_t step, double trace);
  /// Must follow every change of `recent`.
  void copy_newest(std::uint32_t index);
};

}  // namespace spikemux::sim
