#include "simulator/model/sections/neuron_set.hpp"

#include <fmt/format.h>

namespace spikemux::sim {
namespace {

SourceId neuron_at(const Field& field, std::uint64_t least, const Model& model) {
  const std::uint64_t id = field.whole_number(least, model.populations.back().last_id());
  if (const std::optional<SourceId> neuron = neuron_with_id(model, id)) return *neuron;
  field.refuse(fmt::format("{} is {}, but {}", field.key(), id, describe_ids_near(id, model)));
}

Members::Run read_run(const Field& field, const ModelDraft& draft) {
  const Model& model = draft.model;
  if (field.node().is_number()) return {neuron_at(field, 1, model), 1};
  if (field.node().is_string()) return {draft.neurons_of(field).first, draft.neurons_of(field).size};
  if (!field.node().is_table())
    field.must_be("a population's name, an id, a range of ids, or an array of these");
  const Table ids = field.table();
  ids.allow_only({"first", "last", "step"});
  const SourceId first = neuron_at(ids.get("first"), 1, model);
  const SourceId last = neuron_at(ids.get("last"), id_of(model, first), model);
  const auto step =
      static_cast<std::uint32_t>(ids.find("step") ? ids.get("step").whole_number(1, max_sources) : 1);
  return {first, (last - first) / step + 1, step};
}

}  // namespace

Members read_members(const Field& field, const ModelDraft& draft) {
  Members members;
  for (const Field& entry : field.node().is_array() ? field.elements() : std::vector{field}) {
    const Members::Run run = read_run(entry, draft);
    if (members.position_of(run.first) < members.size()) {
      entry.refuse(fmt::format("the neurons of {} must ascend, but id {} follows {}", field.key(),
                               id_of(draft.model, run.first),
                               id_of(draft.model, members[members.size() - 1])));
    }
    members.append(run);
  }
  if (members.size() == 0) field.refuse(fmt::format("{} needs at least one neuron", field.key()));
  return members;
}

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

}  // namespace spikemux::sim
