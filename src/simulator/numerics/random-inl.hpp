// random.hpp for vectors. Every lane has its own neuron and counter. Include it after hwy/foreach_target.h.
#if defined(SPIKEMUX_NUMERICS_RANDOM_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef SPIKEMUX_NUMERICS_RANDOM_INL
#undef SPIKEMUX_NUMERICS_RANDOM_INL
#else
#define SPIKEMUX_NUMERICS_RANDOM_INL
#endif

#include <hwy/highway.h>

#include <array>
#include <span>
#include <utility>

#include "simulator/numerics/random.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

/// For lanes of uint64_t: the product of their lower halves.
template <class D>
HWY_INLINE hn::Vec<D> wide_product(D /*d*/, hn::Vec<D> a, hn::Vec<D> b) {
#if HWY_TARGET == HWY_SCALAR
  return hn::Set(D(), (hn::GetLane(a) & 0xffffffff) * (hn::GetLane(b) & 0xffffffff));
#else
  const hn::Repartition<std::uint32_t, D> d32;
  return hn::MulEven(hn::BitCast(d32, a), hn::BitCast(d32, b));
#endif
}

namespace random_detail {

/// Each word lives in the lower half of a 64-bit lane, where the multiplier wants it; the upper half is junk.
template <class D, class V = hn::Vec<D>>
HWY_INLINE void philox_round(D d, std::uint64_t key, std::uint64_t round, V& w0, V& w1, V& w2, V& w3) {
  const V first = wide_product(d, w0, hn::Set(d, philox_multipliers[0]));
  const V second = wide_product(d, w2, hn::Set(d, philox_multipliers[1]));
  w0 = hn::Xor3(hn::ShiftRight<32>(second), w1, hn::Set(d, key + round * philox_key_steps[0]));
  w2 = hn::Xor3(hn::ShiftRight<32>(first), w3, hn::Set(d, (key >> 32) + round * philox_key_steps[1]));
  w1 = second;
  w3 = first;
}

/// The lower halves of two vectors' 64-bit lanes, side by side.
template <class D>
HWY_INLINE hn::Vec<D> join(D d, hn::Vec<D> lower, hn::Vec<D> upper) {
  return hn::OrAnd(hn::ShiftLeft<32>(upper), lower, hn::Set(d, 0xffffffff));
}

#if HWY_TARGET == HWY_AVX2
using Words = hn::Vec256<std::uint32_t>;

/// Swaps the middle two of every four lanes.
HWY_INLINE Words swap_middle(Words words) { return {_mm256_shuffle_epi32(words.raw, 0xd8)}; }

/// swap_middle() of the products' upper halves. In that order, one instruction gathers them.
HWY_INLINE Words swapped_upper_halves(Words words, Words factor) {
  const auto even = _mm256_castsi256_ps(hn::MulEven(words, factor).raw);
  const auto odd = _mm256_castsi256_ps(hn::MulEven(hn::Shuffle2301(words), factor).raw);
  return {_mm256_castps_si256(_mm256_shuffle_ps(even, odd, 0xdd))};
}

/// All rounds with words in all lanes, which takes a fifth fewer instructions and half the registers. The
/// lanes of words 0 and 2 are always swapped against those of words 1 and 3. Only words 0 and 1 are given.
template <std::size_t size>
HWY_INLINE void philox_in_words(const RandomKey& key, std::array<std::array<Words, 4>, size>& blocks) {
  const auto all = [](std::uint64_t word)
                       HWY_ATTR { return hn::Set(hn::DFromV<Words>(), static_cast<std::uint32_t>(word)); };
  for (auto& block : blocks)
    block = {swap_middle(block[0]), block[1] - all(key.first_neuron), all(key.index), all(key.tag())};
#pragma GCC unroll 16
  for (int round = 0; round < philox_rounds; ++round) {
#pragma GCC unroll 4
    for (auto& [w0, w1, w2, w3] : blocks) {
      const Words first = w0, second = w2;
      w0 = swapped_upper_halves(second, all(philox_multipliers[1])) ^
           (w1 ^ all(key.philox_key() + round * philox_key_steps[0]));
      w2 = swapped_upper_halves(first, all(philox_multipliers[0])) ^
           (w3 ^ all((key.philox_key() >> 32) + round * philox_key_steps[1]));
      w1 = second * all(philox_multipliers[1]);
      w3 = first * all(philox_multipliers[0]);
    }
  }
  static_assert(philox_rounds % 2 == 1);
  for (auto& block : blocks) block = {block[0], swap_middle(block[1]), block[2], swap_middle(block[3])};
}
#endif

}  // namespace random_detail

