#include "simulator/replay/row_replayer.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "simulator/numerics/math.hpp"
#include "spikemux/prefetch.hpp"

namespace spikemux::sim {
namespace {

/// When so many are full, all waiting synapses must go, in vectors that are partly empty.
constexpr std::size_t usual_source_gaps = 1 << 16;
/// A target is prefetched so many synapses ahead.
constexpr std::size_t lead = 24;
/// So many cache lines of each target's gaps are prefetched. A fixed number takes no branch.
constexpr std::ptrdiff_t fetched_lines = 6;
constexpr std::ptrdiff_t gaps_a_line = 64 / sizeof(Gap);

}  // namespace

void RowReplayer::add(const LearningRow& row) {
  for (const std::uint32_t target : row.targets.first(std::min(lead, row.targets.size())))
    prefetch(&targets_[target]);
  const KnownSource& known = known_[row.source % window];
  const auto [source, last_passed, source_spikes, first_gap] =
      known.source == row.source && row.type == type_ ? known : know(row.type, row.source);
  if (source_spikes == 0) return;
  const Gap* const source_gap = &source_gaps_[first_gap];
  for (std::size_t i = 0; i < row.targets.size(); ++i) {
    prefetch(&targets_[row.targets[std::min(i + lead, row.targets.size() - 1)]]);
    const ReplayTargets::TargetGaps& target = targets_[row.targets[i]];
    // The target's later spikes have not yet potentiated. Its first gap starts at 0, so the search ends
    // there.
    const Step seen = last_passed - std::min(last_passed, row.delays[i]);
    std::uint32_t earlier = 0;
    for (const Step step : target.before) earlier += step > seen ? 1 : 0;
    if (earlier == target.before.size()) {
      while ((target.present - earlier - 1)->end > seen) ++earlier;
    }
    const Gap* const target_gap = target.present - earlier;
    const Gap* const last_gap = target.present + target.spikes;
    for (std::ptrdiff_t line = 0; line < fetched_lines; ++line) {
      prefetch(target_gap + std::min(line * gaps_a_line - 1, last_gap - target_gap));
    }

    const std::uint32_t turns = source_spikes + earlier + target.spikes;
    WaitingSynapses& group = group_for(turns);
    const std::uint32_t lane = group.size++;
    group.turns = std::max(group.turns, turns);
    group.weights[lane] = &row.weights[i];
    group.lanes.weights[lane] = row.weights[i].value;
    group.lanes.target_exponents[lane] = target.exponent;
    group.lanes.delays[lane] = row.delays[i];
    group.lanes.sources[lane] = source_gap;
    group.lanes.targets[lane] = target_gap;
    if (lane + 1 == Lanes::size) run(group);
  }
}

RowReplayer::KnownSource RowReplayer::know(SynapseType type, SourceId source) {
  spikes_.read(source, steps_);
  const std::size_t gaps = steps_.size() + 2;
  if (type != type_ || source_gaps_.size() + gaps > source_gaps_.capacity()) {
    finish();
    type_ = type;
    visit_learning(model_.synapse_types[type_],
                   [&](const auto& synapse) { rule_.emplace(synapse, model_.step_ms); });
    source_gaps_.reserve(std::max(usual_source_gaps, gaps));
  }
  const SourceTrace& trace = sources_.trace(type, source);
  const auto first_gap = static_cast<std::uint32_t>(source_gaps_.size() + 1);
  if (!steps_.empty()) add_source_gaps(trace);
  return known_[source % window] = {source, trace.last_step, static_cast<std::uint32_t>(steps_.size()),
                                    first_gap};
}

void RowReplayer::add_source_gaps(SourceTrace trace) {
  const StdpTraceRule rule = *rule_;
  decays_.resize(steps_.size());
  double* exponents = decays_.data();
  Step previous = trace.last_step;
  for (const Step step : steps_)
    rule.list_exponents((step - std::exchange(previous, step)) * model_.step_ms, exponents);
  math::exp(decays_);

  source_gaps_.push_back({static_cast<double>(trace.last_step)});
  const double* decays = decays_.data();
  for (const Step step : steps_) {
    source_gaps_.push_back({static_cast<double>(step), rule.gain(trace)});
    rule.advance(std::exchange(trace.last_step, step), step, decays, trace);
  }
  source_gaps_.push_back({Gap::source_done, 0});
}

/// Up to 64 turns, each number has a group. Larger ones share it with those within a 32nd.
RowReplayer::WaitingSynapses& RowReplayer::group_for(std::uint32_t turns) {
  std::size_t index = turns;
  if (turns >= 64) {
    const unsigned shift = std::bit_width(turns) - 6;
    index = 32 * shift + (turns >> shift);
  }
  if (index >= groups_.size()) groups_.resize(index + 1);
  return groups_[index];
}

void RowReplayer::finish() {
  for (WaitingSynapses& group : groups_) {
    if (group.size == 0) continue;
    Lanes& lanes = group.lanes;
    // The idle lanes keep old numbers, which do no harm, but need gaps to read.
    std::fill(lanes.sources.begin() + group.size, lanes.sources.end(), lanes.sources.front());
    std::fill(lanes.targets.begin() + group.size, lanes.targets.end(), lanes.targets.front());
    run(group);
  }
  source_gaps_.clear();
  known_.assign(window, {});
}

void RowReplayer::run(WaitingSynapses& group) const {
  take_turns(model_.synapse_types[type_], model_.step_ms, std::exchange(group.turns, 0), group.lanes);
  for (std::uint32_t lane = 0; lane < group.size; ++lane)
    group.weights[lane]->value = group.lanes.weights[lane];
  group.size = 0;
}

}  // namespace spikemux::sim
