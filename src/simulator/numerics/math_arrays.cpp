#include <algorithm>

#include "simulator/numerics/math.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/numerics/math_arrays.cpp"
#include <hwy/foreach_target.h>

#include "simulator/numerics/math-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {
namespace {

constexpr hn::CappedTag<double, 8> d;
using V = hn::Vec<decltype(d)>;

template <class Function>
HWY_INLINE void apply_to_all(std::span<double> values, Function function) {
  for (; values.size() >= hn::Lanes(d); values = values.subspan(hn::Lanes(d)))
    hn::StoreU(function(hn::LoadU(d, values.data())), d, values.data());
  if (values.empty()) return;
  std::array<double, hn::MaxLanes(d)> rest{};
  std::ranges::copy(values, rest.begin());
  hn::StoreU(function(hn::LoadU(d, rest.data())), d, rest.data());
  std::copy_n(rest.begin(), values.size(), values.begin());
}

void exp_of_all(std::span<double> values) {
  apply_to_all(values, [](V x) HWY_ATTR { return exp(d, x); });
}

void sin_turns_of_all(std::span<double> values) {
  apply_to_all(values, [](V x) HWY_ATTR { return sin_turns(d, x); });
}

}  // namespace
}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {

HWY_EXPORT(exp_of_all);
HWY_EXPORT(sin_turns_of_all);

void math::exp(std::span<double> values) { HWY_DYNAMIC_DISPATCH(exp_of_all)(values); }
void math::sin_turns(std::span<double> values) { HWY_DYNAMIC_DISPATCH(sin_turns_of_all)(values); }

}  // namespace spikemux::sim
#endif
