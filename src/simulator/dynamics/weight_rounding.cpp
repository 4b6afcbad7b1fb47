// InputGrid's rounding of weights.
#include "simulator/dynamics/input_grid.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/dynamics/weight_rounding.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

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

template <class D>
HWY_INLINE hn::Vec<D> load(D d, const double* weights) {
  return hn::LoadU(d, weights);
}

template <class D>
HWY_INLINE hn::Vec<D> load(D d, const float* weights) {
  return hn::PromoteTo(d, hn::LoadU(hn::Rebind<float, D>(), weights));
}

/// Takes whole vectors from `first` on, and returns where they end.
template <class D, class T>
HWY_INLINE std::size_t round_vectors(D d, std::span<const T> weights, std::size_t first, double factor,
                                     float quantum, float* effective) {
  for (; first + hn::Lanes(d) <= weights.size(); first += hn::Lanes(d)) {
    const auto rounded = to_grid(d, load(d, &weights[first]) * hn::Set(d, factor), quantum);
    hn::StoreU(rounded, hn::Rebind<float, D>(), effective + first);
  }
  return first;
}

template <class T>
HWY_INLINE void round_all(std::span<const T> weights, double factor, float quantum, float* effective) {
  const std::size_t done = round_vectors(hn::ScalableTag<double>(), weights, 0, factor, quantum, effective);
  round_vectors(hn::CappedTag<double, 1>(), weights, done, factor, quantum, effective);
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
  return GetLane(HWY_NAMESPACE::to_grid(d, Set(d, weight), static_cast<float>(fine_)));
}

void InputGrid::round(std::span<const float> weights, double factor, float* effective) const {
  HWY_DYNAMIC_DISPATCH(round_floats)(weights, factor, static_cast<float>(fine_), effective);
}

void InputGrid::round(std::span<const double> weights, float* effective) const {
  HWY_DYNAMIC_DISPATCH(round_doubles)(weights, static_cast<float>(fine_), effective);
}

}  // namespace spikemux::sim
#endif
