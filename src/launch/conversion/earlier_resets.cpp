#include "launch/conversion/earlier_resets.hpp"

#include <algorithm>

#include "launch/conversion/edited_models.hpp"
#include "launch/folder/files/model_copy.hpp"
#include "simulator/dynamics/neuron_parameters.hpp"
#include "simulator/model/branches/lineage.hpp"
#include "simulator/nestml/library.hpp"
#include "simulator/numerics/durations.hpp"

namespace spikemux::conversion {
namespace {

constexpr std::string_view family = "aeif_";

bool names_the_family(const toml::table& document) {
  for (std::size_t at = 0; const toml::table* section = document["population"][at].as_table(); ++at) {
    const toml::node_view model = (*section)["model"];
    if ((model.is_table() ? model["file"] : model).value_or(std::string_view()).starts_with(family))
      return true;
  }
  return false;
}

/// A user's own text of such a name runs as it is written.
bool is_of_the_family(const sim::NeuronModel& model) {
  if (!model.name.starts_with(family)) return false;
  if (model.equations == nullptr) return true;
  const std::string name(model.name), text(sim::nestml::library_text(name).value_or(""));
  return sim::nestml::earlier_library_digest({name, text}) == model.content;
}

bool has_late_one(const sim::Model& model, const sim::Population& population, sim::NeuronRange neurons) {
  if (!is_of_the_family(*population.model)) return false;
  bool found = false;
  sim::for_batches_of(neurons, [&](std::span<const SourceId> some) {
    const auto values = [&](std::string_view name) {
      const auto parameter =
          std::ranges::find(population.model->parameters, name, &sim::NeuronParameter::name);
      return parameter_values(model, population, *parameter, some);
    };
    if (found) return;
    const std::vector<double> slopes = values("Delta_T");
    if (std::ranges::count(slopes, 0) == 0) return;
    const std::vector<double> rests = values("t_ref"), resets = values("V_reset"),
                              thresholds = values("V_th");
    for (std::size_t i = 0; i < some.size(); ++i)
      found |=
          slopes[i] == 0 && sim::in_whole_steps(rests[i], model.step_ms) == 0 && resets[i] < thresholds[i];
  });
  return found;
}

bool has_late_one(const sim::Model& model, std::size_t first_population = 0) {
  return std::ranges::any_of(
      std::span(model.populations).subspan(first_population),
      [&](const sim::Population& each) { return has_late_one(model, each, each.neurons); });
}

}  // namespace

bool was_reset_late(const StoredText& text, const launch::Manifest& manifest) {
  if (!names_the_family(text.document) && !(manifest.has_changes() && edits_mention(text, family)))
    return false;
  const sim::Model first = launch::as_stored(text.model(manifest.quirks), text.copy, manifest);
  bool found = has_late_one(first) || (first.origin && has_late_one(first.origin->model));
  if (found || !manifest.has_changes()) return found;
  std::size_t known = first.populations.size();
  after_edits(first, text, [&](const sim::Model& model, const sim::Edit& edit) {
    found = found || has_late_one(model, std::exchange(known, model.populations.size()));
    for (const auto& [position, variables] : edit.renewal().populations)
      found = found || has_late_one(model, model.populations[position], model.populations[position].neurons);
    for (const auto& [neuron, variables] : edit.renewal().neurons)
      found = found || has_late_one(model, population_of(model, neuron), {neuron, 1});
  });
  return found;
}

}  // namespace spikemux::conversion
