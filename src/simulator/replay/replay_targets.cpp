#include "simulator/replay/replay_targets.hpp"

#include "simulator/dynamics/learning/spike_history.hpp"
#include "simulator/dynamics/learning/stdp_equations-inl.hpp"

namespace spikemux::sim {

ReplayTargets::ReplayTargets(const Model& model, std::span<const SourceId> neurons, std::size_t parts)
    : model_(model),
      neurons_(neurons),
      factors_(model, neurons.size()),
      types_(model.synapse_types),
      rounds_(types_.size()),
      history_(model, neurons),
      targets_(neurons.size()),
      gaps_(parts),
      traces_before_(parts),
      present_traces_before_(neurons.size()),
      slow_distances_(history_.impl().slow ? neurons.size() : 0) {}

void ReplayTargets::tabulate_decays() { decays_ = history_.impl().decays(); }
std::span<const double> ReplayTargets::exponents() const { return history_.impl().exponents; }

void ReplayTargets::load(std::uint32_t position, ByteView history) {
  ByteReader in(history);
  if (!in.empty()) history_.load(position, in);
}

void ReplayTargets::load_factors(std::uint32_t position, const Past& past, ByteView item) {
  factors_.load(position, item, RoundFactors::count(model_, past.base_step, past.step));
}

void ReplayTargets::begin(Interval steps, Step last_of_stage) {
  for (SynapseType type = 0; type < types_.size(); ++type) {
    types_[type] = model_.synapse_types[type].in_step(steps.first);
    rounds_[type] = {type, types_[type], steps, factors_, last_of_stage, neurons_.size()};
  }
}

double ReplayTargets::trace_at(std::uint32_t position, const Gap* gap, double now, Counting counting) const {
  while (gap->trace != 0 && gap[-1].end >= now) --gap;
  return HWY_NAMESPACE::decayed(counting == Counting::all ? gap->trace : std::min(gap->trace, 1.0),
                                std::max(0.0, now - gap[-1].end) * exponents()[position]);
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
  const std::optional<SlowTraces>& slow = history_.impl().slow;
  if (traces_before_[part].size() < size) {
    gaps_[part] = LargeArray<Gap>((size + size / 8) * (slow ? 2 : 1));
    traces_before_[part] = LargeArray<double>(size + size / 8);
  }
  Gap* next = gaps_[part].data();
  const auto add_spike = [&](Step step, double trace) {
    next[-1].end = step;
    *next++ = {Gap::never, trace};
  };

  for (std::uint32_t position = first; position < end; ++position) {
    const PastSpikes& past = history_.impl().past[position];
    TargetGaps& target = targets_[position];
    Gap* const oldest = next + 1;
    *next++ = {0, 0};
    *next++ = {Gap::never, 0};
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

    if (slow) {
      slow_distances_[position] = size;
      for (Gap* beside = oldest + size; const double trace : slow->of(position)) *beside++ = {trace};
      next[size - 1] = {};
    }
    double* before = &traces_before_[part][oldest - gaps_[part].data()];
    present_traces_before_[position] = before + (target.present - oldest);
    *before = 0;
    for (const Gap* gap = oldest; gap + 1 != next; ++gap, ++before) {
      const double length = gap->end - gap[-1].end;
      before[1] = length == 0 ? *before : HWY_NAMESPACE::decayed(gap->trace, length * exponents()[position]);
    }
  }
}

}  // namespace spikemux::sim
