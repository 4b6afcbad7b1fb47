#include "simulator/model/sections/gain.hpp"

#include <cfloat>

#include "simulator/model/edges/edge_file.hpp"
#include "simulator/model/given_weights.hpp"
#include "simulator/model/members.hpp"
#include "simulator/numerics/distribution.hpp"
#include "simulator/numerics/expression.hpp"

namespace spikemux::sim {
namespace {

/// An expression may make single weights likely, by a choice or a bound, and those can be meant to just reach
/// a threshold. If one of them would stay a double, all its weights count as given.
void note_likely_doubles(const Model& model, Projection& projection, std::size_t position) {
  constexpr double narrowest = 1e-4;  // Relative. It holds about a thousand values of a float32.
  const Distribution& weight = projection.weight;
  const Population& target = model.populations[position];
  const auto needs_doubles = [&](PossibleValues::Part part) {
    if (part.low == part.high) return stays_double(model, projection.type, target, part.low * weight.scale);
    return part.is_discrete || part.high - part.low <= narrowest * std::abs(part.low);
  };
  if (!jumps(target) || std::ranges::none_of(weight.expression->whole().values.parts, needs_doubles)) return;
  const ValueRange range = range_of(weight);
  const double small = std::max<double>(small_magnitude_of(weight), FLT_MIN);
  if (range.high > 0) projection.given[position][0].include({small, range.high, small});
  if (range.low < 0) projection.given[position][1].include({small, -range.low, small});
  if (range.low <= 0 && range.high >= 0) GivenWeightCounter(model, projection).add(position, 0);
}

}  // namespace

void apply_gain(const Model& model, Projection& projection) {
  Distribution& weight = projection.weight;
  weight = projection.gain.to == 0 ? Distribution::constant(0) : projection.weight_before_gain;
  const bool is_constant = weight.kind == Distribution::Kind::constant;
  double& factor = is_constant ? weight.mean : weight.scale;
  factor = projection.gain.times(factor);
  for (const std::size_t position : target_populations(model, projection)) {
    if (is_constant) GivenWeightCounter(model, projection).add(position, weight.mean);
    if (weight.expression) note_likely_doubles(model, projection, position);
  }
}

Projection with_gain(const Model& model, Projection projection, const Gain& gain) {
  if (gain == projection.gain) return projection;
  projection.gain = gain;
  projection.given.clear();
  projection.rule == Rule::from_file ? survey_edges(model, projection) : apply_gain(model, projection);
  note_set_weights(model, projection);
  return projection;
}

bool rescales(const Weighting& before, const Weighting& now, Step step) {
  const auto factor_of = [&](const Weighting& each) {
    return each.rescaling && each.rescaling->step == step ? std::optional(each.rescaling->by) : std::nullopt;
  };
  return factor_of(now) && factor_of(now) != factor_of(before);
}

std::vector<Gain> learned_scalings(std::span<const Weighting> chain, Step step) {
  std::vector<Gain> factors;
  Gain held = chain.front().gain;
  const auto follow = [&](const Gain& gain) {
    if (gain != held) factors.emplace_back(gain.factor() / held.factor());
  };
  for (std::size_t at = 1; at < chain.size(); ++at) {
    if (const auto& rescaling = chain[at].rescaling; rescaling && rescales(chain[at - 1], chain[at], step)) {
      follow(chain[at - 1].gain);
      factors.push_back(rescaling->by);
      held = chain[at].gain;
    }
  }
  follow(chain.back().gain);
  return factors;
}

}  // namespace spikemux::sim
