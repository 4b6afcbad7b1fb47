// InputGrid's rounding of weights.
#include "simulator/dynamics/input/input_grid.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/dynamics/input/weight_rounding.cpp"
#include <hwy/foreach_target.h>

#include "simulator/dynamics/input/weight_rounding-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

/// Sets `size` floats, a vector of `d` at a time, to value(first, used).
template <class D, class Value>
HWY_INLINE void fill(D d, float* out, std::size_t size, Value value) {
  std::size_t first = 0;
  for (; first + hn::Lanes(d) <= size; first += hn::Lanes(d))
    hn::StoreU(value(first, hn::Lanes(d)), d, out + first);
  if (first < size) store_first(value(first, size - first), d, out + first, size - first);
}

constexpr hn::ScalableTag<double> doubles;
constexpr hn::Rebind<float, decltype(doubles)> as_many_floats;

HWY_INLINE void scale(const float* weights, std::size_t size, double factor, float* scaled) {
  fill(as_many_floats, scaled, size, [=](std::size_t first, std::size_t used) SPIKEMUX_INLINE_LAMBDA {
    const auto weight = hn::PromoteTo(doubles, load_first(as_many_floats, weights + first, used));
    return hn::DemoteTo(as_many_floats, weight * hn::Set(doubles, factor));
  });
}

/// A pass of its own, since a vector holds twice as many floats as doubles.
void round_in_place(float* weights, std::size_t size, float quantum) {
  const hn::ScalableTag<float> floats;
  fill(floats, weights, size, [=](std::size_t first, std::size_t used) SPIKEMUX_INLINE_LAMBDA {
    return to_grid(floats, load_first(floats, weights + first, used), quantum);
  });
}

void round_floats(std::span<const float> weights, double factor, float quantum, float* effective) {
  scale(weights.data(), weights.size(), factor, effective);
  round_in_place(effective, weights.size(), quantum);
}

void round_rows(float* weights, std::span<const RowSpike> rows, const double* factors, float quantum) {
  std::size_t size = 0;
  for (const RowSpike& row : rows) {
    scale(weights + size, row.count, *factors++, weights + size);
    size += row.count;
  }
  round_in_place(weights, size, quantum);
}

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {

HWY_EXPORT(round_floats);
HWY_EXPORT(round_rows);
HWY_EXPORT(round_in_place);

namespace {

float on_grid(double weight, double quantum) {
  const hwy::HWY_NAMESPACE::CappedTag<double, 1> d;
  const hwy::HWY_NAMESPACE::Rebind<float, decltype(d)> floats;
  return GetLane(
      HWY_NAMESPACE::to_grid(floats, DemoteTo(floats, Set(d, weight)), static_cast<float>(quantum)));
}

}  // namespace

float InputGrid::effective(double weight) const { return on_grid(weight, float_quantum_); }
float InputGrid::effective_plastic(double weight) const { return on_grid(weight, plastic_quantum_); }

void InputGrid::round(std::span<const float> weights, double factor, float* effective) const {
  HWY_DYNAMIC_DISPATCH(round_floats)(weights, factor, static_cast<float>(float_quantum_), effective);
}

void InputGrid::round_plastic(float* weights, std::span<const RowSpike> rows,
                              std::span<const double> factors) const {
  HWY_DYNAMIC_DISPATCH(round_rows)
  (weights, rows, factors.data(), static_cast<float>(plastic_quantum_));
}

void InputGrid::round_plastic(std::span<float> weights) const {
  HWY_DYNAMIC_DISPATCH(round_in_place)
  (weights.data(), weights.size(), static_cast<float>(plastic_quantum_));
}

}  // namespace spikemux::sim
#endif
