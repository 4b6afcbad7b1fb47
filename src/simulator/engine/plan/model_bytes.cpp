#include "simulator/engine/plan/model_bytes.hpp"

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
  for (const Stimulus& each : model.stimuli) {
    bytes += section_bytes + bytes_of(each.weight) + bytes_of(each.delay_ms);
  }
  return bytes;
}

}  // namespace spikemux::sim
