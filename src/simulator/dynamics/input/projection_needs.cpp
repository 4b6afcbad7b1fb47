#include "simulator/dynamics/input/projection_needs.hpp"

#include <bit>
#include <cfloat>

#include "simulator/numerics/expression.hpp"
#include "simulator/wiring/wiring.hpp"

namespace spikemux::sim {
namespace {

/// A single value, such as 100, needs only the digits that it has.
int unused_digits(double weight) {
  return std::countr_zero(std::bit_cast<std::uint32_t>(static_cast<float>(weight)) |
                          1U << (float_digits - 1));
}

}  // namespace

Needs needs_of(const Model& model, const Projection& projection, const ProjectionBounds& bounds) {
  const bool listed = projection.rule == Rule::from_file;
  Needs needs = {
      listed ? bounds.largest_weight : std::min(bounds.largest_weight, large_magnitude_of(projection.weight)),
      bounds.largest_weight, small_weight_of(projection)};
  for (const double weight : set_weights_of(projection))
    needs.large = std::max(needs.large, std::abs(weight));
  const SynapseTypeSpec& type = model.synapse_types[projection.type];
  if (const auto* rule = std::get_if<StdpSynapse>(&type.model);
      rule != nullptr && rule->mu == 0 && needs.largest == 0) {
    const double increment = std::abs(rule->lambda);  // Additive learning leaves 0 in such steps.
    needs = {increment, increment, increment};
  }
  if (bound_of(type) && needs.largest == 0) needs = {1, 1, 1};  // Such a rule leaves 0 too.
  if (needs.largest == 0) return {};
  if (needs.small == 0) needs.small = needs.large;
  needs.quantum = exponent_above(needs.small) - float_digits;

  if (!has_trace(type)) {
    if (needs.small == needs.largest) needs.quantum += unused_digits(needs.small);
    return needs;
  }
  needs.quantum -= plastic_room;
  visit_plastic(widest(type), [&]<class Synapse>(const Synapse& synapse) {
    if constexpr (Synapse::plasticity == Plasticity::release) {
      needs.large *= synapse.largest_release();
      needs.largest *= synapse.largest_release();
    } else {
      // The power law draws a small weight towards a size that depends on the rule alone, of the order of 1.
      needs.large = std::ldexp(std::max(1.0, needs.large), plastic_room);
    }
  });
  return needs;
}

int finest_digit_of(const Model& model, const Projection& projection) {
  const Distribution& weight = projection.weight;
  int finest = SumGrid::highest_limit;
  if (has_trace(model.synapse_types[projection.type]) || weight.kind == Distribution::Kind::constant)
    return finest;
  const auto include = [&](double low, double high, double scale) {
    if (std::max(-low, high) * scale == 0) return;
    const double smallest = std::max({low * scale, -high * scale, double{FLT_MIN}});
    constexpr double rounding = 1e-6;  // a float32 draw may pass its bound by that much
    finest = std::min(finest, low == high ? exponent_above(smallest) - float_digits + unused_digits(smallest)
                                          : exponent_above(smallest * (1 - rounding)) -
                                                (has_doubles(projection) ? double_digits : float_digits));
  };
  if (weight.expression) {
    for (const PossibleValues::Part part : weight.expression->whole().values.parts)
      include(part.low, part.high, std::abs(weight.scale));
  } else {
    include(range_of(weight).low, range_of(weight).high, 1);
  }
  return std::max(finest, SumGrid::finest_quantum);
}

}  // namespace spikemux::sim
