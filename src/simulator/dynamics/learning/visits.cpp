#include "simulator/dynamics/learning/visits.hpp"

#include "simulator/numerics/math.hpp"

namespace spikemux::sim {

VisitsPairings::VisitsPairings(const SynapseTypeSpec& type, double step_ms, const Modulation& modulation)
    : rule_(std::get<StdpDopamineSynapse>(type.model)),
      visits_(type.visits.value()),
      step_ms_(step_ms),
      horizon_(stdp_horizon(rule_.tau_plus, step_ms)),
      modulator_(rule_.state().modulator.value()),
      modulation_(modulation),
      one_step_(modulator_, step_ms) {}

VisitsPairings::Ahead VisitsPairings::ahead(Step steps) const {
  constexpr double largest_exponent = 300;  // It keeps c finite under a tau_c far below a slice.
  if (steps <= aheads_.size()) return aheads_[steps - 1];
  const double time_ms = steps * step_ms_;
  return {{modulator_, time_ms}, math::exp(std::min(time_ms / rule_.tau_c, largest_exponent))};
}

void VisitsPairings::tabulate() {
  constexpr Step most_steps = 64;
  for (Step steps = 1; steps < std::min(visits_.slice, most_steps); ++steps) aheads_.push_back(ahead(steps));
}

bool VisitsPairings::is_of(const SynapseTypeSpec& type, const Modulation& modulation) const {
  const auto values = [](const StdpDopamineSynapse& rule, Visits visits) {
    return std::tuple(rule.A_plus, rule.tau_plus, rule.tau_c, rule.tau_n, rule.b, rule.Wmin, rule.Wmax,
                      visits.slice, visits.deliver_interval);
  };
  return &modulation == &modulation_ &&
         values(std::get<StdpDopamineSynapse>(type.model), type.visits.value()) == values(rule_, visits_);
}

std::int64_t VisitsPairings::last_arrival(const SourceTrace& source, Step step) const {
  const std::int64_t slices = (std::int64_t{step} + visits_.slice - 1) / visits_.slice;
  const std::int64_t end = slices * visits_.slice;
  // The visit has seen none of the slice's spikes, so only the first of those finds its pairings.
  const bool is_first = source.last_step <= end - visits_.slice;
  if (!is_first || source.first == 0 || slices % visits_.deliver_interval != 0) return step;
  return std::min(end, std::int64_t{source.last_step} + horizon_);
}

void VisitsPairings::add(Learned& synapse, const SourceTrace& source, Step step, Step arrival) const {
  const auto [until_arrival, own_growth] = ahead(arrival - step);
  const double trace = source.first * math::exp(-((arrival - source.last_step) * step_ms_) / rule_.tau_plus);
  // Later rewards may not be known yet, so the level is taken from before the spike.
  const double level = one_step_.level_for(modulation_.gain_in(step)) * one_step_.level_decay;
  // This decays to the pairing's own jump, and what it gives the weight until then is taken off beforehand.
  const double own = rule_.A_plus * trace * own_growth;
  synapse.own += own;
  synapse.weight = modulator_.range.clamp(synapse.weight - own * until_arrival.gain(level));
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
