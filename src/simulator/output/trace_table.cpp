#include "simulator/output/trace_table.hpp"

namespace spikemux::sim {

TraceTable::TraceTable(const Selection& selection, const Recorder& recorder,
                       const FindSynapses& find_synapses)
    : recorder_(recorder),
      find_synapses_(find_synapses),
      reader_(selection, recorder),
      steps_left_(selection.steps()),
      names_(value_names(recorder)) {
  if (const auto* sampler = std::get_if<WeightSampler>(&recorder.model)) {
    is_constant_ = !std::holds_alternative<StdpSynapse>(selection.model().synapse_types[sampler->type].model);
    std::vector<std::vector<SampledSynapse>> lists = find_synapses(sampler->type, recorder.neurons);
    for (std::size_t nth = 0; nth < lists.size(); ++nth)
      synapses_[recorder.neurons[nth]] = std::move(lists[nth]);
  }
}

const std::vector<SampledSynapse>& TraceTable::synapses_onto(SourceId target) {
  const auto [entry, is_new] = synapses_.try_emplace(target);
  if (is_new)
    entry->second = find_synapses_(std::get<WeightSampler>(recorder_.model).type, {&target, 1}).front();
  return entry->second;
}

std::span<const Sample> TraceTable::next_given_weights() {
  const std::uint64_t step = recorder_.next_sample(steps_left_.first);
  given_.clear();
  if (step > steps_left_.last) return given_;
  steps_left_.first = step + 1;
  for (const auto& [target, synapses] : synapses_) {
    for (std::uint32_t index = 0; index < synapses.size(); ++index)
      given_.push_back({static_cast<Step>(step), recorder_.id, target, index, synapses[index].weight});
  }
  return given_;
}

std::span<TraceTable::Row> TraceTable::next() {
  const std::span<const Sample> samples = is_constant_ ? next_given_weights() : reader_.next();
  const auto refuse = [&] {
    throw FormatError("the samples of " + recorder_.name + " do not fit the run's model");
  };
  if (samples.size() % names_.size() != 0) refuse();
  rows_.clear();
  for (std::size_t first = 0; first < samples.size(); first += names_.size()) {
    Row& row = rows_.emplace_back(Row{samples[first].source, 0, &samples[first]});
    if (!has_synapses()) continue;
    const std::vector<SampledSynapse>& synapses = synapses_onto(row.neuron);
    if (row.values->index >= synapses.size()) refuse();
    row.source = synapses[row.values->index].source;
  }
  return rows_;
}

std::vector<TraceTable::Row> TraceTable::usual_rows() {
  std::vector<Row> rows;
  for (const SourceId neuron : recorder_.neurons) {
    if (!has_synapses()) {
      rows.push_back({neuron});
      continue;
    }
    for (const SampledSynapse& synapse : synapses_onto(neuron)) rows.push_back({neuron, synapse.source});
  }
  return rows;
}

}  // namespace spikemux::sim
