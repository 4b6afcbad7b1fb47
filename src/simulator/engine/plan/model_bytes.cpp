#include "simulator/engine/plan/model_bytes.hpp"

#include <algorithm>

#include "simulator/model/synapse_values.hpp"
#include "simulator/numerics/expression.hpp"

namespace spikemux::sim {
namespace {

/// Measured: a section in the model, and what the wiring or a drive keeps of it.
constexpr double section_bytes = 3000;
/// A start reads the user's file, and then its own copy.
constexpr double readings = 2;

double bytes_of(const Distribution& law) {
  return law.expression ? readings * static_cast<double>(law.expression->bytes()) : 0;
}

}  // namespace

double model_bytes(const Model& model) {
  double bytes = model.parsed_bytes;
  for (const Population& each : model.populations) {
    bytes += section_bytes;
    for (const auto& entry : each.parameters) {
      if (const auto* law = std::get_if<Distribution>(&entry.second)) bytes += bytes_of(*law);
    }
  }
  for (const Projection& each : model.projections)
    bytes += section_bytes + bytes_of(each.weight) + bytes_of(each.delay_ms);
  for (const auto& section : model.synapse_values) {
    const std::size_t row_bytes = sizeof(SynapseValues::Listed) + section->columns.size() * sizeof(double);
    bytes += section_bytes + readings * static_cast<double>(section->listed.size() * row_bytes);
  }
  for (const Stimulus& each : model.stimuli) {
    bytes += section_bytes + bytes_of(each.weight) + bytes_of(each.delay_ms);
  }
  return bytes;
}

double position_bytes(const Model& model) {
  double bytes = 0;
  const auto add = [&](const NeuronValue& value) {
    if (const auto* list = std::get_if<std::vector<double>>(&value))
      bytes += static_cast<double>(list->size() * sizeof(double));
  };
  for (const Population& each : model.populations) {
    if (!each.layer) continue;
    for (const auto& entry : each.parameters) add(entry.second);
    for (const auto& entry : each.port_parameters) std::ranges::for_each(entry.second, add);
    if (each.tau_minus_at_spikes) add(*each.tau_minus_at_spikes);
  }
  return bytes;
}

}  // namespace spikemux::sim
