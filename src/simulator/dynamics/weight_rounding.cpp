// InputGrid's rounding of weights.
#include "simulator/dynamics/input_grid.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/dynamics/weight_rounding.cpp"
#include <hwy/foreach_target.h>

#include "simulator/dynamics/lanes-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

template <class D>
HWY_INLINE auto to_grid(D /*d*/, hn::Vec<D> exact, float quantum) {
  const hn::Rebind<float, D> floats;
  const auto weight = hn::DemoteTo(floats, exact);
  const auto size = hn::Abs(weight);
  // From `whole` on, every float is a multiple of the quantum. Below it, adding it rounds to one.
  const auto whole = hn::Set(floats, quantum * 0x1p23F);
  auto rounded = hn::IfThenElse(hn::Lt(size, whole), (size + whole) - whole, size);
  rounded = hn::IfThenElse(hn::Eq(rounded, hn::Zero(floats)), hn::Set(floats, quantum), rounded);
  rounded = hn::IfThenZeroElse(hn::Eq(size, hn::Zero(floats)), hn::CopySignToAbs(rounded, weight));
  // Past any limit. Besides NaN, this evens out that the scalar DemoteTo saturates and the others do not.
  return hn::IfThenElse(hn::Lt(size, hn::Set(floats, 0x1p127F)), rounded, hn::Inf(floats));
}

template <class T>
HWY_INLINE void round_all(std::span<const T> weights, double factor, float quantum, float* effective) {
  const hn::ScalableTag<double> d;
  const hn::Rebind<float, decltype(d)> floats;
  const auto rounded = [&](std::size_t first, std::size_t used) HWY_ATTR {
    const auto loaded = load_first(hn::Rebind<T, decltype(d)>(), &weights[first], used);
    if constexpr (std::is_same_v<T, float>) {
      return to_grid(d, hn::PromoteTo(d, loaded) * hn::Set(d, factor), quantum);
    } else {
      return to_grid(d, loaded, quantum);
    }
  };
  std::size_t first = 0;
  for (; first + hn::Lanes(d) <= weights.size(); first += hn::Lanes(d))
    hn::StoreU(rounded(first, hn::Lanes(d)), floats, effective + first);
  if (const std::size_t rest = weights.size() - first; rest > 0)
    store_first(rounded(first, rest), floats, effective + first, rest);
}

void round_floats(std::span<const float> weights, double factor, float quantum, float* effective) {
  round_all(weights, factor, quantum, effective);
}

void round_doubles(std::span<const double> weights, float quantum, float* effective) {
  round_all(weights, 1, quantum, effective);
}

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {

HWY_EXPORT(round_floats);
HWY_EXPORT(round_doubles);

float InputGrid::effective(double weight) const {
  const hwy::HWY_NAMESPACE::CappedTag<double, 1> d;
  return GetLane(HWY_NAMESPACE::to_grid(d, Set(d, weight), static_cast<float>(float_quantum_)));
}

void InputGrid::round(std::span<const float> weights, double factor, float* effective) const {
  HWY_DYNAMIC_DISPATCH(round_floats)(weights, factor, static_cast<float>(float_quantum_), effective);
}

void InputGrid::round(std::span<const double> weights, float* effective) const {
  HWY_DYNAMIC_DISPATCH(round_doubles)(weights, static_cast<float>(float_quantum_), effective);
}

}  // namespace spikemux::sim
#endif
