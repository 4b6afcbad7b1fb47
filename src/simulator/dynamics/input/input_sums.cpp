// InputGrid's work on doubles and planes, with vector instructions.
#include <algorithm>

#include "simulator/dynamics/input/input_grid.hpp"
#include "simulator/dynamics/input/long_sum.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/dynamics/input/input_sums.cpp"
#include <hwy/foreach_target.h>

#include "simulator/dynamics/vectors/lanes-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

constexpr double not_exact = std::numeric_limits<double>::quiet_NaN();

/// Calls work(d, first) for whole vectors, and then for the single lanes that are left.
template <class Work>
HWY_INLINE void for_all_lanes(std::size_t count, Work work) {
  const hn::ScalableTag<double> d;
  std::size_t i = 0;
  for (; i + hn::Lanes(d) <= count; i += hn::Lanes(d)) work(d, i);
  for (; i < count; ++i) work(hn::CappedTag<double, 1>(), i);
}

void round_to_last_plane(std::span<const double> given, const double* values, double factor,
                         const float* effective, double quantum, double limit, double* weights) {
  const double inverse = 1 / quantum;
  for_all_lanes(given.size(), [=](auto d, std::size_t i) HWY_ATTR {
    const auto value = hn::LoadU(d, values + i) * hn::Set(d, factor);
    const auto rounded =
        hn::IfThenElse(hn::Lt(hn::Abs(value), hn::Set(d, limit)),
                       hn::Round(value * hn::Set(d, inverse)) * hn::Set(d, quantum), hn::Inf(d));
    const auto plain = hn::PromoteTo(d, hn::LoadU(hn::Rebind<float, decltype(d)>(), effective + i));
    const hn::RebindToUnsigned<decltype(d)> bits;
    const auto is_plain = hn::Eq(hn::BitCast(bits, hn::LoadU(d, &given[i])), hn::Zero(bits));
    hn::StoreU(hn::IfThenElse(hn::RebindMask(d, is_plain), plain, rounded), d, weights + i);
  });
}

/// Moves the digits from `quantum` up out of the weights.
void take_parts(std::span<double> weights, double quantum, double* parts) {
  const double inverse = 1 / quantum;
  for_all_lanes(weights.size(), [=](auto d, std::size_t i) HWY_ATTR {
    const auto weight = hn::LoadU(d, &weights[i]);
    const auto part = hn::Trunc(weight * hn::Set(d, inverse)) * hn::Set(d, quantum);
    hn::StoreU(part, d, parts + i);
    hn::StoreU(weight - part, d, &weights[i]);
  });
}

/// Within a plane, sums of opposite sign add exactly.
void cancel_signs(double quantum, std::size_t count, double* excitatory, double* inhibitory) {
  for_all_lanes(count, [=](auto d, std::size_t i) HWY_ATTR {
    const auto up = hn::LoadU(d, excitatory + i);
    const auto down = hn::LoadU(d, inhibitory + i);
    const auto exact =
        hn::And(hn::Lt(up, hn::Set(d, quantum * 0x1p53)), hn::Gt(down, hn::Set(d, quantum * -0x1p53)));
    hn::StoreU(hn::IfThenElse(exact, up + down, hn::Set(d, not_exact)), d, excitatory + i);
    hn::StoreU(hn::Zero(d), d, inhibitory + i);
  });
}

