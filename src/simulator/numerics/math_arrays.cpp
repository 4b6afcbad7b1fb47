#include <algorithm>

#include "simulator/numerics/math.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/numerics/math_arrays.cpp"
#include <hwy/foreach_target.h>

#include "simulator/numerics/math-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {
namespace {

void exp_of_all(std::span<double> values) {
  const hn::CappedTag<double, 8> d;
  for (; values.size() >= hn::Lanes(d); values = values.subspan(hn::Lanes(d)))
    hn::StoreU(exp(d, hn::LoadU(d, values.data())), d, values.data());
  if (values.empty()) return;
  std::array<double, hn::MaxLanes(d)> rest{};
  std::ranges::copy(values, rest.begin());
  hn::StoreU(exp(d, hn::LoadU(d, rest.data())), d, rest.data());
  std::copy_n(rest.begin(), values.size(), values.begin());
}

}  // namespace
}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {

HWY_EXPORT(exp_of_all);

void math::exp(std::span<double> values) { HWY_DYNAMIC_DISPATCH(exp_of_all)(values); }

}  // namespace spikemux::sim
#endif
