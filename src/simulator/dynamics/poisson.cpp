#include "simulator/dynamics/poisson.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "simulator/numerics/columns.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/dynamics/poisson.cpp"
#include <hwy/foreach_target.h>

#include "simulator/dynamics/lanes-inl.hpp"
#include "simulator/numerics/random-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {
namespace {

using Words = hn::CappedTag<std::uint32_t, max_lanes>;
using Block = std::array<hn::Vec<Words>, block_steps>;

void draw_singly(const PoissonCounts& poisson, SourceId neuron, std::uint32_t block, std::uint32_t* counts,
                 std::size_t stride) {
  const auto drawn = poisson.draw(neuron, block);
  for (Step row = 0; row < block_steps; ++row) counts[row * stride] = drawn[row];
}

/// Right for the words that the common tails settle.
HWY_INLINE Block count_common_tails(const PoissonCounts& poisson, const Block& words) {
  const Words d;
  auto count = hn::Set(d, poisson.least());
  Block counts = {count, count, count, count};
  for (const std::uint64_t tail : poisson.tails().first(poisson.common_tails())) {
    const auto bound = hn::Set(d, static_cast<std::uint32_t>(tail >> 32));
    count = count + hn::Set(d, 1);
    for (Step row = 0; row < block_steps; ++row) {
      counts[row] = hn::IfThenElse(hn::Lt(words[row], bound), count, counts[row]);
    }
  }
  return counts;
}

/// The same by binary search, for large means.
HWY_INLINE Block search_common_tails(const PoissonCounts& poisson, const Block& words) {
  const Words d;
  const hn::RebindToSigned<Words> offsets;
  const auto* upper_halves = reinterpret_cast<const std::uint32_t*>(poisson.tails().data()) + 1;
  Block above = {hn::Zero(d), hn::Zero(d), hn::Zero(d), hn::Zero(d)};
  for (std::size_t size = poisson.common_tails() + 1; size > 1; size -= size / 2) {
    for (Step row = 0; row < block_steps; ++row) {
      const auto next = above[row] + hn::Set(d, size / 2);
      const auto bound =
          hn::GatherOffset(d, upper_halves, hn::BitCast(offsets, hn::ShiftLeft<3>(next - hn::Set(d, 1))));
      above[row] = hn::IfThenElse(hn::Lt(words[row], bound), next, above[row]);
    }
  }
  for (auto& count : above) count = count + hn::Set(d, poisson.least());
  return above;
}

}  // namespace

void draw_counts(const PoissonCounts& poisson, std::span<const SourceId> neurons, std::uint32_t block,
                 std::uint32_t* HWY_RESTRICT counts, std::size_t stride) {
  const Words d;
  const std::size_t lanes = hn::Lanes(d);
  const bool few_tails = poisson.common_tails() <= 6 * lanes;
  const RandomKey key = poisson.key();
  const auto settled =
      hn::Set(d, static_cast<std::uint32_t>(poisson.tails()[poisson.common_tails()] >> 32) + 1);
  for (std::size_t i = 0; i < neurons.size(); i += lanes) {
    Block words;
    random_words(d, key, hn::LoadU(d, &neurons[i]), hn::Set(d, block), words[0], words[1], words[2],
                 words[3]);
    const Block common = few_tails ? count_common_tails(poisson, words) : search_common_tails(poisson, words);
    for (Step row = 0; row < block_steps; ++row) hn::StoreU(common[row], d, counts + row * stride + i);

    const auto rare = hn::Lt(hn::Min(hn::Min(words[0], words[1]), hn::Min(words[2], words[3])), settled);
    for (auto bits = bits_of(d, rare, std::min(lanes, neurons.size() - i)); HWY_UNLIKELY(bits != 0);
         bits &= bits - 1) {
      const std::size_t at = i + std::countr_zero(bits);
      draw_singly(poisson, neurons[at], block, counts + at, stride);
    }
  }
}

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {
namespace {

HWY_EXPORT(draw_counts);

struct Frequencies {
  std::uint32_t first = 0;     ///< The count of the first.
  std::vector<double> values;  ///< Relative to the most frequent count's.
};

/// Outwards from the mode, by the ratio of neighbouring probabilities: no exp that could underflow.
Frequencies poisson_frequencies(double mean) {
  constexpr double negligible = 0x1p-80;
  const auto mode = static_cast<std::uint32_t>(mean);
  Frequencies result{mode, {1}};
  std::vector<double>& values = result.values;
  for (; result.first > 0 && values.back() > negligible; --result.first) {
    values.push_back(values.back() * result.first / mean);
  }
  std::reverse(values.begin(), values.end());
  for (std::uint32_t count = mode + 1; values.back() > negligible; ++count) {
    values.push_back(values.back() * mean / count);
  }
  return result;
}

}  // namespace

PoissonCounts::PoissonCounts(const RandomKey& key, double mean) : key_(key) {
  Frequencies frequencies = poisson_frequencies(mean);
  std::vector<double>& at_least = frequencies.values;
  std::partial_sum(at_least.rbegin(), at_least.rend(), at_least.rbegin());
  least_ = frequencies.first;
  for (std::size_t i = 1; i < at_least.size(); ++i) {
    const double tail = at_least[i] / at_least[0];
    const auto upper_half = static_cast<std::uint64_t>(std::round(tail * 0x1p32));
    if (upper_half >> 32 != 0) {
      ++least_;
    } else if (tail >= 0x1p-12) {
      tails_.push_back(upper_half << 32);
      ++common_tails_;
    } else if (tail >= 0x1p-64) {
      tails_.push_back(static_cast<std::uint64_t>(tail * 0x1p64));
    }
  }
  tails_.push_back(0);
}

/// A binary search without branches, since random numbers defeat their prediction.
std::uint32_t PoissonCounts::tails_above(std::uint64_t number) const {
  std::size_t first = 0;
  for (std::size_t size = tails_.size(); size > 1; size -= size / 2) {
    first += static_cast<std::size_t>(tails_[first + size / 2 - 1] > number) * (size / 2);
  }
  return static_cast<std::uint32_t>(first);
}

std::array<std::uint32_t, block_steps> PoissonCounts::draw(SourceId neuron, std::uint32_t block) const {
  std::array<std::uint32_t, block_steps> counts = random_block(key_, neuron, block);
  for (Step row = 0; row < block_steps; ++row) {
    const std::uint64_t upper = std::uint64_t{counts[row]} << 32;
    std::uint32_t above = tails_above(upper);
    if (above > 0 && tails_[above - 1] >> 32 == counts[row]) {  // only a tie needs the lower half
      above = tails_above(upper | random_block(key_.with_attempt(1), neuron, block)[row]);
    }
    counts[row] = least_ + above;
  }
  return counts;
}

void PoissonCounts::draw(std::span<const SourceId> neurons, std::uint32_t block, std::uint32_t* counts,
                         std::size_t stride) const {
  HWY_DYNAMIC_DISPATCH(draw_counts)(*this, neurons, block, counts, stride);
}

}  // namespace spikemux::sim
#endif