/// Replaces each excitatory sum by the exact total of both signs. Sums at or past `limit` stay as they are.
void add_counted(const CountedWeights& weights, double limit, std::size_t count, double* excitatory,
                 double* inhibitory, double* rests) {
  for_all_lanes(count, [=, signs = weights.signs](auto d, std::size_t i) HWY_ATTR {
    const auto up = hn::LoadU(d, excitatory + i);
    const auto down = hn::LoadU(d, inhibitory + i);
    const auto ups = hn::Round(up * hn::Set(d, signs[0].per_effective));
    const auto downs = hn::Round(down * hn::Set(d, signs[1].per_effective));
    const auto coarse =
        (up + down) + (ups * hn::Set(d, signs[0].coarse) + downs * hn::Set(d, signs[1].coarse));
    const auto fine = ups * hn::Set(d, signs[0].fine) + downs * hn::Set(d, signs[1].fine);
    const auto exact = hn::And(hn::Lt(up, hn::Set(d, limit)), hn::Gt(down, hn::Set(d, -limit)));
    const auto total = coarse + fine, taken = total - coarse;
    if (rests != nullptr) hn::StoreU((coarse - (total - taken)) + (fine - taken), d, rests + i);
    hn::StoreU(hn::IfThenElse(exact, total, up), d, excitatory + i);
    hn::StoreU(hn::IfThenZeroElse(exact, down), d, inhibitory + i);
  });
}

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {

HWY_EXPORT(round_to_last_plane);
HWY_EXPORT(take_parts);
HWY_EXPORT(cancel_signs);
HWY_EXPORT(add_counted);

void InputGrid::round_doubles(std::span<const double> given, const double* values, double factor,
                              const float* effective, double* weights) const {
  HWY_DYNAMIC_DISPATCH(round_to_last_plane)
  (given, values, factor, effective, sums_.quanta().back(), limit(), weights);
}

bool InputGrid::add_to_usual_planes(std::span<double> weights, const std::uint32_t* cells, double* sums,
                                    std::size_t stride) const {
  std::array<double, 256> parts;
  for (std::size_t first = 0; first < weights.size(); first += parts.size()) {
    const std::span<double> some = weights.subspan(first, std::min(parts.size(), weights.size() - first));
    for (std::size_t plane = 0; plane < usual_planes(); ++plane) {
      const bool is_last = plane + 1 == planes();
      if (!is_last) HWY_DYNAMIC_DISPATCH(take_parts)(some, sums_.quanta()[plane], parts.data());
      const double* terms = is_last ? some.data() : parts.data();
      double* plane_sums = sums + plane * stride;
      for (std::size_t i = 0; i < some.size(); ++i)
        sums_.add_part(plane, terms[i], plane_sums + cells[first + i], stride);
    }
  }
  if (usual_planes() == planes()) return false;
  std::uint64_t bits = 0;
  for (const double rest : weights) bits |= std::bit_cast<std::uint64_t>(rest);
  return bits != 0;
}

void InputGrid::add_up(std::span<const SourceId> neurons, double* excitatory, double* inhibitory,
                       std::size_t stride, std::size_t used, double* rests) const {
  if (neurons.empty()) return;
  std::vector<std::pair<std::size_t, LongSum>> unrounded;
  auto target = std::ranges::partition_point(exact_targets_, [&](const ExactTarget& each) {
    return each.neurons.first + each.neurons.size <= neurons.front();
  });
  for (; target != exact_targets_.end() && target->neurons.first <= neurons.back(); ++target) {
    const auto first = std::ranges::lower_bound(neurons, target->neurons.first);
    const auto end = std::lower_bound(first, neurons.end(), target->neurons.first + target->neurons.size);
    const std::size_t count = end - first;
    double* up = excitatory + (first - neurons.begin());
    double* down = inhibitory + (first - neurons.begin());
    if (planes() == 1) {
      HWY_DYNAMIC_DISPATCH(add_counted)
      (target->counted, limit(), count, up, down, rests == nullptr ? nullptr : rests + (up - excitatory));
      continue;
    }
    for (std::size_t plane = 0; plane < used; ++plane) HWY_DYNAMIC_DISPATCH(cancel_signs)
    (sums_.quanta()[plane], count, up + plane * stride, down + plane * stride);
    for (std::size_t i = 0; rests != nullptr && i < count; ++i) {
      LongSum& sum = unrounded.emplace_back(up + i - excitatory, LongSum()).second;
      for (std::size_t plane = 0; plane < used; ++plane) sum += up[plane * stride + i];
    }
  }
  for (double* sums : {excitatory, inhibitory}) sums_.add_up(sums, neurons.size(), stride, used);
  for (const auto& [i, sum] : unrounded) rests[i] = sum.beyond(excitatory[i]);
}

}  // namespace spikemux::sim
#endif
