#include <algorithm>
#include <cmath>

#include "simulator/dynamics/synapses.hpp"
#include "simulator/numerics/math.hpp"

namespace spikemux::sim {
namespace {

void advance(const StaticSynapse& /*synapse*/, double /*step_ms*/, Step /*gap*/, SourceTrace& /*trace*/) {}

void advance(const Tsodyks2Synapse& synapse, double step_ms, Step gap, SourceTrace& trace) {
  if (trace.last_step == 0) return;
  const double gap_ms = gap * step_ms;
  double& u = trace.first;
  double& x = trace.second;
  x = 1 + (x * (1 - u) - 1) * math::exp(-gap_ms / synapse.tau_rec);
  u = synapse.U + (synapse.tau_fac == 0 ? 0 : u * (1 - synapse.U) * math::exp(-gap_ms / synapse.tau_fac));
}

void advance(const StdpSynapse& synapse, double step_ms, Step gap, SourceTrace& trace) {
  const bool forgotten = gap > stdp_horizon(synapse, step_ms);
  trace.first = forgotten ? 1 : trace.first * math::exp(-(gap * step_ms) / synapse.tau_plus) + 1;
}

}  // namespace

Step stdp_horizon(const StdpSynapse& parameters, double step_ms) {
  return static_cast<Step>(std::min<double>(std::ceil(28 * parameters.tau_plus / step_ms), max_step));
}

SourceTrace initial_trace(const SynapseTypeSpec& type) {
  if (const auto* synapse = std::get_if<Tsodyks2Synapse>(&type.model)) return {synapse->u, synapse->x};
  if (const auto* synapse = std::get_if<StdpSynapse>(&type.model)) return {synapse->Kplus};
  return {};
}

void advance_trace(const SynapseTypeSpec& type, double step_ms, Step step, SourceTrace& trace) {
  std::visit([&](const auto& synapse) { advance(synapse, step_ms, step - trace.last_step, trace); },
             type.model);
  trace.last_step = step;
}

}  // namespace spikemux::sim
