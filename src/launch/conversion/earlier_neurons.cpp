#include "launch/conversion/earlier_neurons.hpp"

#include "simulator/dynamics/neuron_parameters.hpp"

namespace spikemux::conversion {
namespace {

using sim::Quirk;

bool varies(const sim::NeuronValue& value) {
  const auto* law = std::get_if<sim::Distribution>(&value);
  return law == nullptr || law->kind != sim::Distribution::Kind::constant;
}

/// The first stands for all, if they differ at most in their current and their initial state.
sim::NeuronRange distinct_neurons(const sim::Population& population) {
  const auto counts = [&](const sim::NeuronParameter& each) {
    return !each.is_initial && each.name != "I_e" && varies(population.parameters.at(each.key));
  };
  const auto varies_in_a_port = [](const auto& entry) { return std::ranges::any_of(entry.second, varies); };
  const bool differ = std::ranges::any_of(population.model->parameters, counts) ||
                      std::ranges::any_of(population.port_parameters, varies_in_a_port);
  return {population.neurons.first, differ ? population.neurons.size : 1};
}

/// Tries each quirk on some neurons of a model.
class Trial {
 public:
  explicit Trial(const sim::Model& model) : model_(model), then_(model) {}

  void add(const sim::Population& population, std::span<const SourceId> neurons) {
    constexpr auto coefficients = &sim::NeuronSetup::coefficients;
    const std::vector<sim::NeuronSetup> today = set_up_neurons(model_, population, neurons);
    for (const Quirk quirk : {Quirk::nest_alpha_charge, Quirk::loose_series, Quirk::lowered_reset}) {
      then_.quirks = model_.quirks.with({quirk});
      if (!std::ranges::equal(today, set_up_neurons(then_, population, neurons), {}, coefficients,
                              coefficients))
        found_.add(quirk);
    }
  }

  void add(const sim::Population& population) {
    sim::for_batches_of(distinct_neurons(population),
                        [&](std::span<const SourceId> neurons) { add(population, neurons); });
  }

  sim::Quirks found() const { return found_; }

 private:
  const sim::Model& model_;
  sim::Model then_;
  sim::Quirks found_;
};

}  // namespace

sim::Quirks quirks_of_neurons(const sim::Model& model) {
  Trial trial(model);
  for (const sim::Population& population : model.populations) trial.add(population);
  return trial.found();
}

sim::Quirks quirks_of_neurons(const sim::Model& model, const sim::Renewal& renewal) {
  if (renewal.populations.empty() && renewal.neurons.empty()) return {};
  Trial trial(model);
  for (const auto& each : renewal.populations) trial.add(model.populations[each.first]);
  for (const auto& each : renewal.neurons) trial.add(population_of(model, each.first), {&each.first, 1});
  return trial.found();
}

}  // namespace spikemux::conversion
