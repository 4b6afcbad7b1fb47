#include "simulator/equations/rule_equations.hpp"

#include "simulator/equations/columns.hpp"
#include "simulator/synapses/defined_synapse.hpp"

namespace spikemux::sim {
namespace {

Learned evaluated(const equations::Program& handler, std::initializer_list<double> inputs) {
  const std::vector<double> outputs = evaluate(handler, inputs);
  return {outputs[0], outputs[1]};
}

}  // namespace

DefinedSynapse::DefinedSynapse(std::shared_ptr<const RuleDefinition> given)
    : definition(std::move(given)), name(definition->name) {
  for (const RuleDefinition::Parameter& each : definition->parameters) values.push_back(each.default_value);
  compile();
}

void DefinedSynapse::at_target_spike(Learned& synapse, const AtTargetSpike& seen) const {
  synapse = evaluated(compiled.equations->at_target_spike,
                      {synapse.weight, synapse.own, seen.source_trace, seen.slow_target_trace});
}

void DefinedSynapse::at_source_spike(Learned& synapse, const AtSourceSpike& seen) const {
  synapse = evaluated(compiled.equations->at_source_spike, {synapse.weight, synapse.own, seen.source_trace,
                                                            seen.second_source_trace, seen.target_trace});
}

void run_handler(const equations::Program& handler, double* weights, double* owns,
                 std::initializer_list<const double*> traces, std::size_t size) {
  using equations::column_lanes;
  const std::size_t rounded = (size + 7) / 8 * 8;
  const equations::Columns columns(handler, std::min(rounded, column_lanes));
  for (std::size_t first = 0; first < size; first += column_lanes) {
    const std::size_t lanes = std::min(column_lanes, rounded - first);
    std::size_t slot = 0;
    const auto load = [&](const double* input) {
      if (handler.reads[slot]) std::copy_n(input + first, lanes, columns[slot]);
      ++slot;
    };
    load(weights);
    load(owns);
    std::ranges::for_each(traces, load);
    run_columns(handler, columns[0], lanes);
    std::copy_n(columns[handler.outputs[0]], lanes, weights + first);
    if (handler.outputs[1] != 1) std::copy_n(columns[handler.outputs[1]], lanes, owns + first);
  }
}

}  // namespace spikemux::sim