/// For lanes of uint64_t: half_of(random_block(key, neuron, counter), 0 and 1).
template <class D, class V = hn::Vec<D>>
HWY_INLINE void random_halves(D d, const RandomKey& key, V neurons, V counters, V& first, V& second) {
  neurons = hn::Sub(neurons, hn::Set(d, key.first_neuron));
  V w2 = hn::Set(d, key.index), w3 = hn::Set(d, key.tag());
#pragma GCC unroll 16
  for (int round = 0; round < philox_rounds; ++round) {
    random_detail::philox_round(d, key.philox_key(), round, counters, neurons, w2, w3);
  }
  first = random_detail::join(d, counters, neurons);
  second = random_detail::join(d, w2, w3);
}

/// For lanes of uint32_t, one or an even number: the four words of random_block(key, neuron, counter).
template <class D, class V = hn::Vec<D>>
HWY_INLINE void random_words(D d, const RandomKey& key, V neurons, V counters, V& w0, V& w1, V& w2, V& w3) {
  if constexpr (hn::MaxLanes(D()) == 1) {
    const RandomBlock block = random_block(key, hn::GetLane(neurons), hn::GetLane(counters));
    w0 = hn::Set(d, block[0]);
    w1 = hn::Set(d, block[1]);
    w2 = hn::Set(d, block[2]);
    w3 = hn::Set(d, block[3]);
#if HWY_TARGET == HWY_AVX2
  } else if constexpr (hn::MaxLanes(D()) == 8) {
    std::array<std::array<V, 4>, 1> blocks = {{{counters, neurons}}};
    random_detail::philox_in_words(key, blocks);
    w0 = blocks[0][0];
    w1 = blocks[0][1];
    w2 = blocks[0][2];
    w3 = blocks[0][3];
#endif
  } else {
    using random_detail::join;
    const hn::Repartition<std::uint64_t, D> d64;
    auto even0 = hn::BitCast(d64, counters),
         even1 = hn::BitCast(d64, hn::Sub(neurons, hn::Set(d, key.first_neuron)));
    auto odd0 = hn::ShiftRight<32>(even0), odd1 = hn::ShiftRight<32>(even1);
    auto even2 = hn::Set(d64, key.index), even3 = hn::Set(d64, key.tag());
    auto odd2 = even2, odd3 = even3;
#pragma GCC unroll 16
    for (int round = 0; round < philox_rounds; ++round) {
      random_detail::philox_round(d64, key.philox_key(), round, even0, even1, even2, even3);
      random_detail::philox_round(d64, key.philox_key(), round, odd0, odd1, odd2, odd3);
    }
    w0 = hn::BitCast(d, join(d64, even0, odd0));
    w1 = hn::BitCast(d, join(d64, even1, odd1));
    w2 = hn::BitCast(d, join(d64, even2, odd2));
    w3 = hn::BitCast(d, join(d64, even3, odd3));
  }
}

/// The same for whole vectors of neurons and one counter.
template <class D>
HWY_INLINE void random_words(D d, const RandomKey& key, std::span<const std::uint32_t> neurons,
                             std::uint32_t counter, std::array<hn::Vec<D>, 4>* HWY_RESTRICT words) {
  constexpr std::size_t lanes = hn::MaxLanes(D());
  std::size_t i = 0;
#if HWY_TARGET == HWY_AVX2  // One vector's rounds wait for each other, so four go side by side.
  for (std::array<std::array<hn::Vec<D>, 4>, 4> blocks; i + blocks.size() * lanes <= neurons.size();) {
    for (auto& block : blocks)
      block = {hn::Set(d, counter), hn::LoadU(d, &neurons[std::exchange(i, i + lanes)])};
    random_detail::philox_in_words(key, blocks);
    for (const auto& block : blocks) *words++ = {block[0], block[1], block[2], block[3]};
  }
#endif
  for (; i < neurons.size(); i += lanes, ++words) {
    auto& [w0, w1, w2, w3] = *words;
    random_words(d, key, hn::LoadU(d, &neurons[i]), hn::Set(d, counter), w0, w1, w2, w3);
  }
}

/// sim::unit_interval() for lanes of double, from lanes of uint64_t.
template <class D>
HWY_INLINE hn::Vec<D> unit_interval(D d, hn::Vec<hn::RebindToUnsigned<D>> bits) {
  const auto one_to_two = hn::Or(hn::BitCast(d, hn::ShiftRight<12>(bits)), hn::Set(d, 1));
  return hn::Sub(one_to_two, hn::Set(d, 1 - 0x1p-53));
}

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
