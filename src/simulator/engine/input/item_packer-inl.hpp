// Vectors of deliveries as a queue's items. Highway includes it once for each instruction set.
#if defined(SPIKEMUX_ITEM_PACKER_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef SPIKEMUX_ITEM_PACKER_INL
#undef SPIKEMUX_ITEM_PACKER_INL
#else
#define SPIKEMUX_ITEM_PACKER_INL
#endif

#include "simulator/engine/input/cells-inl.hpp"
#include "simulator/engine/input/pending_input.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {

/// Copies deliveries without their unused bytes, and writes up to 16 bytes more.
class ItemPacker {
 public:
  using Items = hn::CappedTag<std::uint64_t, most_lanes / 2>;

  template <std::size_t count>
  HWY_INLINE void copy(const QueuedDelivery* items, std::byte* out) const {
    for (std::size_t i = 0; i < count; i += hn::Lanes(Items()))
      store(hn::LoadU(Items(), &items[i].bits), out + i * QueuedDelivery::bytes);
  }

  HWY_INLINE void store(hn::Vec<Items> items, std::byte* out) const {
#if HWY_TARGET == HWY_SCALAR
    std::memcpy(out, &items, sizeof items);
#else
    const auto pairs = hn::TableLookupBytes(hn::BitCast(bytes, items), in_pairs_);
    hn::StoreU(hn::BitCast(bytes, hn::TableLookupLanes(hn::BitCast(words, pairs), of_pairs_)), bytes,
               reinterpret_cast<std::uint8_t*>(out));
#endif
  }

#if HWY_TARGET != HWY_SCALAR
  HWY_INLINE ItemPacker()
      : in_pairs_(hn::LoadDup128(bytes, byte_order)), of_pairs_(hn::SetTableIndices(words, word_order)) {}

 private:
  static constexpr hn::Repartition<std::uint8_t, Words> bytes{};
  // Bytes can be shuffled only within 16, so first each pair is packed, and then the pairs' words.
  alignas(16) static constexpr std::uint8_t byte_order[16] = {0, 1, 2, 3, 4, 5, 8, 9, 10, 11, 12, 13};
  static constexpr std::uint32_t word_order[most_lanes] = {
      0,  1,  2, 4 % hn::MaxLanes(words), 5, 6, 8 % hn::MaxLanes(words), 9 % hn::MaxLanes(words), 10,
      12, 13, 14};
  hn::Vec<decltype(bytes)> in_pairs_;
  decltype(hn::SetTableIndices(words, word_order)) of_pairs_;
#endif
};

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
