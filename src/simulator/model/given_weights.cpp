#include "simulator/model/given_weights.hpp"

#include <fmt/format.h>

#include <cfloat>
#include <cmath>

#include "spikemux/errors.hpp"

namespace spikemux::sim {

bool has_only_tiny_jumps(const Population& target, const std::array<GivenWeights, 2>& signs) {
  const double largest = std::max(signs[0].largest, signs[1].largest);
  return jumps(target) && largest > FLT_MIN && largest < FLT_MIN * 0x1p52 &&
         (signs[0].has_doubles() || signs[1].has_doubles());
}

bool stays_double(const Model& model, SynapseType type, const Population& target, double weight) {
  const SynapseTypeSpec& spec = model.synapse_types[type];
  if (target.model->counts_spikes) return false;
  // What a plastic synapse makes of a float32 is none.
  if (weight == static_cast<float>(weight))
    return jumps(target) && (weight == 0 ? learns(spec) : has_trace(spec));
  if (std::abs(weight) < FLT_MIN) return learns(spec);
  return jumps(target);
}

void check_sign(const SynapseTypeSpec& type, std::string_view origin, double weight) {
  if (const std::optional<double> bound = bound_of(type); bound && (*bound < 0 ? weight > 0 : weight < 0)) {
    throw InputError(
        fmt::format("{}: its {} weights need a Wmax of the same sign, but that of its synapse type is {}",
                    origin, weight < 0 ? "negative" : "positive", *bound));
  }
}

void GivenWeightCounter::add(std::size_t target_population, double weight) {
  if (target_population != population_) {
    projection_.given_onto.insert(population_ = target_population);
    signs_ = nullptr;
  }
  const SynapseTypeSpec& type = model_.synapse_types[projection_.type];
  check_sign(type, projection_.origin, weight);
  const bool stays = stays_double(model_, projection_.type, model_.populations[population_], weight);
  if (weight == 0 && !stays) return;
  const double size = weight == 0 ? FLT_MIN : std::abs(weight);  // Learning may take it to any size.
  if (signs_ == nullptr) signs_ = &projection_.given[population_];
  GivenWeights& noted = (*signs_)[bound_of(type).value_or(weight) < 0 ? 1 : 0];
  if (stays || size < noted.smallest || size > noted.largest)
    noted.include({size, size, stays ? size : infinity});
}

bool has_doubles_onto(const Projection& projection, std::size_t population) {
  const auto found = projection.given.find(population);
  return found != projection.given.end() &&
         (found->second[0].has_doubles() || found->second[1].has_doubles());
}

bool has_doubles(const Projection& projection) {
  return std::ranges::any_of(projection.given,
                             [&](const auto& entry) { return has_doubles_onto(projection, entry.first); });
}

}  // namespace spikemux::sim
