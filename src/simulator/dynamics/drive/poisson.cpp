#include "simulator/dynamics/drive/poisson.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "simulator/numerics/columns.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/dynamics/drive/poisson.cpp"
#include <hwy/foreach_target.h>

#include "simulator/dynamics/vectors/lanes-inl.hpp"
#include "simulator/numerics/random-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {
namespace {

using Words = hn::CappedTag<std::uint32_t, max_lanes>;
using V = hn::Vec<Words>;
using RandomWords = std::array<V, block_steps>;
constexpr Words d;
constexpr std::size_t lanes = hn::MaxLanes(d);

/// The random words of so many neurons are made before any is used. Apart, both loops are short enough for
/// the processor to overlap their rounds.
constexpr std::size_t batch_size = 256;
/// Means up to about 0.5 have no more common tails, which are then compared one by one.
constexpr std::size_t few_tails = 4;

HWY_NOINLINE void make_words(const RandomKey key, std::span<const SourceId> neurons, std::uint32_t block,
                             RandomWords* HWY_RESTRICT words) {
  random_words(d, key, neurons, block, words);
}

std::uint32_t upper_half(std::uint64_t tail) { return static_cast<std::uint32_t>(tail >> 32); }

// The next three count the common tails above each word.

/// By comparing with one more, after the `above` that come before it.
HWY_INLINE void compare_tail(V bound, const RandomWords& words, RandomWords& above) {
  for (Step row = 0; row < block_steps; ++row) {
#if HWY_TARGET <= HWY_AVX3
    above[row] = hn::IfThenElse(hn::Lt(words[row], bound), above[row] + hn::Set(d, 1), above[row]);
#else
    above[row] = above[row] - hn::VecFromMask(d, hn::Lt(words[row], bound));
#endif
  }
}

/// By binary search among the first `2 * half - 1`, which are in the lanes of `bounds` from the second on.
template <std::uint32_t half>
HWY_INLINE V search_lanes(V bounds, V word) {
  V above = hn::Zero(d);
#pragma GCC unroll 4
  for (std::uint32_t jump = half; jump > 0; jump /= 2) {
    const V next = above + hn::Set(d, jump);
    above =
        hn::IfThenElse(hn::Lt(word, hn::TableLookupLanes(bounds, hn::IndicesFromVec(d, next))), next, above);
  }
  return above;
}

/// By binary search in memory, for large means.
HWY_INLINE RandomWords search_tails(std::span<const std::uint64_t> tails, const RandomWords& words) {
  const hn::RebindToSigned<Words> offsets;
  const auto* upper_halves = reinterpret_cast<const std::uint32_t*>(tails.data()) + 1;
  RandomWords above = {hn::Zero(d), hn::Zero(d), hn::Zero(d), hn::Zero(d)};
  for (std::size_t size = tails.size() + 1; size > 1; size -= size / 2) {
    for (Step row = 0; row < block_steps; ++row) {
      const auto next = above[row] + hn::Set(d, size / 2);
      const auto bound =
          hn::GatherOffset(d, upper_halves, hn::BitCast(offsets, hn::ShiftLeft<3>(next - hn::Set(d, 1))));
      above[row] = hn::IfThenElse(hn::Lt(words[row], bound), next, above[row]);
    }
  }
  return above;
}

HWY_INLINE void store_counts(const RandomWords& counts, std::uint32_t* to, std::size_t stride) {
  for (Step row = 0; row < block_steps; ++row) hn::StoreU(counts[row], d, to + row * stride);
}

HWY_INLINE void store_counts(const RandomWords& counts, std::uint8_t* to, std::size_t stride) {
  const hn::Rebind<std::uint8_t, Words> bytes;
#if HWY_TARGET == HWY_AVX2  // Narrowing the rows together takes five shuffles in place of twelve.
  const auto packed = _mm256_packus_epi16(_mm256_packus_epi32(counts[0].raw, counts[1].raw),
                                          _mm256_packus_epi32(counts[2].raw, counts[3].raw));
  const hn::Vec256<std::uint8_t> rows = {
      _mm256_permutevar8x32_epi32(packed, _mm256_setr_epi32(0, 4, 1, 5, 2, 6, 3, 7))};
  const hn::Full128<std::uint8_t> two_rows;
  for (const auto pair : {hn::LowerHalf(rows), hn::UpperHalf(two_rows, rows)}) {
    hn::StoreU(hn::LowerHalf(pair), bytes, to);
    hn::StoreU(hn::UpperHalf(bytes, pair), bytes, to + stride);
    to += 2 * stride;
  }
#else
  for (Step row = 0; row < block_steps; ++row)
    hn::StoreU(hn::TruncateTo(bytes, counts[row]), bytes, to + row * stride);
#endif
}

HWY_INLINE V least_word(const RandomWords& words) {
  return hn::Min(hn::Min(words[0], words[1]), hn::Min(words[2], words[3]));
}

/// Stores the counts that the common tails give, and returns each lane's least word.
template <bool has_few_tails, class Count>
HWY_INLINE V count_common_tails(const PoissonCounts& poisson, std::span<const RandomWords> batch,
                                Count* HWY_RESTRICT counts, std::size_t stride) {
  // Narrow vectors hold too few bounds to gain by a search.
  constexpr std::uint32_t half = lanes < 8 ? 0 : lanes / 2;
  const std::span<const std::uint64_t> tails = poisson.tails().first(poisson.common_tails());
  const std::size_t in_lanes = half == 0 ? 0 : std::min<std::size_t>(tails.size(), 2 * half - 1);
  const V bounds = hn::LoadU(d, poisson.first_bounds().data());
  std::array<V, few_tails> few_bounds;
  for (std::size_t i = 0; i < few_tails; ++i) few_bounds[i] = hn::Set(d, poisson.first_bounds()[i + 1]);
  const V least_count = hn::Set(d, poisson.least());
  V least = hn::Set(d, ~0U);
  for (const RandomWords& words : batch) {
    RandomWords above = {hn::Zero(d), hn::Zero(d), hn::Zero(d), hn::Zero(d)};
    if (has_few_tails) {
      for (const V bound : few_bounds) compare_tail(bound, words, above);
    } else if (HWY_LIKELY(tails.size() <= 6 * lanes)) {
      for (Step row = 0; row < block_steps; ++row) above[row] = search_lanes<half>(bounds, words[row]);
      for (const std::uint64_t tail : tails.subspan(in_lanes))
        compare_tail(hn::Set(d, upper_half(tail)), words, above);
    } else {
      above = search_tails(tails, words);
    }
    for (V& count : above) count += least_count;
    store_counts(above, counts, stride);
    least = hn::Min(least, least_word(words));
    counts += lanes;
  }
  return least;
}

template <class Count>
HWY_INLINE void draw_counts(const PoissonCounts& poisson, std::span<const SourceId> all_neurons,
                            std::uint32_t block, Count* counts, std::size_t stride) {
  for (std::size_t first = 0; first < all_neurons.size(); first += batch_size, counts += batch_size) {
    const auto neurons = all_neurons.subspan(first, std::min(batch_size, all_neurons.size() - first));
    std::array<RandomWords, batch_size / lanes> batch;
    make_words(poisson.key(), neurons, block, batch.data());
    const std::span<const RandomWords> words(batch.data(), (neurons.size() + lanes - 1) / lanes);
    const V least = poisson.common_tails() <= few_tails
                        ? count_common_tails<true>(poisson, words, counts, stride)
                        : count_common_tails<false>(poisson, words, counts, stride);

    const V settled = hn::Set(d, upper_half(poisson.tails()[poisson.common_tails()]) + 1);
    if (hn::AllFalse(d, hn::Lt(least, settled))) continue;
    for (std::size_t i = 0; i < neurons.size(); i += lanes) {
      const auto rare = hn::Lt(least_word(words[i / lanes]), settled);
      for (auto bits = bits_of(d, rare, std::min(lanes, neurons.size() - i)); bits != 0; bits &= bits - 1) {
        const std::size_t at = i + std::countr_zero(bits);
        const auto drawn = poisson.draw_unshifted(neurons[at], block);
        for (Step row = 0; row < block_steps; ++row) counts[row * stride + at] = drawn[row];
      }
    }
  }
}

}  // namespace

