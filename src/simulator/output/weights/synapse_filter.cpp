#include "simulator/output/weights/synapse_filter.hpp"

#include <fmt/format.h>

#include <charconv>

#include "simulator/model/branches/section_names.hpp"
#include "simulator/model/values/names.hpp"
#include "simulator/output/id_ranges.hpp"

namespace spikemux::sim {
namespace {

SynapseType synapse_type_named(const Model& model, const std::string& name) {
  Names names;
  for (const SynapseTypeSpec& type : model.synapse_types) names.push_back(type.name);
  const auto found = std::ranges::find(names, name);
  if (found == names.end()) throw InputError(describe_unknown("synapse type", name, names));
  return static_cast<SynapseType>(found - names.begin());
}

std::size_t projection_called(std::string_view word, const std::vector<std::string>& names) {
  std::size_t position = 0;
  const auto [end, error] = std::from_chars(word.data(), word.data() + word.size(), position);
  const bool is_position = error == std::errc() && end == word.data() + word.size();
  const std::size_t named = word.empty() ? names.size() : std::ranges::find(names, word) - names.begin();
  if (is_position && position < names.size()) {
    if (named == names.size() || named == position) return position;
    throw InputError(fmt::format(
        "{0} is the name of one projection and the position of another; write 0{1} for the latter, and 0{2} "
        "for the one with that name",
        in_quotes(word), word, named));
  }
  if (named < names.size()) return named;
  if (names.empty()) throw InputError("--projection: the run's model has no [[projection]]");
  Names known(names.begin(), names.end());
  std::erase(known, "");
  if (!is_position && !known.empty()) throw InputError(describe_unknown("projection", word, known));
  throw InputError(fmt::format("there is no projection {}; their positions are 0 to {}", in_quotes(word),
                               names.size() - 1));
}

/// Empty if all pass.
std::vector<bool> neurons_passing(const Model& model, const NeuronFilter& filter, std::string_view option) {
  const std::span<const Population> populations = named_populations(model, filter.population);
  if (filter.neurons) return listed_neurons(model, populations, *filter.neurons, option);
  if (!filter.population) return {};
  std::vector<bool> passes(model.neurons());
  std::fill_n(passes.begin() + populations[0].neurons.first, populations[0].neurons.size, true);
  return passes;
}

std::vector<bool> in_both(std::vector<bool> first, const std::vector<bool>& second, std::string_view end) {
  if (first.empty()) return second;
  for (std::size_t neuron = 0; neuron < first.size(); ++neuron)
    first[neuron] = first[neuron] && is_chosen(second, neuron);
  if (std::ranges::find(first, true) == first.end())
    throw InputError(fmt::format(
        "--population and --neurons apply to both ends of a synapse, and leave none of the chosen {}", end));
  return first;
}

}  // namespace

WeightChoice choose_synapses(const Model& model, const std::filesystem::path& model_file,
                             const SynapseFilter& filter) {
  std::optional<SynapseType> type;
  if (filter.type) type = synapse_type_named(model, *filter.type);
  std::vector<bool> projections(filter.projections.empty() ? 0 : model.projections.size());
  auto names = filter.projections.empty() ? std::vector<std::string>() : projection_names(model_file);
  names.resize(projections.size());  // Those that a script has added have none.
  for (const std::string& word : filter.projections) {
    const std::size_t position = projection_called(word, names);
    const SynapseType own = model.projections.at(position).type;
    if (type && own != *type) {
      throw InputError(fmt::format(
          "the projection {} has the synapse type {}, not {}; ask for one type at a time", in_quotes(word),
          in_quotes(model.synapse_types[own].name), in_quotes(model.synapse_types[*type].name)));
    }
    type = own;
    projections[position] = true;
  }
  if (!type) throw InputError("--synapse-type or --projection is required");
  const std::vector<bool> both = neurons_passing(model, filter.both, "--neurons");
  return {*type, std::move(projections),
          in_both(neurons_passing(model, filter.sources, "--sources"), both, "sources"),
          in_both(neurons_passing(model, filter.targets, "--targets"), both, "targets")};
}

}  // namespace spikemux::sim
