#include <algorithm>
#include <bit>

#include "simulator/numerics/counts.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/numerics/coin_flips.cpp"
#include <hwy/foreach_target.h>

#include "simulator/numerics/random-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {
namespace {

std::uint64_t count_heads(std::uint64_t flips, const RandomKey& shared_key, std::uint32_t site) {
  const RandomKey key = shared_key;
  const hn::ScalableTag<std::uint64_t> d;
  const std::uint64_t whole_blocks = flips / 128;
  std::uint64_t heads = 0;
  if (whole_blocks > 0) {
    auto sums = hn::Zero(d);
    for (std::uint64_t block = 0; block < whole_blocks; block += hn::Lanes(d)) {
      hn::Vec<decltype(d)> first, second;
      random_halves(d, key, hn::Set(d, site), hn::Add(hn::Iota(d, 0), hn::Set(d, block)), first, second);
      const auto ones = hn::Add(hn::PopulationCount(first), hn::PopulationCount(second));
      sums = hn::Add(
          sums, hn::IfThenElseZero(hn::FirstN(d, std::min<std::uint64_t>(whole_blocks - block, hn::Lanes(d))),
                                   ones));
    }
    heads = hn::GetLane(hn::SumOfLanes(d, sums));
  }
  const RandomBlock last = random_block(key, site, static_cast<std::uint32_t>(whole_blocks));
  const std::uint64_t part = half_of(last, 1) & ((std::uint64_t{1} << flips % 64) - 1);
  return heads + std::popcount(part) + (flips % 128 >= 64 ? std::popcount(half_of(last, 0)) : 0);
}

}  // namespace
}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {

HWY_EXPORT(count_heads);

std::uint64_t count_heads(std::uint64_t flips, const RandomKey& key, std::uint32_t site) {
  return HWY_DYNAMIC_DISPATCH(count_heads)(flips, key, site);
}

}  // namespace spikemux::sim
#endif
