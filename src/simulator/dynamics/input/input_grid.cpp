#include "simulator/dynamics/input/input_grid.hpp"
#include "simulator/equations/neuron_equations.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <bit>
#include <set>

#include "simulator/dynamics/input/learned_range.hpp"
#include "simulator/dynamics/input/projection_needs.hpp"
#include "simulator/dynamics/neuron_parameters.hpp"
#include "simulator/model/given_weights.hpp"
#include "simulator/model/members.hpp"
#include "simulator/model/projection_space.hpp"
#include "simulator/wiring/wiring.hpp"

namespace spikemux::sim {
namespace {

/// The mean, but a varying probability, a mask or a file may well have a hub that every source reaches.
double indegree_of(const Projection& projection, const ProjectionBounds& bounds) {
  const double mean = bounds.expected_connections / target_count(projection);
  if (is_uneven(projection) && projection.rule != Rule::fixed_indegree) {
    const double sources = source_count(projection);
    return projection.rule == Rule::fixed_outdegree ? std::max(mean, sources)
                                                    : projection.probability * sources;
  }
  if (projection.rule != Rule::from_file) return mean;
  return std::max(mean,
                  std::min<double>(bounds.expected_connections, projection.sources.size) / SumGrid::volleys);
}

/// What the model asks of the grid.
struct Demand {
  double sum = 0;          ///< To hold ...
  double deliveries = 0;   ///< ... with so many terms.
  double learned_sum = 0;  ///< To hold once the weights have left their initial size.
  const Projection* large = nullptr;
  Needs of_large;
  int quantum = SumGrid::highest_limit;
  int finest = SumGrid::highest_limit;
};

Demand demand_of(const Model& model) {
  Demand demand;
  std::vector<double> sums(model.populations.size());
  std::vector<double> learned_sums(model.populations.size());
  std::vector<double> synapses(model.populations.size());
  for (const Projection& projection : model.projections) {
    const ProjectionBounds bounds = bounds_of(model, projection);
    if (bounds.expected_connections == 0) continue;
    const NeuronRange targets = projection.targets;
    const std::size_t first = find_population(model.populations, targets.first);
    const std::size_t last = find_population(model.populations, targets.first + targets.size - 1);
    const Needs needs = needs_of(model, projection, bounds);
    const double indegree = indegree_of(projection, bounds);
    const int finest = finest_digit_of(model, projection);
    const double learned = std::max(needs.large, learned_range(model, projection));
    for (std::size_t p = first; p <= last; ++p) {
      if (model.populations[p].model->counts_spikes) continue;
      learned_sums[p] += indegree * learned;
      demand.learned_sum = std::max(
          {demand.learned_sum, SumGrid::volleys * learned_sums[p], SumGrid::large_weights * learned});
      if (needs.largest == 0) continue;
      sums[p] += indegree * needs.large;
      synapses[p] += indegree;
      demand.sum = std::max({demand.sum, SumGrid::volleys * sums[p], SumGrid::large_weights * needs.large,
                             SumGrid::volleys * needs.largest});
      demand.deliveries =
          std::max({demand.deliveries, SumGrid::volleys * synapses[p], SumGrid::large_weights});
      if (needs.large > demand.of_large.large) {
        demand.large = &projection;
        demand.of_large = needs;
      }
      demand.quantum = std::min(demand.quantum, needs.quantum);
      demand.finest = std::min(demand.finest, finest);
    }
  }
  return demand;
}

/// The quantum that keeps all digits of the weights that stay doubles.
int quantum_of_doubles(const Model& model) {
  int quantum = SumGrid::highest_limit;
  for (const Projection& projection : model.projections) {
    const bool is_static = !has_trace(model.synapse_types[projection.type]);
    for (const auto& [population, signs] : projection.given) {
      const double smallest = std::min(signs[0].smallest_double, signs[1].smallest_double);
      if (smallest == infinity) continue;
      const int needed = exponent_above(smallest) - double_digits - (is_static ? 0 : plastic_room);
      const bool is_whole = has_only_tiny_jumps(model.populations[population], signs);
      quantum = std::min(quantum, std::max(needed, SumGrid::finest_quantum - (is_whole ? double_digits : 0)));
    }
  }
  return quantum;
}

/// See InputGrid::unit().
double unit_for(const Model& model, double quantum) {
  const bool has_parrots = std::ranges::any_of(
      model.populations, [](const Population& each) { return each.model->counts_spikes; });
  double smallest = has_parrots ? 1 : infinity;
  double largest = has_parrots ? 1 : 0;
  for (const Projection& projection : model.projections) {
    const ProjectionBounds bounds = bounds_of(model, projection);
    if (has_trace(model.synapse_types[projection.type])) return 0;
    if (bounds.expected_connections == 0 || bounds.largest_weight == 0) continue;
    smallest = std::min(smallest, projection.rule == Rule::from_file
                                      ? small_weight_of(projection)
                                      : std::max({0.0, bounds.weights.low, -bounds.weights.high}));
    largest = std::max(largest, bounds.largest_weight);
  }
  const double unit =
      std::max(quantum, smallest > 0 ? std::ldexp(1.0, exponent_above(smallest) - float_digits) : 0);
  const bool counts_parrots = !has_parrots || unit <= 1;
  return largest < unit * 0x1p29 && unit <= 0x1p90 && counts_parrots ? unit : 0;
}

bool has_plastic_synapses(const Model& model) {
  return std::ranges::any_of(
      model.projections, [&](const Projection& each) { return has_trace(model.synapse_types[each.type]); });
}

}  // namespace

InputGrid::InputGrid(const Model& model, Extent extent) : has_doubles_(model.synapse_types.size()) {
  const Demand demand = demand_of(model);
  const bool has_fine_planes = has_plastic_synapses(model);
  // A branch may hold learned weights although its model asks for none.
  if (demand.large == nullptr && !has_fine_planes) return;
  if (!(demand.sum < std::ldexp(1.0, SumGrid::highest_limit))) {
    throw InputError(fmt::format("{}: weights of {:.3g} are too large to be summed", demand.large->origin,
                                 demand.of_large.largest));
  }
  sums_ = demand.large == nullptr ? SumGrid(0x1p52, SumGrid::large_weights, 0)
                                  : SumGrid(demand.sum, demand.deliveries, demand.quantum);
  float_quantum_ = plastic_quantum_ = sums_.quanta().back();
  if (has_fine_planes) {
    sums_.refine(SumGrid::finest_quantum);
    plastic_quantum_ = sums_.quanta().back();
  }
  provide_for_doubles(model);
  if (planes() == 1 && !adds_up_all()) unit_ = unit_for(model, float_quantum_);
  plain_ = sums_;
  if (extent == Extent::plain) return;
  if (!model.quirks.has(Quirk::rounded_weights)) refine_to(demand.finest, model);
  widen_for(std::min(demand.learned_sum, std::ldexp(1.0, SumGrid::highest_limit - 1)));
}

void InputGrid::refine_to(int quantum, const Model& model) {
  if (quantum >= std::ilogb(float_quantum_)) return;
  float_quantum_ = std::ldexp(1.0, quantum);
  sums_.refine(std::min(quantum, std::ilogb(sums_.quanta().back())));
  unit_ = 0;
  exact_targets_.clear();
  provide_for_doubles(model);
}

void InputGrid::widen_for(double sum) {
  if (sum < limit()) return;
  const int last = std::ilogb(sums_.quanta().back());
  sums_ = SumGrid(sum, SumGrid::large_weights, exponent_above(sum) - double_digits);
  sums_.refine(last);
}

void InputGrid::provide_for_doubles(const Model& model) {
  std::set<std::size_t> populations;
  for (const Projection& projection : model.projections) {
    for (const auto& [population, signs] : projection.given) {
      // In one plane, the sums of both signs already add exactly.
      const bool must_cancel = planes() > 1 && jumps(model.populations[population]);
      if (must_cancel || signs[0].has_doubles() || signs[1].has_doubles()) populations.insert(population);
    }
  }
  if (populations.empty()) return;
  const int last = std::min(quantum_of_doubles(model), std::ilogb(sums_.quanta().back()));

  bool counts = planes() == 1 && sums_.reaches_with_two_planes(last);
  for (const std::size_t population : populations) {
    const auto doubles = counts ? uniform_doubles(model, population) : std::nullopt;
    counts = doubles.has_value();
    if (!jumps(model.populations[population])) continue;
    exact_targets_.push_back({model.populations[population].neurons});
    for (std::size_t sign = 0; counts && sign < 2; ++sign) {
      if ((*doubles)[sign] == 0) continue;
      const double delivered = effective((*doubles)[sign]);
      const double fine = std::fmod((*doubles)[sign], sums_.quanta().front());
      exact_targets_.back().counted.signs[sign] = {1 / delivered, (*doubles)[sign] - fine - delivered, fine};
    }
  }
  if (counts) return;
  for (ExactTarget& target : exact_targets_) target.counted = {};
  sums_.refine(last);
  for (const Projection& projection : model.projections) {
    if (sim::has_doubles(projection)) has_any_doubles_ = has_doubles_[projection.type] = true;
  }
}

std::string overflow_message(const Model& model, Spike where) {
  const Population& population = population_of(model, where.source);
  const std::string place =
      fmt::format("{}: at {:.13g} ms (step {}), neuron {} of population '{}'", population.origin,
                  where.step * model.step_ms, where.step, population.id_of(where.source), population.name);
  if (population.model->counts_spikes) {
    return fmt::format("{} would fire more than {} times in one step; do parrots feed each other in a loop?",
                       place, max_multiplicity);
  }
  const std::string of_rules =
      std::ranges::any_of(model.synapse_types,
                          [](const auto& type) { return as_defined(type.model) != nullptr; })
          ? ". A rule in NESTML also stops a run if a weight changes its sign or is no longer a number"
          : "";
  if (const NeuronEquations* equations = population.model->equations) {
    const std::string of_bounds = equations->clipped.empty()
                                      ? ""
                                      : fmt::format(
                                            ". It also stops if spikes find a variable beyond the bound at "
                                            "which onReceive clips it, since it gets only "
                                            "their sum; so clip that variable at the end of `update` too: {}",
                                            fmt::join(equations->clipped, ", "));
    return fmt::format(
               "{} cannot be simulated further: a variable of {} is no longer a number or changes too fast, "
               "or its "
               "input "
               "is more than can be summed exactly (up to {:.3g}); check its equations, parameters and "
               "weights",
               place, population.model->name, InputGrid(model).limit()) +
           of_bounds + of_rules;
  }
  if (population.model->may_fail) {
    return fmt::format(
               "{} cannot be simulated further: its potential runs away or changes too fast, or its input is "
               "more "
               "than can be summed exactly (up to {:.3g}); check its weights, currents and time constants",
               place, InputGrid(model).limit()) +
           of_rules;
  }
  return fmt::format(
             "{} got more input than can be summed exactly (up to {:.3g}); a plastic weight may have grown "
             "without "
             "bound",
             place, InputGrid(model).limit()) +
         of_rules;
}

}  // namespace spikemux::sim
