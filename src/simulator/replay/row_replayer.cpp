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

}  // namespace

void RowReplayer::add(const LearningRow& row) {
  if (is_declared(model_.synapse_types[row.type])) {
    if (!declared_) declared_.emplace(model_, sources_, targets_, spikes_);
    return declared_->add(row);
  }
  KnownSource known = known_[row.source % replay_window];
  if (known.source != row.source || row.type != type_) known = know(row.type, row.source);
  if (known.first_gap == 0) return targets_.rounds(row.type).pass_all(row);
  const Gap* const source = &source_gaps_[known.first_gap];
  const ReplayTargets::TargetGaps* const gaps = targets_.gaps().data();
  const LearningRow own = row;  // which the stores cannot alias
  for (std::size_t i = 0; i < own.targets.size();) {
    const std::size_t end = std::min(own.targets.size(), i + waiting_.size() - waiting_count_);
    WaitingSynapse* next = &waiting_[std::exchange(waiting_count_, waiting_count_ + end - i)];
    for (; i < end; ++i) {
      prefetch(gaps + own.targets[i]);
      *next++ = {&own.weights[i], source, own.targets[i], own.delays[i]};
    }
    if (waiting_count_ == waiting_.size()) admit_waiting();
  }
}

void RowReplayer::admit_waiting() {
  admit(type_, model_.step_ms, targets_, {waiting_.data(), std::exchange(waiting_count_, 0)}, lanes_);
}

RowReplayer::KnownSource RowReplayer::know(SynapseType type, SourceId source) {
  spikes_.read(source, steps_);
  const std::size_t gaps = steps_.size() + 2;
  if (type != type_ || source_gaps_.size() + gaps > source_gaps_.capacity()) {
    finish_pair_stdp();
    type_ = type;
    visit_pair_stdp(targets_.type(type_),
                    [&](const auto& synapse) { rule_.emplace(synapse, model_.step_ms); });
    source_gaps_.reserve(std::max(usual_source_gaps, gaps));
  }
  const SourceTrace& trace = sources_.trace(type, source);
  const auto first_gap = static_cast<std::uint32_t>(source_gaps_.size() + 1);
  if (!steps_.empty()) add_source_gaps(trace);
  return known_[source % replay_window] = {source, steps_.empty() ? 0 : first_gap};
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
  source_gaps_.push_back({Gap::never, 0});
}

void RowReplayer::finish() {
  finish_pair_stdp();
  if (declared_) declared_->finish();
}

void RowReplayer::finish_pair_stdp() {
  admit_waiting();
  empty_lanes(type_, model_.step_ms, targets_, lanes_);
  source_gaps_.clear();
  known_.assign(replay_window, {});
}

}  // namespace spikemux::sim