void draw_words(const PoissonCounts& poisson, std::span<const SourceId> neurons, std::uint32_t block,
                std::uint32_t* counts, std::size_t stride) {
  draw_counts(poisson, neurons, block, counts, stride);
}

void draw_bytes(const PoissonCounts& poisson, std::span<const SourceId> neurons, std::uint32_t block,
                std::uint8_t* counts, std::size_t stride) {
  draw_counts(poisson, neurons, block, counts, stride);
}

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {
namespace {

HWY_EXPORT(draw_words);
HWY_EXPORT(draw_bytes);

struct Frequencies {
  std::uint32_t first = 0;     ///< The count of the first.
  std::vector<double> values;  ///< Relative to the most frequent count's.
};

/// Outwards from the mode, by the ratio of neighbouring probabilities: no exp that could underflow.
Frequencies poisson_frequencies(double mean) {
  constexpr double negligible = 0x1p-80;
  const auto mode = static_cast<std::uint32_t>(mean);
  Frequencies result{mode, {}};
  std::vector<double>& values = result.values;
  values.reserve(32);  // which is enough up to a mean of 1
  values.push_back(1);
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

PoissonCounts::PoissonCounts(const RandomKey& key, double mean, Step first_step)
    : key_(key), first_block_(first_step / block_steps), first_row_(first_step % block_steps) {
  Frequencies frequencies = poisson_frequencies(mean);
  std::vector<double>& at_least = frequencies.values;
  std::partial_sum(at_least.rbegin(), at_least.rend(), at_least.rbegin());
  least_ = frequencies.first;
  tails_.reserve(at_least.size());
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
  for (std::size_t i = 1; i < first_bounds_.size() && i <= common_tails_; ++i)
    first_bounds_[i] = tails_[i - 1] >> 32;
}

/// A binary search without branches, since random numbers defeat their prediction.
std::uint32_t PoissonCounts::tails_above(std::uint64_t number) const {
  std::size_t first = 0;
  for (std::size_t size = tails_.size(); size > 1; size -= size / 2) {
    first += static_cast<std::size_t>(tails_[first + size / 2 - 1] > number) * (size / 2);
  }
  return static_cast<std::uint32_t>(first);
}

std::array<std::uint32_t, block_steps> PoissonCounts::draw_unshifted(SourceId neuron,
                                                                     std::uint32_t block) const {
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

std::array<std::uint32_t, block_steps> PoissonCounts::draw(SourceId neuron, std::uint32_t block) const {
  auto counts = draw_unshifted(neuron, block - first_block_);
  if (first_row_ == 0) return counts;
  const auto before = draw_unshifted(neuron, block - first_block_ - 1);
  std::shift_right(counts.begin(), counts.end(), first_row_);
  std::copy(before.end() - first_row_, before.end(), counts.begin());
  return counts;
}

template <class Count, class Draw>
void PoissonCounts::draw_shifted(std::span<const SourceId> neurons, std::uint32_t block, Count* counts,
                                 std::size_t stride, Draw unshifted) const {
  if (first_row_ == 0) return unshifted(*this, neurons, block - first_block_, counts, stride);
  constexpr std::size_t width = 16 * max_lanes;
  std::array<Count, 2 * block_steps * width> rows;  // of two blocks
  for (std::size_t first = 0; first < neurons.size(); first += width) {
    const auto some = neurons.subspan(first, std::min(width, neurons.size() - first));
    unshifted(*this, some, block - first_block_ - 1, rows.data(), width);
    unshifted(*this, some, block - first_block_, &rows[block_steps * width], width);
    for (Step row = 0; row < block_steps; ++row)
      std::copy_n(&rows[(block_steps - first_row_ + row) * width], some.size(),
                  counts + row * stride + first);
  }
}

void PoissonCounts::draw(std::span<const SourceId> neurons, std::uint32_t block, std::uint32_t* counts,
                         std::size_t stride) const {
  draw_shifted(neurons, block, counts, stride, HWY_DYNAMIC_DISPATCH(draw_words));
}

void PoissonCounts::draw(std::span<const SourceId> neurons, std::uint32_t block, std::uint8_t* counts,
                         std::size_t stride) const {
  draw_shifted(neurons, block, counts, stride, HWY_DYNAMIC_DISPATCH(draw_bytes));
}

}  // namespace spikemux::sim
#endif
