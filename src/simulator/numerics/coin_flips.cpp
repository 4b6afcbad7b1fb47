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

void halve(const Halving& halving, const RandomKey& shared_key, std::span<const std::uint32_t> sites,
           std::span<std::uint64_t> items) {
  const RandomKey key = shared_key;
  const hn::CappedTag<std::uint64_t, 8> d;
  const auto all = [d](std::uint64_t value) HWY_ATTR { return hn::Set(d, value); };
  for (std::size_t at = 0; at < sites.size(); at += hn::Lanes(d)) {
    const std::size_t used = std::min(hn::Lanes(d), sites.size() - at);
    std::array<std::uint64_t, hn::MaxLanes(d)> lanes{};
    std::copy_n(&sites[at], used, lanes.begin());
    const auto offset = hn::LoadU(d, lanes.data()) - all(halving.first);
    auto left = all(halving.items);
    for (std::uint64_t half = std::uint64_t{1} << halving.levels >> 1; half > 0; half /= 2) {
      const auto upper_first = hn::Or(hn::AndNot(all(half - 1), offset), all(half)) + all(halving.first);
      hn::Vec<decltype(d)> first, second;
      random_halves(d, key, upper_first, hn::Zero(d), first, second);
      const auto part = hn::And(second, (all(1) << hn::And(left, all(63))) - all(1));
      const auto heads = hn::PopulationCount(part) +
                         hn::PopulationCount(hn::IfThenElseZero(hn::TestBit(left, all(64)), first));
      left = hn::IfThenElse(hn::TestBit(offset, all(half)), left - heads, heads);
    }
    hn::StoreU(left, d, lanes.data());
    std::copy_n(lanes.begin(), used, &items[at]);
  }
}

}  // namespace
}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {

HWY_EXPORT(count_heads);
HWY_EXPORT(halve);

std::uint64_t count_heads(std::uint64_t flips, const RandomKey& key, std::uint32_t site) {
  return HWY_DYNAMIC_DISPATCH(count_heads)(flips, key, site);
}

void halve(const Halving& halving, const RandomKey& key, std::span<const std::uint32_t> sites,
           std::span<std::uint64_t> items) {
  HWY_DYNAMIC_DISPATCH(halve)(halving, key, sites, items);
}

}  // namespace spikemux::sim
#endif
