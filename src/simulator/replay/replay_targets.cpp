#include "simulator/replay/replay_targets.hpp"

#include "simulator/dynamics/spike_history.hpp"

namespace spikemux::sim {

ReplayTargets::ReplayTargets(const Model& model, std::span<const SourceId> neurons, std::size_t parts)
    : neurons_(neurons), history_(model, neurons), targets_(neurons.size()), gaps_(parts) {}

void ReplayTargets::load(std::uint32_t position, ByteView history) {
  ByteReader in(history);
  if (!in.empty()) history_.load(position, in);
}

void ReplayTargets::take(std::size_t part, std::span<const Interval> needed, const SpikeTrains& spikes) {
  const auto first = static_cast<std::uint32_t>(neurons_.size() * part / gaps_.size());
  const auto end = static_cast<std::uint32_t>(neurons_.size() * (part + 1) / gaps_.size());
  std::vector<Step> steps;
  std::size_t size = 0;
  for (std::uint32_t position = first; position < end; ++position) {
    if (!needed.empty()) history_.keep_only(position, needed);
    spikes.read(neurons_[position], steps);
    size += history_.impl().past[position].steps.size() + steps.size() + 1;
  }
  std::vector<Gap>& gaps = gaps_[part];
  gaps.clear();
  gaps.reserve(size);  // so that the pointers below hold
  const auto add_spike = [&](Step step, double trace) {
    gaps.back().end = step;
    gaps.push_back({.start = step, .trace = trace});
  };

  for (std::uint32_t position = first; position < end; ++position) {
    const PastSpikes& past = history_.impl().past[position];
    Target& target = targets_[position];
    target.exponent = history_.impl().recent[position].trace_exponent;
    target.first = &gaps.emplace_back();
    // No synapse asks for the traces that the history has forgotten.
    const std::size_t untraced = past.steps.size() - past.traces.size();
    for (std::size_t i = 0; i < past.steps.size(); ++i) {
      add_spike(static_cast<Step>(past.steps[i]), i < untraced ? 1 : past.traces[i - untraced]);
    }
    target.present = &gaps.back();
    spikes.read(neurons_[position], steps);
    for (const Step step : steps) {
      history_.add(position, step);
      add_spike(step, past.traces.back());
    }
    target.last = &gaps.back();
  }
}

}  // namespace spikemux::sim
