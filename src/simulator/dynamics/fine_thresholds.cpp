#include "simulator/dynamics/fine_thresholds.hpp"

#include <fmt/format.h>

#include "simulator/dynamics/neuron_parameters.hpp"
#include "simulator/numerics/distribution.hpp"
#include "simulator/wiring/wiring.hpp"

namespace spikemux::sim {
namespace {

using Common = CommonParameters;

/// The last bit of such a potential is 1e7 times the last digit of a delivery.
constexpr double finest_mv = 1e-15;

bool may_deliver_less(const Model& model, const Projection& projection, std::size_t population) {
  const ProjectionBounds bounds = bounds_of(model, projection);
  if (bounds.expected_connections == 0) return false;
  if (overlap(projection.targets, model.populations[population].neurons) == 0) return false;
  if (has_trace(model.synapse_types[projection.type])) return true;
  const auto given = projection.given.find(population);
  if (given == projection.given.end())
    return projection.rule != Rule::from_file && bounds.largest_weight > 0 &&
           small_weight_of(projection) < finest_mv;
  return std::min(given->second[0].smallest, given->second[1].smallest) < finest_mv;
}

/// Then nothing need be drawn, which matters to the plan of a huge population.
bool is_surely_coarse(const Population& population) {
  const auto* threshold = std::get_if<Distribution>(&population.parameters.at(Common::V_th.key));
  const auto* rest = std::get_if<Distribution>(&population.parameters.at(Common::E_L.key));
  return threshold != nullptr && rest != nullptr &&
         range_of(*threshold).low - range_of(*rest).high >= finest_mv;
}

void check_population(const Model& model, std::size_t position) {
  const Population& population = model.populations[position];
  if (is_surely_coarse(population)) return;
  const auto tiny = std::ranges::find_if(
      model.projections, [&](const Projection& each) { return may_deliver_less(model, each, position); });
  for_batches_of(population.neurons, [&](std::span<const SourceId> neurons) {
    const std::vector<double> thresholds = parameter_values(model, population, Common::V_th, neurons);
    const std::vector<double> rests = parameter_values(model, population, Common::E_L, neurons);
    for (std::size_t i = 0; i < neurons.size(); ++i) {
      const double gap = std::abs(thresholds[i] - rests[i]);
      if (gap >= finest_mv || (gap == 0 && tiny == model.projections.end())) continue;
      const std::string cause =
          gap > 0 ? fmt::format("only {:.3g} mV from its E_L", gap)
                  : fmt::format(
                        "equal to its E_L, and the projection at {} is plastic or has weights below {} mV",
                        tiny->origin, finest_mv);
      throw InputError(
          fmt::format("{}: neuron {} of population '{}' has a V_th {}; input is not summed finely enough for "
                      "that, so keep "
                      "the two at least {} mV apart",
                      population.origin, population.id_of(neurons[i]), population.name, cause, finest_mv));
    }
  });
}

}  // namespace

void check_fine_thresholds(const Model& model) {
  for (std::size_t position = 0; position < model.populations.size(); ++position) {
    const Population& population = model.populations[position];
    if (jumps(population) && population.parameters.contains(Common::E_L.key))
      check_population(model, position);
  }
}

}  // namespace spikemux::sim
