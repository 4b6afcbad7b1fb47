#include "simulator/equations/rule_equations.hpp"

#include <array>
#include <cmath>

#include "simulator/equations/columns.hpp"
#include "simulator/synapses/defined_synapse.hpp"

namespace spikemux::sim {
namespace {

/// equations::evaluate(), but the usual program allocates nothing.
template <std::size_t count>
std::array<double, count> outputs_of(const equations::Program& program,
                                     std::initializer_list<double> inputs) {
  std::array<double, 128> few;
  std::vector<double> many(program.slots > few.size() ? program.slots : 0);
  const std::span slots(many.empty() ? few.data() : many.data(), program.slots);
  std::ranges::copy(inputs, slots.begin());
  run_lane(program, slots);
  std::array<double, count> outputs{};
  for (std::size_t i = 0; i < count; ++i) outputs[i] = slots[program.outputs[i]];
  return outputs;
}

Learned evaluated(const equations::Program& handler, std::initializer_list<double> inputs) {
  const auto [weight, own] = outputs_of<2>(handler, inputs);
  return {weight, own};
}

}  // namespace

DefinedModel::DefinedModel(std::shared_ptr<const RuleDefinition> given)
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

SourceTrace DefinedRelease::initial_trace() const {
  std::array<double, 3> kept{};
  std::ranges::transform(definition->kept_in_trace, kept.begin(), [&](std::size_t at) { return values[at]; });
  return {.first = kept[0], .second = kept[1], .third = static_cast<float>(kept[2])};
}

double DefinedRelease::TraceRule::advance(Step previous, Step step, const double*& /*decays*/,
                                          SourceTrace& trace) const {
  const auto [first, second, third, release] = outputs_of<4>(
      equations->at_source_spike,
      {trace.first, trace.second, trace.third, static_cast<double>(previous), static_cast<double>(step)});
  trace.first = first;
  trace.second = second;
  trace.third = static_cast<float>(third);
  // A variable that is no number stops the run at once, since processors differ in its bits.
  return std::isnan(first + second + third) ? std::nan("") : release;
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
