#include "simulator/dynamics/learning/visits.hpp"

#include "simulator/numerics/math.hpp"

namespace spikemux::sim {

VisitsPairings::VisitsPairings(const SynapseTypeSpec& type, double step_ms, const Modulation& modulation)
    : rule_(std::get<StdpDopamineSynapse>(type.model)),
      visits_(type.visits.value()),
      step_ms_(step_ms),
      horizon_(stdp_horizon(rule_.tau_plus, step_ms)),
      modulator_(rule_.state().modulator.value()),
      modulation_(modulation) {}

std::int64_t VisitsPairings::last_arrival(const SourceTrace& source, Step step) const {
  const std::int64_t slices = (std::int64_t{step} + visits_.slice - 1) / visits_.slice;
  const std::int64_t end = slices * visits_.slice;
  // The visit has seen none of the slice's spikes, so only the first of those finds its pairings.
  const bool is_first = source.last_step <= end - visits_.slice;
  if (!is_first || source.first == 0 || slices % visits_.deliver_interval != 0) return step;
  return std::min(end, std::int64_t{source.last_step} + horizon_);
}

void VisitsPairings::add(Learned& synapse, const SourceTrace& source, Step step, Step arrival) const {
  constexpr double largest_exponent = 300;  // It keeps c finite under a tau_c far below a slice.
  const double ahead_ms = (arrival - step) * step_ms_;
  const double trace = source.first * math::exp(-((arrival - source.last_step) * step_ms_) / rule_.tau_plus);
  // This decays to the pairing's own jump, and what it gives the weight until then is taken off beforehand.
  const double own = rule_.A_plus * trace * math::exp(std::min(ahead_ms / rule_.tau_c, largest_exponent));
  synapse.own += own;
  synapse.weight = modulator_.range.clamp(
      synapse.weight - own * modulation_.foreseen_integral(modulator_, step_ms_, step, ahead_ms));
}

Step scripts_step(const SynapseTypeSpec& type, const Modulation& modulation) {
  return modulation.last() - (type.visits ? modulation.last() % type.visits->slice : 0);
}

Step scripts_step(const SynapseTypeSpec& type, const Modulation& modulation, const SourceTrace& source) {
  const Step of_all = scripts_step(type, modulation);
  return type.visits && std::uint64_t{source.last_step} + type.visits->slice > of_all ? source.last_step
                                                                                      : of_all;
}

Step settled_step(const SynapseTypeSpec& type, const Modulation& modulation, Step passed) {
  if (!type.visits) return passed;
  const Step visit = scripts_step(type, modulation);
  return std::min(passed, visit - std::min(visit, type.visits->slice));
}

}  // namespace spikemux::sim
