// InputGrid::effective() for vectors. Highway includes it once for each instruction set.
#if defined(SPIKEMUX_WEIGHT_ROUNDING_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef SPIKEMUX_WEIGHT_ROUNDING_INL
#undef SPIKEMUX_WEIGHT_ROUNDING_INL
#else
#define SPIKEMUX_WEIGHT_ROUNDING_INL
#endif

#include "simulator/dynamics/vectors/lanes-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {

template <class D>
HWY_INLINE auto to_grid(D floats, hn::Vec<D> weight, float quantum) {
  const auto size = hn::Abs(weight);
  // From `whole` on, every float is a multiple of the quantum. Below it, adding it rounds to one.
  const auto whole = hn::Set(floats, quantum * 0x1p23F);
  auto rounded = hn::IfThenElse(hn::Lt(size, whole), (size + whole) - whole, size);
  rounded = hn::IfThenElse(hn::Eq(rounded, hn::Zero(floats)), hn::Set(floats, quantum), rounded);
  rounded = hn::IfThenZeroElse(hn::Eq(size, hn::Zero(floats)), hn::CopySignToAbs(rounded, weight));
  // Past any limit. Besides NaN, this evens out that the scalar DemoteTo saturates and the others do not.
  return hn::IfThenElse(hn::Lt(size, hn::Set(floats, 0x1p127F)), rounded, hn::Inf(floats));
}

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
