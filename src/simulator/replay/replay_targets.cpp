#include "simulator/replay/replay_targets.hpp"

#include "simulator/dynamics/learning/needed_spikes.hpp"
#include "simulator/dynamics/learning/stdp_equations-inl.hpp"

namespace spikemux::sim {

ReplayTargets::ReplayTargets(const Model& model, std::span<const SourceId> neurons,
                             std::span<const std::uint32_t> positions, SpikeHistory& history,
                             std::size_t groups)
    : model_(model),
      neurons_(neurons),
      positions_(positions),
      factors_(model, neurons.size()),
      types_(model.synapse_types.size()),
      rounds_(types_.size()),
      history_(history),
      targets_(neurons.size()),
      gaps_(groups),
      traces_before_(groups),
      all_gaps_(neurons.size()),
      present_traces_before_(neurons.size()),
      slow_distances_(history_.impl().slow ? neurons.size() : 0) {}

void ReplayTargets::tabulate_decays() { decays_ = history_.impl().decays(); }
std::span<const double> ReplayTargets::exponents() const { return history_.impl().exponents; }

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

void ReplayTargets::take(std::size_t group, const PartSpikes& spikes, const NeededSpikes* only) {
  const std::size_t first = positions_.size() * group / gaps_.size();
  const std::span positions =
      positions_.subspan(first, positions_.size() * (group + 1) / gaps_.size() - first);
  std::vector<Step> steps;
  std::size_t size = 0;
  for (const std::uint32_t position : positions) {
    spikes.read(neurons_[position], steps);
    size += (only != nullptr ? only->count(position) : history_.impl().past[position].steps.size()) +
            steps.size() + 2;
  }
  const std::optional<SlowTraces>& slow = history_.impl().slow;
  if (traces_before_[group].size() < size) {
    gaps_[group] = {};
    gaps_[group] = LargeArray<Gap>((size + size / 8) * (slow ? 2 : 1));
    traces_before_[group] = LargeArray<double>(size + size / 8);
  }
  Gap* next = gaps_[group].data();

  for (const std::uint32_t position : positions) {
    const PastSpikes& past = history_.impl().past[position];
    const auto add_spike = [&](std::size_t nth) {
      // No synapse asks for the traces that the history has forgotten.
      const std::size_t later = past.steps.size() - 1 - nth;
      next[-1].end = past.steps[nth];
      if (slow) next[size - 1] = {slow->of(position)[nth]};
      *next++ = {Gap::never, later < past.traces.size() ? past.traces[past.traces.size() - 1 - later] : 1};
    };
    Gap* const oldest = next + 1;
    *next++ = {0, 0};
    *next++ = {Gap::never, 0};
    if (only != nullptr) {
      only->for_each(position, add_spike);
    } else {
      for (std::size_t nth = 0; nth < past.steps.size(); ++nth) add_spike(nth);
    }
    TargetGaps& target = targets_[position];
    target.present = next - 1;
    target.before.fill(0);
    const Gap* ended = target.present;
    for (auto step = target.before.begin(); step != target.before.end() && ended != oldest; ++step)
      *step = static_cast<std::int32_t>((--ended)->end);
    spikes.read(neurons_[position], steps);
    for (const Step step : steps) {
      history_.add(position, step);
      add_spike(past.steps.size() - 1);
    }
    all_gaps_[position] = {oldest, next};

    if (slow) {
      slow_distances_[position] = size;
      next[size - 1] = {};
    }
    double* before = &traces_before_[group][oldest - gaps_[group].data()];
    present_traces_before_[position] = before + (target.present - oldest);
    *before = 0;
    for (const Gap* gap = oldest; gap + 1 != next; ++gap, ++before) {
      const double length = gap->end - gap[-1].end;
      before[1] = length == 0 ? *before : HWY_NAMESPACE::decayed(gap->trace, length * exponents()[position]);
    }
  }
}

}  // namespace spikemux::sim
