#include "numerics/kernels.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "numerics/kernels.cpp"
#include <hwy/foreach_target.h>

#include "simulator/numerics/math-inl.hpp"
#include "simulator/numerics/random-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {

void apply_in_place(Function function, std::vector<double>& values) {
  const hn::CappedTag<double, 16> d;
  for (std::size_t i = 0; i < values.size(); i += hn::Lanes(d)) {
    auto x = hn::LoadU(d, &values[i]);
    if (function == Function::exp) x = exp(d, x);
    if (function == Function::expm1) x = expm1(d, x);
    if (function == Function::log) x = log(d, x);
    if (function == Function::log1p) x = log1p(d, x);
    if (function == Function::pow) x = pow(d, x, hn::Set(d, test_exponent));
    hn::StoreU(x, d, &values[i]);
  }
}

/// `draws` comes with the neurons and counters in place of the halves.
void draw_in_place(const RandomKey& key, VectorDraws& draws) {
  const hn::CappedTag<std::uint64_t, 16> d;
  const hn::RebindToFloat<decltype(d)> dd;
  for (std::size_t i = 0; i < draws.units.size(); i += hn::Lanes(d)) {
    hn::Vec<decltype(d)> first, second;
    random_halves(d, key, hn::LoadU(d, &draws.first_halves[i]), hn::LoadU(d, &draws.second_halves[i]), first,
                  second);
    hn::StoreU(first, d, &draws.first_halves[i]);
    hn::StoreU(second, d, &draws.second_halves[i]);
    hn::StoreU(unit_interval(dd, first), dd, &draws.units[i]);
  }
}

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {

HWY_EXPORT(apply_in_place);
HWY_EXPORT(draw_in_place);

std::vector<double> apply_with_vectors(Function function, const std::vector<double>& arguments) {
  std::vector<double> values = arguments;
  HWY_DYNAMIC_DISPATCH(apply_in_place)(function, values);
  return values;
}

VectorDraws draw_with_vectors(const RandomKey& key, const std::vector<std::uint64_t>& neurons,
                              const std::vector<std::uint64_t>& counters) {
  VectorDraws draws = {neurons, counters, std::vector<double>(neurons.size())};
  HWY_DYNAMIC_DISPATCH(draw_in_place)(key, draws);
  return draws;
}

}  // namespace spikemux::sim
#endif
