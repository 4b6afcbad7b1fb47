#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

#include "simulator/dynamics/synapses.hpp"
#include "simulator/numerics/math.hpp"

namespace spikemux::sim {
namespace {

/// A trace's two values decay by e to these powers.
std::array<double, 2> exponents_of(const SynapseTypeSpec& type, double gap_ms) {
  if (const auto* synapse = std::get_if<Tsodyks2Synapse>(&type.model))
    return {synapse->tau_fac == 0 ? 0 : -gap_ms / synapse->tau_fac, -gap_ms / synapse->tau_rec};
  if (const auto* synapse = std::get_if<StdpSynapse>(&type.model)) return {-gap_ms / synapse->tau_plus, 0};
  return {};
}

void advance(const SynapseTypeSpec& type, double step_ms, Step previous, Step step, const double* decays,
             SourceTrace& trace) {
  if (const auto* rule = std::get_if<StdpSynapse>(&type.model)) {
    const bool forgotten = step - previous > stdp_horizon(*rule, step_ms);
    trace.first = forgotten ? 1 : trace.first * decays[0] + 1;
  } else if (const auto* synapse = std::get_if<Tsodyks2Synapse>(&type.model);
             synapse != nullptr && previous != 0) {
    double& u = trace.first;
    double& x = trace.second;
    x = 1 + (x * (1 - u) - 1) * decays[1];
    u = synapse->U + (synapse->tau_fac == 0 ? 0 : u * (1 - synapse->U) * decays[0]);
  }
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
  const Step previous = std::exchange(trace.last_step, step);
  std::array<double, 2> decays = exponents_of(type, (step - previous) * step_ms);
  for (double& decay : decays) decay = math::exp(decay);
  advance(type, step_ms, previous, step, decays.data(), trace);
}

void TraceBatch::add(const SynapseTypeSpec& type, Step step, SourceTrace& trace) {
  const Step previous = std::exchange(trace.last_step, step);
  spikes_.push_back({&type, &trace, previous, step});
  for (const double exponent : exponents_of(type, (step - previous) * step_ms_)) decays_.push_back(exponent);
}

std::span<const double> TraceBatch::advance_all() {
  math::exp(decays_);
  releases_.resize(spikes_.size());
  for (std::size_t i = 0; i < spikes_.size(); ++i) {
    const Passage& spike = spikes_[i];
    advance(*spike.type, step_ms_, spike.previous, spike.step, &decays_[2 * i], *spike.trace);
    releases_[i] = release(*spike.trace);
  }
  spikes_.clear();
  decays_.clear();
  return releases_;
}

}  // namespace spikemux::sim
