#include "simulator/engine/synapse_store.hpp"

#include <cstring>

#include "spikemux/prefetch.hpp"

namespace spikemux::sim {
namespace {

/// Nearly every write misses the cache, so ask for its line this many writes ahead.
constexpr std::size_t write_ahead = 32;

template <class Address, class Write>
void scatter(std::span<const Slot> slots, Address&& address_of, Write&& write) {
  for (std::size_t i = 0; i < slots.size(); ++i) {
    if (i + write_ahead < slots.size()) prefetch_to_write(address_of(slots[i + write_ahead]));
    write(address_of(slots[i]), i);
  }
}

}  // namespace

void SynapseStore::put(std::span<const Slot> slots, std::span<const std::uint32_t> addresses,
                       std::span<const float> weights, SynapseType model_type) {
  const auto record_of = [records = records_.data(), size = record_bytes_](Slot slot) {
    return records + slot * size;
  };
  // Two overlapping halves cover an address of 2, 3 or 4 bytes without a branch.
  const auto write_address = [addresses, skip = record_bytes_ - address_at_ - 2](std::byte* at,
                                                                                 std::size_t i) {
    const std::uint32_t low = addresses[i];
    const std::uint32_t high = low >> (8 * skip);
    std::memcpy(at, &low, 2);
    std::memcpy(at + skip, &high, 2);
  };
  if (learns(type_)) {
    scatter(slots, record_of, write_address);
    scatter(
        slots, [all = learned_.data()](Slot slot) { return all + slot; },
        [weights](double* weight, std::size_t i) { *weight = weights[i]; });
  } else {
    scatter(slots, record_of, [weights, write_address](std::byte* record, std::size_t i) {
      std::memcpy(record, &weights[i], sizeof(float));
      write_address(record + sizeof(float), i);
    });
  }
  static_assert(max_synapse_types <= UINT16_MAX);
  if (model_types_.size() == 0) return;
  for (const Slot slot : slots) model_types_[slot] = static_cast<std::uint16_t>(model_type);
}

void SynapseStore::put_doubles(std::span<const Slot> slots, std::span<const double> doubles) {
  for (std::size_t i = 0; i < doubles.size() && doubles_.size() > 0; ++i) {
    doubles_[slots[i]] = doubles[i];
    if (learns(type_) && doubles[i] != 0) learned_[slots[i]] = doubles[i];
  }
}

}  // namespace spikemux::sim
