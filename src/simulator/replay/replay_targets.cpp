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
    size += history_.impl().past[position].steps.size() + steps.size() + 2;
  }
  if (gaps_[part].size() < size) gaps_[part] = LargeArray<Gap>(size + size / 8);
  Gap* next = gaps_[part].data();
  const auto add_spike = [&](Step step, double trace) {
    next[-1].end = step;
    *next++ = {Gap::target_done, trace};
  };

  for (std::uint32_t position = first; position < end; ++position) {
    const PastSpikes& past = history_.impl().past[position];
    TargetGaps& target = targets_[position];
    target.exponent = history_.impl().exponents[position];
    *next++ = {0, 0};
    *next++ = {Gap::target_done, 0};
    target.before.fill(0);
    std::copy_n(past.steps.rbegin(), std::min(past.steps.size(), target.before.size()),
                target.before.begin());
    // No synapse asks for the traces that the history has forgotten.
    const std::size_t untraced = past.steps.size() - past.traces.size();
    for (std::size_t i = 0; i < past.steps.size(); ++i) {
      add_spike(static_cast<Step>(past.steps[i]), i < untraced ? 1 : past.traces[i - untraced]);
    }
    target.present = next - 1;
    spikes.read(neurons_[position], steps);
    for (const Step step : steps) {
      history_.add(position, step);
      add_spike(step, past.traces.back());
    }
    target.spikes = static_cast<std::uint32_t>(steps.size());
  }
}

}  // namespace spikemux::sim
