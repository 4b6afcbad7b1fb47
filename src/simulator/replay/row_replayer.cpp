#include "simulator/replay/row_replayer.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "simulator/dynamics/neuron_parameters.hpp"
#include "simulator/dynamics/vectors/subgroup_values.hpp"
#include "simulator/numerics/math.hpp"
#include "spikemux/prefetch.hpp"

namespace spikemux::sim {
namespace {

/// When so many are full, all waiting synapses must go, in vectors that are partly empty.
constexpr std::size_t usual_source_gaps = 1 << 16;

}  // namespace

void RowReplayer::add(const LearningRow& row) {
  if (model_.synapse_types[row.type].transmitter)
    return modulated_.try_emplace(row.type, model_, *modulations_.find(row.type), targets_, spikes_, row.type)
        .first->second.replay(row);
  KnownSource known = known_[row.source % replay_window];
  if (known.source != row.source || row.type != type_) known = know(row);
  if (known.first_gap == none) return targets_.rounds(row.type).pass_all(row);
  const GapPlace source = known.first_gap;
  const std::int32_t last_spike = gap_at(source_gaps_.data(), source)->start & ~Lanes::last_gap;
  const ReplayTargets::TargetGaps* const gaps = targets_.gaps().data();
  const LearningRow own = row;  // which the stores cannot alias
  for (std::size_t i = 0; i < own.targets.size();) {
    const std::size_t end = std::min(own.targets.size(), i + waiting_.size() - waiting_count_);
    WaitingSynapse* next = &waiting_[std::exchange(waiting_count_, waiting_count_ + end - i)];
    for (; i < end; ++i) {
      prefetch(gaps + own.targets[i]);
      *next++ = {&own.weights[i], source, own.targets[i], own.delays[i],
                 last_spike - static_cast<std::int32_t>(own.delays[i])};
    }
    if (waiting_count_ == waiting_.size()) admit_waiting();
  }
}

const SourceTrace& RowReplayer::trace_after(const LearningRow& row) const {
  return model_.synapse_types[row.type].transmitter ? modulated_.at(row.type).trace_after()
                                                    : afterwards_[row.source % replay_window].trace;
}

Step RowReplayer::quiet_until(const LearningRow& row) {
  Step& step = afterwards_[row.source % replay_window].quiet_until;
  if (step == 0) step = spikes_.quiet_until(row.source, steps_);
  return step;
}

void RowReplayer::admit_waiting() {
  admit(type_, targets_, {waiting_.data(), std::exchange(waiting_count_, 0)}, lanes_);
}

RowReplayer::KnownSource RowReplayer::know(const LearningRow& row) {
  const SynapseType type = row.type;
  const SourceId source = row.source;
  spikes_.read(source, steps_);
  const std::size_t gaps = steps_.size();
  if (type != type_ || used_gaps_ + gaps > source_gaps_.size()) {
    finish();
    type_ = type;
    rule_.reset();
    declared_.reset();
    visit_pair_stdp(targets_.type(type),
                    [&](const auto& synapse) { rule_.emplace(synapse, model_.step_ms); });
    if (!rule_) declared_.emplace(declared_state(targets_.type(type)).value(), model_.step_ms);
    lanes_.rule = declared_ ? &*declared_ : nullptr;
    lanes_.horizon = declared_ ? declared_->horizon : rule_->horizon;
    lanes_.source_exponent =
        declared_ ? declared_->source_exponent : trace_exponent(model_.step_ms, rule_->tau_plus);
    // It begins small, since a reader of weights makes many replayers.
    source_gaps_.resize(std::max(std::min(usual_source_gaps, 2 * source_gaps_.size() + 512), gaps));
    fallen_traces_.resize(declared_ ? source_gaps_.size() : 0);
    lanes_.source_gaps = source_gaps_.data();
    lanes_.fallen_traces = fallen_traces_.data();
  }
  SourceTrace& trace = (afterwards_[source % replay_window] = {*row.trace}).trace;
  KnownSource& known = known_[source % replay_window] = {source};
  if (steps_.empty()) return known;
  known.first_gap = place_of_gap(used_gaps_);
  declared_ ? add_declared_gaps(trace) : add_source_gaps(trace);
  source_gaps_[used_gaps_ - 1].start |= Lanes::last_gap;
  return known;
}

void RowReplayer::add_gap(double trace, Step start, Step end) {
  source_gaps_[used_gaps_++] = {trace, static_cast<std::int32_t>(start), static_cast<std::int32_t>(end)};
}

void RowReplayer::add_declared_gaps(SourceTrace& trace) {
  for (const Step step : steps_) batch_.add(targets_.type(type_), step, trace);
  for (const Arrival& arrival : batch_.advance_all()) {
    fallen_traces_[used_gaps_] = declared_->fallen(*arrival.before, arrival.step);
    add_gap(arrival.before->first, arrival.before->last_step, arrival.step);
  }
}

void RowReplayer::add_source_gaps(SourceTrace& trace) {
  const StdpTraceRule rule = *rule_;
  decays_.assign(padded(steps_.size()), 0);  // whole vectors are the quickest
  double* exponents = decays_.data();
  Step previous = trace.last_step;
  for (const Step step : steps_)
    rule.list_exponents((step - std::exchange(previous, step)) * model_.step_ms, exponents);
  math::exp(decays_);

  const double* decays = decays_.data();
  for (const Step step : steps_) {
    add_gap(rule.gain(trace), trace.last_step, step);
    rule.advance(std::exchange(trace.last_step, step), step, decays, trace);
  }
}

void RowReplayer::finish() {
  admit_waiting();
  empty_lanes(type_, targets_, lanes_);
  used_gaps_ = 0;
  known_.assign(replay_window, {});
}

}  // namespace spikemux::sim
