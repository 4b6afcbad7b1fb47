#include "simulator/engine/plan/model_bytes.hpp"

#include <algorithm>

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

bool varies(const Distribution& law) { return law.kind != Distribution::Kind::constant; }

double bytes_for_each_target(const Stimulus& stimulus) {
  const auto has_many_delays = [](const auto& twin) { return varies(twin->delay_ms); };
  const bool twins_vary =
      stimulus.earlier_twins.size() > 1 || std::ranges::any_of(stimulus.earlier_twins, has_many_delays);
  return static_cast<double>((varies(stimulus.weight) ? sizeof(double) : 0) +
                             (varies(stimulus.delay_ms) ? sizeof(Step) : 0) +
                             (twins_vary ? sizeof(Step) : 0));
}

}  // namespace

double model_bytes(const Model& model, double parts) {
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
    bytes += section_bytes + bytes_of(each.weight) + bytes_of(each.delay_ms) +
             bytes_for_each_target(each) * static_cast<double>(each.targets.size()) / parts;
  }
  return bytes;
}

}  // namespace spikemux::sim
