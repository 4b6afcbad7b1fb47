#include "simulator/dynamics/input_grid.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>

#include "simulator/dynamics/neuron_parameters.hpp"
#include "simulator/numerics/math.hpp"
#include "simulator/wiring/wiring.hpp"

namespace spikemux::sim {
namespace {

// Sizes are exponents of two here.
constexpr int double_digits = 53;
constexpr int float_digits = 24;
constexpr int finest_quantum = -126;  ///< The smallest normal float32.
constexpr int highest_limit = 127;

/// So many large weights fit in one sum, or `volleys` times all of a neuron's synapses if that is more.
constexpr double large_weights = 0x1p16;
constexpr double volleys = 4;
/// Room for plastic weights to grow and to shrink.
constexpr int plastic_room = 4;

int exponent_above(double value) { return std::ilogb(value) + 1; }

/// What one projection asks of the grid.
struct Needs {
  double large = 0;    ///< An effective weight that few exceed.
  double largest = 0;  ///< One that none does, but by learning.
  double small = 0;
  int quantum = highest_limit;
};

/// A bound that 99.9% of the draws keep, or `largest`. An unbounded tail need not fit 2^16 times.
double large_draw(const Distribution& weight, double largest) {
  constexpr double z = 3.1;
  if (weight.kind == Distribution::Kind::normal) {
    const double centre = std::clamp(weight.mean, weight.min, weight.max);
    return std::min(largest, (std::abs(centre) + z * weight.std) * std::abs(weight.scale));
  }
  if (weight.kind != Distribution::Kind::lognormal) return largest;
  const double centre = std::max(math::exp(weight.mean), weight.min);
  return std::min(largest, centre * math::exp(z * weight.std) * std::abs(weight.scale));
}

Needs needs_of(const Model& model, const Projection& projection, const ProjectionBounds& bounds) {
  const bool listed = projection.rule == Rule::from_file;
  Needs needs = {listed ? bounds.largest_weight : large_draw(projection.weight, bounds.largest_weight),
                 bounds.largest_weight, bounds.small_weight};
  const auto& synapse = model.synapse_types[projection.type].model;
  if (const auto* rule = std::get_if<StdpSynapse>(&synapse);
      rule != nullptr && rule->mu == 0 && needs.largest == 0) {
    const double increment = std::abs(rule->lambda);  // Additive learning leaves 0 in such steps.
    needs = {increment, increment, increment};
  }
  if (needs.largest == 0) return {};
  if (needs.small == 0) needs.small = needs.large;
  needs.quantum = exponent_above(needs.small) - float_digits;

  if (std::holds_alternative<StaticSynapse>(synapse)) {
    if (needs.small != needs.largest) return needs;
    // A single value, such as 100, needs only the digits that it has.
    const auto digits =
        std::bit_cast<std::uint32_t>(static_cast<float>(needs.small)) | 1U << (float_digits - 1);
    needs.quantum += std::countr_zero(digits);
    return needs;
  }
  needs.quantum -= plastic_room;
  if (const auto* tsodyks2 = std::get_if<Tsodyks2Synapse>(&synapse)) {
    needs.large *= std::max(1.0, std::abs(tsodyks2->x));
    needs.largest *= std::max(1.0, std::abs(tsodyks2->x));
  } else {
    // The power law draws a small weight towards a size that depends on the rule alone, of the order of 1.
    needs.large = std::ldexp(std::max(1.0, needs.large), plastic_room);
  }
  return needs;
}

/// The mean, but a file may well have a hub that every source reaches.
double indegree_of(const Projection& projection, const ProjectionBounds& bounds) {
  const double mean = bounds.expected_connections / projection.targets.size;
  if (projection.rule != Rule::from_file) return mean;
  return std::max(mean, std::min<double>(bounds.expected_connections, projection.sources.size) / volleys);
}

/// What the model asks of the grid.
struct Demand {
  double sum = 0;         ///< To hold ...
  double deliveries = 0;  ///< ... with so many terms.
  const Projection* large = nullptr;
  const Projection* small = nullptr;
  Needs of_large, of_small;
};

Demand demand_of(const Model& model) {
  Demand demand;
  std::vector<double> sums(model.populations.size());
  std::vector<double> synapses(model.populations.size());
  for (const Projection& projection : model.projections) {
    const ProjectionBounds bounds = bounds_of(model, projection);
    if (bounds.expected_connections == 0) continue;
    const NeuronRange targets = projection.targets;
    const std::size_t first = find_population(model.populations, targets.first);
    const std::size_t last = find_population(model.populations, targets.first + targets.size - 1);
    const Needs needs = needs_of(model, projection, bounds);
    const double indegree = indegree_of(projection, bounds);
    for (std::size_t p = first; p <= last; ++p) {
      if (model.populations[p].model->counts_spikes || needs.largest == 0) continue;
      sums[p] += indegree * needs.large;
      synapses[p] += indegree;
      demand.sum =
          std::max({demand.sum, volleys * sums[p], large_weights * needs.large, volleys * needs.largest});
      demand.deliveries = std::max({demand.deliveries, volleys * synapses[p], large_weights});
      if (needs.large > demand.of_large.large) {
        demand.large = &projection;
        demand.of_large = needs;
      }
      if (needs.quantum < demand.of_small.quantum) {
        demand.small = &projection;
        demand.of_small = needs;
      }
    }
  }
  return demand;
}

}  // namespace

InputGrid::InputGrid(const Model& model) {
  const Demand demand = demand_of(model);
  if (demand.large == nullptr) return;
  if (!(demand.sum < std::ldexp(1.0, highest_limit))) {
    throw InputError(fmt::format("{}: weights of {:.3g} are too large to be summed", demand.large->origin,
                                 demand.of_large.largest));
  }
  // Digits to spare go half to the limit and half to precision.
  const int coarse = std::max(exponent_above(demand.sum) - double_digits, finest_quantum);
  const int fine = std::max(demand.of_small.quantum, finest_quantum);
  const int widest = double_digits - exponent_above(demand.deliveries);
  const int spare = fine >= coarse ? fine - coarse : widest - (coarse - fine);
  if (spare < 0) {
    throw InputError(fmt::format(
        "{}: weights as small as {:.3g} cannot be summed exactly with those of {:.3g} at {}",
        demand.small->origin, demand.of_small.small, demand.of_large.large, demand.large->origin));
  }
  // On a wide grid, a third way to spend them is on more terms in a fine sum, each below the coarse quantum.
  const int share = spare / (fine >= coarse ? 2 : 3);
  coarse_ = std::ldexp(1.0, std::min(coarse + share, highest_limit - double_digits));
  fine_ = fine >= coarse ? coarse_ : std::ldexp(1.0, std::max(fine - share, finest_quantum));
}

std::string overflow_message(const Model& model, Spike where) {
  const Population& population = population_of(model, where.source);
  const std::string place =
      fmt::format("{}: at {:.13g} ms (step {}), neuron {} of population '{}'", population.origin,
                  where.step * model.step_ms, where.step, where.source + 1, population.name);
  if (population.model->counts_spikes) {
    return fmt::format("{} would fire more than {} times in one step; do parrots feed each other in a loop?",
                       place, max_multiplicity);
  }
  return fmt::format(
      "{} got more input than can be summed exactly (up to {:.3g}); a plastic weight may have grown without "
      "bound",
      place, InputGrid(model).limit());
}

}  // namespace spikemux::sim
