#include "simulator/replay/replay_targets.hpp"

#include <fmt/format.h>

#include <numeric>

#include "simulator/dynamics/learning/needed_spikes.hpp"
#include "simulator/dynamics/learning/stdp_equations-inl.hpp"

namespace spikemux::sim {

ReplayTargets::ReplayTargets(const Model& model, std::span<const SourceId> neurons,
                             std::span<const std::uint32_t> positions, SpikeHistory& history)
    : model_(model),
      neurons_(neurons),
      positions_(positions),
      factors_(model, neurons.size()),
      types_(model.synapse_types.size()),
      rounds_(types_.size()),
      history_(history),
      targets_(neurons.size()),
      firsts_(neurons.size() + 1) {}

double ReplayTargets::predict_bytes(const Model& model, double spikes) {
  return sizeof(TargetGaps) + sizeof(std::size_t) +
         (spikes + 1) * (sizeof(Gap) + (has_slow_traces(model) ? sizeof(double) : 0));
}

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
  const auto is_too_late = [&] { return gap->trace != 0 && gap->start >= now; };
  if (is_too_late()) --gap;
  // A volley may have any number of spikes in that step.
  if (is_too_late())
    gap = std::ranges::lower_bound(gaps_of(position).data() + 1, gap, now, {}, &Gap::start) - 1;
  return HWY_NAMESPACE::decayed(counting == Counting::all ? gap->trace : std::min(gap->trace, 1.0),
                                std::max(0.0, now - gap->start) * exponents()[position]);
}

void ReplayTargets::take(const PartSpikes& spikes, const NeededSpikes* only, Workers* workers) {
  const auto for_each_target = [&](const auto& visit) {
    const auto take_part = [&, parts = workers != nullptr ? workers->size() : 1](Worker part) {
      std::vector<Step> steps;
      for (std::size_t nth = positions_.size() * part / parts; nth < positions_.size() * (part + 1) / parts;
           ++nth) {
        spikes.read(neurons_[positions_[nth]], steps);
        visit(positions_[nth], steps);
      }
    };
    workers != nullptr ? workers->run(take_part) : take_part(0);
  };
  std::ranges::fill(firsts_, 0);
  for_each_target([&](std::uint32_t position, std::span<const Step> steps) {
    firsts_[position + 1] =
        (only != nullptr ? only->count(position) : history_.impl().past[position].steps.size()) +
        steps.size() + 1;
  });
  std::partial_sum(firsts_.begin(), firsts_.end(), firsts_.begin());
  make_room();
  for_each_target(
      [&](std::uint32_t position, std::span<const Step> steps) { fill_gaps(position, steps, only); });
}

void ReplayTargets::make_room() {
  const std::size_t size = firsts_.back();
  if (size > std::numeric_limits<GapPlace>::max() / place_of_gap(1))
    throw InputError(
        fmt::format("{} spikes are too many for one process to replay at once: use more processes", size));
  if (size <= gaps_.size()) return;
  gaps_ = {};
  slow_traces_ = {};
  gaps_ = LargeArray<Gap>(size + size / 8);
  if (history_.impl().slow) slow_traces_ = LargeArray<double>(gaps_.size());
}

void ReplayTargets::fill_gaps(std::uint32_t position, std::span<const Step> steps, const NeededSpikes* only) {
  const std::optional<SlowTraces>& slow = history_.impl().slow;
  const PastSpikes& past = history_.impl().past[position];
  const std::size_t oldest = firsts_[position];
  std::size_t last = oldest;
  gaps_[last] = {};
  const auto add_spike = [&](std::size_t nth) {
    Gap& ended = gaps_[last];
    ended.end = past.steps[nth];
    if (slow) slow_traces_[last] = slow->of(position)[nth];
    // No synapse asks for the traces that the history has forgotten.
    const std::size_t later = past.steps.size() - 1 - nth;
    gaps_[++last] = {later < past.traces.size() ? past.traces[past.traces.size() - 1 - later] : 1, ended.end};
  };
  if (only != nullptr) {
    only->for_each(position, add_spike);
  } else {
    for (std::size_t nth = 0; nth < past.steps.size(); ++nth) add_spike(nth);
  }
  TargetGaps& target = targets_[position];
  target.present = place_of_gap(last);
  target.before.fill(no_spike);
  for (std::size_t back = 0; back < std::min(target.before.size(), last - oldest); ++back)
    target.before[back] = gaps_[last - back].start;
  for (const Step step : steps) {
    history_.add(position, step);
    add_spike(past.steps.size() - 1);
  }
}

}  // namespace spikemux::sim
