#include "simulator/engine/rows/connection_digest.hpp"

#include <array>
#include <numeric>

#include "simulator/numerics/columns.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/engine/rows/connection_digest.cpp"
#include <hwy/foreach_target.h>

#include "simulator/numerics/random-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {
namespace {

/// Sums the two halves, xored, of the 128-bit products (source : target ^ mix(1)) * (delay : weight ^
/// mix(2)). A full mix() of each connection would show in the time to build.
Digest sum_products(const ConnectionBatch& batch, const SourceId* targets) {
  const hn::CappedTag<std::uint64_t, max_lanes> d64;
  const hn::Rebind<std::uint32_t, decltype(d64)> d32;
  const hn::Rebind<float, decltype(d64)> floats;
  const auto widen = [&](auto words, std::uint64_t key)
                         HWY_ATTR { return hn::Xor(hn::PromoteTo(d64, words), hn::Set(d64, key)); };
  const auto low_half = hn::Set(d64, UINT32_MAX);
  auto sum = hn::Zero(d64);
  for (std::size_t i = 0, size = batch.sources.size(); i < size; i += hn::Lanes(d64)) {
    const auto a0 = widen(hn::LoadU(d32, targets + i), mix(1));
    const auto a1 = widen(hn::LoadU(d32, batch.sources.data() + i), mix(1) >> 32);
    const auto b0 = widen(hn::BitCast(d32, hn::LoadU(floats, batch.weights.data() + i)), mix(2));
    const auto b1 = widen(hn::LoadU(d32, batch.delays.data() + i), mix(2) >> 32);
    const auto lowest = wide_product(d64, a0, b0);
    const auto first = hn::Add(wide_product(d64, a1, b0), hn::ShiftRight<32>(lowest));
    const auto second = hn::Add(wide_product(d64, a0, b1), hn::And(first, low_half));
    const auto lower = hn::OrAnd(hn::ShiftLeft<32>(second), lowest, low_half);
    const auto upper =
        hn::Add(wide_product(d64, a1, b1), hn::Add(hn::ShiftRight<32>(first), hn::ShiftRight<32>(second)));
    sum = hn::Add(sum, hn::IfThenElseZero(hn::FirstN(d64, size - i), hn::Xor(lower, upper)));
  }
  // GCC's SumOfLanes adds signed numbers, which must not wrap.
  std::array<Digest, max_lanes> lanes{};
  hn::StoreU(sum, d64, lanes.data());
  return std::reduce(lanes.begin(), lanes.end());
}

}  // namespace
}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {

HWY_EXPORT(sum_products);

Digest digest_of(const ConnectionBatch& batch, std::span<const SourceId> targets) {
  Column<SourceId> neurons;
  for (std::size_t i = 0; i < batch.targets.size(); ++i) neurons[i] = targets[batch.targets[i]];
  return HWY_DYNAMIC_DISPATCH(sum_products)(batch, neurons.data()) *
         (mix(digest_key(batch.type, batch.port)) | 1);
}

}  // namespace spikemux::sim
#endif
