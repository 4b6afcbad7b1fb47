#include "simulator/model/neuron_set.hpp"

#include <fmt/format.h>

namespace spikemux::sim {

NeuronSet read_neuron_set(const std::optional<Field>& neurons, const Population& population) {
  const NeuronRange all = population.neurons;
  if (!neurons) return {all};
  if (neurons->node().is_number())
    return {{all.first, static_cast<std::uint32_t>(neurons->whole_number(0, all.size))}};
  if (!neurons->node().is_array()) neurons->must_be("a number of neurons, or an array of ids");

  std::vector<SourceId> listed;
  for (const Field& element : neurons->elements()) {
    const std::uint64_t id = element.whole_number(0, max_sources);
    if (id < population.first_id() || id > population.last_id()) {
      element.refuse(fmt::format("neuron {} is not in the population {}, whose ids are {} to {}", id,
                                 in_quotes(population.name), population.first_id(), population.last_id()));
    }
    listed.push_back(id - 1 - population.skipped_ids);
  }
  std::ranges::sort(listed);
  if (const auto twice = std::ranges::adjacent_find(listed); twice != listed.end())
    neurons->refuse(
        fmt::format("{} lists neuron {} more than once", neurons->key(), population.id_of(*twice)));
  if (listed.empty()) return {{all.first, 0}};
  const NeuronRange range = {listed.front(), listed.back() - listed.front() + 1};
  return range.size == listed.size() ? NeuronSet{range} : NeuronSet{range, std::move(listed)};
}

std::string describe_ids_near(std::uint64_t id, const Model& model) {
  const auto next = std::ranges::upper_bound(model.populations, id, {}, &Population::first_id);
  if (next != model.populations.begin() && next != model.populations.end())
    return fmt::format("no neuron has an id between {} and {}", (next - 1)->last_id(), next->first_id());
  return fmt::format("neuron ids are whole numbers from {} to {}", model.populations.front().first_id(),
                     model.populations.back().last_id());
}

}  // namespace spikemux::sim
