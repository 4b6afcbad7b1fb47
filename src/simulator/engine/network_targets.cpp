// Network::find_targets, with vector instructions.
#include "simulator/engine/network.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/engine/network_targets.cpp"
#include <hwy/foreach_target.h>  // before highway.h
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

/// InputGeometry::index plus `first`, and InputGeometry::delay.
void split_addresses(const InputGeometry& geometry, std::span<const std::uint32_t> addresses,
                     std::uint32_t first, std::uint32_t* positions, Step* delays) {
  const hn::CappedTag<std::uint32_t, DeliveryBatch::slack> d;
  const auto index_mask = hn::Set(d, (1U << geometry.index_bits) - 1);
  const auto below_owner = hn::Set(d, (1U << geometry.owner_shift) - 1);
  const auto min_delay = hn::Set(d, geometry.min_delay);
  const auto index_bits = static_cast<int>(geometry.index_bits);
  for (std::size_t i = 0; i < addresses.size(); i += hn::Lanes(d)) {
    const auto address = hn::LoadU(d, addresses.data() + i);
    hn::StoreU(hn::Add(hn::And(address, index_mask), hn::Set(d, first)), d, positions + i);
    hn::StoreU(hn::Add(hn::ShiftRightSame(hn::And(address, below_owner), index_bits), min_delay), d,
               delays + i);
  }
}

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {

HWY_EXPORT(split_addresses);

void Network::find_targets(Worker reader, const DeliveryBatch& batch, std::vector<std::uint32_t>& positions,
                           std::vector<Step>& delays) const {
  const std::span addresses(batch.addresses.data(), batch.size);
  positions.resize(std::max(positions.size(), batch.size + DeliveryBatch::slack));
  delays.resize(positions.size());
  const InputGeometry geometry = *geometry_;  // a copy that the stores below cannot alias
  const std::uint32_t first = hands_over_ ? 0 : share_.first_position(reader);
  HWY_DYNAMIC_DISPATCH(split_addresses)(geometry, addresses, first, positions.data(), delays.data());
  if (!hands_over_) return;
#pragma GCC unroll 4
  for (std::size_t i = 0; i < addresses.size(); ++i)
    positions[i] += share_.first_position(geometry.owner(addresses[i]));
}

}  // namespace spikemux::sim
#endif
