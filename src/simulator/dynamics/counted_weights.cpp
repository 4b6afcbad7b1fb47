#include "simulator/dynamics/counted_weights.hpp"

#include "simulator/numerics/distribution.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/dynamics/counted_weights.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

template <class D>
HWY_INLINE void add_up_lanes(D d, const CountedWeights& weights, double* excitatory, double* inhibitory,
                             double limit) {
  const auto up = hn::LoadU(d, excitatory);
  const auto down = hn::LoadU(d, inhibitory);
  const auto ups = hn::Round(up * hn::Set(d, weights.signs[0].per_effective));
  const auto downs = hn::Round(down * hn::Set(d, weights.signs[1].per_effective));
  const auto coarse =
      (up + down) + (ups * hn::Set(d, weights.signs[0].coarse) + downs * hn::Set(d, weights.signs[1].coarse));
  const auto fine = ups * hn::Set(d, weights.signs[0].fine) + downs * hn::Set(d, weights.signs[1].fine);
  const auto exact = hn::And(hn::Lt(up, hn::Set(d, limit)), hn::Gt(down, hn::Set(d, -limit)));
  hn::StoreU(hn::IfThenElse(exact, coarse + fine, up), d, excitatory);
  hn::StoreU(hn::IfThenZeroElse(exact, down), d, inhibitory);
}

// NOLINTNEXTLINE(performance-unnecessary-value-param): a copy cannot alias the stores.
void add_up_counted(CountedWeights weights, std::size_t count, double* excitatory, double* inhibitory,
                    double limit) {
  const hn::ScalableTag<double> d;
  std::size_t i = 0;
  for (; i + hn::Lanes(d) <= count; i += hn::Lanes(d))
    add_up_lanes(d, weights, excitatory + i, inhibitory + i, limit);
  for (; i < count; ++i)
    add_up_lanes(hn::CappedTag<double, 1>(), weights, excitatory + i, inhibitory + i, limit);
}

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {
namespace {

HWY_EXPORT(add_up_counted);

/// Whether a projection may bring the population weights of this sign that were not given as they arrive.
bool brings_others(const Model& model, const Projection& projection, NeuronRange neurons, std::size_t sign) {
  if (!neurons.contains(projection.targets.first) && !projection.targets.contains(neurons.first))
    return false;
  if (!std::holds_alternative<StaticSynapse>(model.synapse_types[projection.type].model)) return true;
  const ValueRange range = range_of(projection.weight);
  return projection.weight.kind != Distribution::Kind::constant &&
         (sign == 0 ? range.high > 0 : range.low < 0);
}

}  // namespace

std::optional<std::array<double, 2>> uniform_doubles(const Model& model, std::size_t population) {
  std::array<double, 2> doubles{};
  for (std::size_t sign = 0; sign < 2; ++sign) {
    GivenWeights all;
    bool has_others = false;
    for (const Projection& projection : model.projections) {
      has_others =
          has_others || brings_others(model, projection, model.populations[population].neurons, sign);
      if (const auto given = projection.given.find(population); given != projection.given.end())
        all.include(given->second[sign]);
    }
    if (!all.has_doubles()) continue;
    if (has_others || all.smallest != all.largest) return std::nullopt;
    doubles[sign] = sign == 0 ? all.largest : -all.largest;
  }
  return doubles;
}

void CountedWeights::add_up(std::size_t count, double* excitatory, double* inhibitory, double limit) const {
  HWY_DYNAMIC_DISPATCH(add_up_counted)(*this, count, excitatory, inhibitory, limit);
}

}  // namespace spikemux::sim
#endif
