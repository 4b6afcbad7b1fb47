#include "simulator/engine/delivery/individual_rows.hpp"

#include "simulator/dynamics/learning/single_synapse.hpp"
#include "simulator/synapses/individual.hpp"

namespace spikemux::sim {

IndividualRows::IndividualRows(SynapseStore& store, double step_ms, const SpikeHistory* history)
    : store_(store), step_ms_(step_ms), history_(history), type_(store.type()) {
  for (const IndividualParameter& each : type_.individual) {
    double& value = parameter_at(type_.model, each.position);
    columns_.push_back({&store.individual().values.at(each.position), value, &value, each.shapes_trace});
  }
}

bool IndividualRows::is_common(const Row& row) const {
  for (Slot slot = row.first; slot < row.first + row.count; ++slot) {
    if (store_.individual().own_trace(slot) != nullptr ||
        std::ranges::any_of(columns_, [&](const Column& column) { return column.own->has(slot); }))
      return false;
  }
  return true;
}

SourceTrace* IndividualRows::turn_to(Slot slot, const SourceTrace& of_source) {
  bool differs_in_trace = false;
  for (const Column& column : columns_) {
    const bool is_own = column.own->has(slot);
    *column.in_use = is_own ? column.own->at(slot) : column.common;
    differs_in_trace = differs_in_trace || (is_own && column.shapes_trace);
  }
  IndividualStore& individual = store_.individual();
  if (individual.own_trace(slot) != nullptr) return &individual.traces[slot];
  if (!differs_in_trace) return nullptr;
  return &(individual.traces[slot] = of_source.last_step == 0 ? initial_trace(type_) : of_source);
}

void IndividualRows::learn(const RowSpike& row, const SourceTrace& before, DeliveryBatch& batch) {
  const LearnedWeights weights = store_.learned(row.first);
  const bool has_own = store_.learned_doubles() > 1;
  for (std::uint32_t i = 0; i < row.count; ++i) {
    SourceTrace* trace = turn_to(row.first + i, before);
    const Learned learned =
        learn_singly(type_, step_ms_, *history_,
                     {trace != nullptr ? *trace : before, row.step, batch.positions[i], batch.delays[i]},
                     {weights[i].value, has_own ? own_after(weights[i]).value : 0});
    weights[i].value = learned.weight;
    if (has_own) own_after(weights[i]).value = learned.own;
    batch.weights[i] = static_cast<float>(learned.weight);
    if (trace != nullptr) advance_trace(type_, step_ms_, row.step, *trace);
  }
}

void IndividualRows::release(const RowSpike& row, const SourceTrace& before, std::vector<RowSpike>& singles,
                             std::vector<double>& releases) {
  singles.clear();
  releases.clear();
  std::optional<double> common;
  for (Slot slot = row.first; slot < row.first + row.count; ++slot) {
    SourceTrace* trace = turn_to(slot, before);
    if (SourceTrace copy = before; trace == nullptr && !common)
      common = advance_trace(type_, step_ms_, row.step, copy);
    singles.push_back({{slot, 1, row.id, row.source}, row.step});
    releases.push_back(trace != nullptr ? advance_trace(type_, step_ms_, row.step, *trace)
                                        : common.value_or(0));
  }
}

}  // namespace spikemux::sim
