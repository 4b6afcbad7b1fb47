// Vectors of deliveries as cells and amounts. Highway includes it once for each instruction set.
#if defined(SPIKEMUX_CELLS_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef SPIKEMUX_CELLS_INL
#undef SPIKEMUX_CELLS_INL
#else
#define SPIKEMUX_CELLS_INL
#endif

#include "simulator/engine/input/sum_block.hpp"
#include "simulator/engine/rows/records-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {

HWY_INLINE WordVector all(std::uint32_t value) { return hn::Set(words, value); }

/// The part of a cell that the target and the weight's sign give.
class TargetCells {
 public:
  HWY_INLINE explicit TargetCells(const InputGeometry& geometry)
      : in_tile_(all(geometry.tile_size() - 1)), sign_cells_(all(geometry.sign_cells)) {}

  HWY_INLINE WordVector operator()(WordVector position, hn::Vec<Floats> weight) const {
    const WordVector negative = hn::BitCast(words, hn::BroadcastSignBit(hn::BitCast(ints, weight)));
    return hn::And(position, in_tile_) + hn::And(negative, sign_cells_);
  }

 private:
  WordVector in_tile_;
  WordVector sign_cells_;
};

/// See Amount.
HWY_INLINE WordVector amounts_of(hn::Vec<Floats> weight, float per_unit) {
  if (per_unit == 0) return hn::BitCast(words, weight);
  return hn::BitCast(words, hn::ConvertTo(ints, hn::Abs(weight) * hn::Set(floats, per_unit)));
}

inline float per_unit_of(const InputGrid& grid) {
  return grid.unit() > 0 ? static_cast<float>(1 / grid.unit()) : 0;
}

/// See SumBlock::add_all. Checked in vectors, it costs a tenth of a check beside each addition.
template <class Item>
HWY_INLINE bool are_coarse(const InputGrid& grid, const Item* items, std::size_t size) {
  if (grid.planes() == 1) return true;
  // An item begins with its amount. Doubling drops the sign, and taking 1 away puts 0 last.
  constexpr std::size_t item_bytes = sizeof(Item), stride = item_bytes / sizeof(Amount);
  const auto* first = reinterpret_cast<const Amount*>(items);
  const WordVector others = hn::Zero(words) - hn::And(hn::Iota(words, 0), all(stride - 1));
  const auto ranks = [&](std::size_t at) SPIKEMUX_INLINE_LAMBDA {
    return hn::ShiftLeft<1>(hn::LoadU(words, first + at)) - all(1);
  };
  WordVector least = all(~0U);
  std::size_t at = 0;
  for (; at + hn::Lanes(words) <= size * stride; at += std::max(stride, hn::Lanes(words)))
    least = hn::Min(least, ranks(at));
  least = hn::IfThenElse(hn::FirstN(words, size * stride - at), hn::Min(least, ranks(at)), least);
  const Amount bound = 2 * std::max(1U, std::bit_cast<Amount>(SumBlock::smallest_coarse(grid))) - 1;
  return hn::AllFalse(words, hn::Lt(hn::Or(least, others), all(bound)));
}

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
