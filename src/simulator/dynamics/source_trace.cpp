#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

#include "simulator/dynamics/synapses.hpp"
#include "simulator/dynamics/tile_values.hpp"
#include "simulator/numerics/math.hpp"

namespace spikemux::sim {
namespace {

// A rule lists the powers of e by which a trace's values decay over a gap, and then takes those decays in the
// same order. Both move their pointer on.

struct StdpTraceRule {
  double tau_plus;
  Step horizon;

  void list_exponents(double gap_ms, double*& exponents) const { *exponents++ = -gap_ms / tau_plus; }
  void advance(Step previous, Step step, const double*& decays, SourceTrace& trace) const {
    const double decay = *decays++;
    trace.first = step - previous > horizon ? 1 : trace.first * decay + 1;
  }
};

struct Tsodyks2Rule {
  Tsodyks2Synapse synapse;

  void list_exponents(double gap_ms, double*& exponents) const {
    *exponents++ = -gap_ms / synapse.tau_rec;
    if (synapse.tau_fac != 0) *exponents++ = -gap_ms / synapse.tau_fac;
  }
  void advance(Step previous, Step /*step*/, const double*& decays, SourceTrace& trace) const {
    double& u = trace.first;
    double& x = trace.second;
    const double next_x = 1 + (x * (1 - u) - 1) * *decays++;
    const double next_u = synapse.U + (synapse.tau_fac == 0 ? 0 : u * (1 - synapse.U) * *decays++);
    if (previous == 0) return;
    x = next_x;
    u = next_u;
  }
};

/// Calls visit(rule), unless the type is static.
template <class Visit>
void with_rule(const SynapseTypeSpec& type, double step_ms, Visit visit) {
  if (const auto* synapse = std::get_if<StdpSynapse>(&type.model))
    visit(StdpTraceRule{synapse->tau_plus, stdp_horizon(*synapse, step_ms)});
  if (const auto* synapse = std::get_if<Tsodyks2Synapse>(&type.model)) visit(Tsodyks2Rule{*synapse});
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
  with_rule(type, step_ms, [&](const auto& rule) {
    std::array<double, 2> decays{};
    double* end = decays.data();
    rule.list_exponents((step - previous) * step_ms, end);
    for (double& decay : std::span(decays.data(), end)) decay = math::exp(decay);
    const double* next = decays.data();
    rule.advance(previous, step, next, trace);
  });
}

template <class Visit>
void TraceBatch::for_each_run(Visit visit) const {
  for (std::size_t run = 0; run < runs_.size(); ++run) {
    const std::size_t first = runs_[run].first;
    const std::size_t end = run + 1 < runs_.size() ? runs_[run + 1].first : size_;
    with_rule(*runs_[run].type, step_ms_, [&](const auto& rule) { visit(rule, first, end); });
  }
}

std::span<const double> TraceBatch::advance_all() {
  decays_.resize(2 * spikes_.size() + max_doubles);
  releases_.resize(spikes_.size());
  double* exponents = decays_.data();
  for_each_run([&, step_ms = step_ms_](const auto& rule, std::size_t first, std::size_t end) {
    for (std::size_t i = first; i < end; ++i)
      rule.list_exponents((spikes_[i].step - spikes_[i].previous) * step_ms, exponents);
  });
  std::fill_n(exponents, max_doubles, 0);  // whole vectors are the quickest
  math::exp(std::span(decays_).first(padded(exponents - decays_.data())));
  const double* decays = decays_.data();
  for_each_run([&](const auto& rule, std::size_t first, std::size_t end) {
    for (std::size_t i = first; i < end; ++i) {
      rule.advance(spikes_[i].previous, spikes_[i].step, decays, *spikes_[i].trace);
      releases_[i] = release(*spikes_[i].trace);
    }
  });
  runs_.clear();
  return std::span(releases_).first(std::exchange(size_, 0));
}

}  // namespace spikemux::sim
