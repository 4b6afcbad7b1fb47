#include "simulator/replay/rule_replayer.hpp"

#include "simulator/dynamics/learning/stdp_equations-inl.hpp"

namespace spikemux::sim {
namespace {

/// When there are so many, all lanes are emptied, and the sources forgotten.
constexpr std::size_t usual_passages = 1 << 15;

}  // namespace

void RuleReplayer::add(const LearningRow& row) {
  KnownSource known = known_[row.source % replay_window];
  if (known.source != row.source || row.type != type_) known = know(row.type, row.source);
  if (catching_up_) return replay_modulated(row, known);
  const ReplayedRounds& rounds = targets_.rounds(row.type);
  if (known.first == known.end) return rounds.pass_all(row);

  const double previous = passages_[known.first].before.last_step;
  for (std::size_t i = 0; i < row.targets.size(); ++i) {
    while (lanes_.size() == RuleColumns::capacity) take_turn();
    const double delay = row.delays[i];
    const Gap* gap = targets_.gaps()[row.targets[i]].present;
    // The first gap starts at 0, so the search ends there.
    while (gap[-1].end > std::max(0.0, previous - delay)) --gap;
    WeightInRecord& home = row.weights[i];
    const Learned learned = {home.value, rule_->state.own ? own_after(home).value : 0};
    lanes_.push_back({&home, learned, gap, delay, row.targets[i], known.first, known.end, 0, false});
    if (rounds.any()) pass_rounds(lanes_.back());
  }
}

RuleReplayer::KnownSource RuleReplayer::know(SynapseType type, SourceId source) {
  const SynapseTypeSpec& spec = model_.synapse_types[type];
  if (type != type_ || passages_.size() >= usual_passages) {
    finish();
    type_ = type;
    rule_.emplace(declared_state(spec).value(), model_.step_ms);
    catching_up_.reset();
    if (const Modulation* modulation = sources_.modulations().find(type)) {
      catching_up_.emplace(targets_.type(type), model_.step_ms, *modulation, targets_.history());
      catch_ups_ = Modulation::catch_ups(spec, spikes_.steps());
    }
  }
  spikes_.read(source, steps_);
  SourceTrace trace = sources_.trace(type, source);
  for (const Step step : steps_) batch_.add(spec, step, trace);
  const auto first = static_cast<std::uint32_t>(passages_.size());
  for (const Arrival& arrival : batch_.advance_all()) passages_.push_back({*arrival.before, arrival.step});
  passages_.push_back({trace, max_step});
  return known_[source % replay_window] = {source, first, static_cast<std::uint32_t>(passages_.size() - 1)};
}

void RuleReplayer::replay_modulated(const LearningRow& row, KnownSource known) {
  const CatchingUp& catching_up = catching_up_.value();
  for (std::size_t i = 0; i < row.targets.size(); ++i) {
    const std::uint32_t position = row.targets[i];
    Learned synapse = learned_at(row.weights[i]);
    Step from = catching_up.stored_step(passages_[known.first].before);
    auto catch_up = catch_ups_.begin();
    std::uint32_t round = 0;
    const Gap* gap = targets_.gaps()[position].present;
    for (std::uint32_t passage = known.first;; ++passage) {
      const auto& [before, step] = passages_[passage];
      const CatchingUp::Ends ends = {before, position, row.delays[i]};
      for (; catch_up != catch_ups_.end() && (*catch_up < step || passage == known.end); ++catch_up) {
        synapse = catching_up.between(std::exchange(from, *catch_up), *catch_up, ends, synapse);
        synapse.weight = targets_.rounds(type_).pass(position, round, from + 1.0, synapse.weight);
      }
      if (passage == known.end) break;
      synapse = catching_up.between(std::exchange(from, step), step, ends, synapse);
      const double now = static_cast<double>(step) - ends.delay;
      while (gap->end < now) ++gap;
      while (gap->trace != 0 && gap[-1].end >= now) --gap;
      const auto fallen = [](double trace, double steps, double exponent) {
        return trace == 0 ? 0 : HWY_NAMESPACE::decayed(trace, steps * exponent);
      };
      const AtSourceSpike seen = {
          fallen(before.first, step - before.last_step, rule_->source_exponent),
          fallen(before.second, step - before.last_step, rule_->second_source_exponent),
          fallen(rule_->state.target == Counting::all ? gap->trace : std::min(gap->trace, 1.0),
                 now - gap[-1].end, targets_.exponents()[position])};
      visit_declared(targets_.type(type_), [&](const auto& rule) { rule.at_source_spike(synapse, seen); });
    }
    sim::store(synapse, row.weights[i]);
  }
}

void RuleReplayer::finish() {
  while (!lanes_.empty()) take_turn();
  passages_.clear();
  known_.assign(replay_window, {});
}

void RuleReplayer::take_turn() {
  pass_target_spikes();
  pass_source_spikes();
  if (targets_.rounds(type_).any()) {
    for (Lane& lane : lanes_) pass_rounds(lane);
  }
  for (std::size_t i = lanes_.size(); i-- > 0;) {
    if (lanes_[i].passage != lanes_[i].end) continue;
    lanes_[i].home->value = lanes_[i].learned.weight;
    if (rule_->state.own) own_after(*lanes_[i].home).value = lanes_[i].learned.own;
    lanes_[i] = lanes_.back();
    lanes_.pop_back();
  }
}

void RuleReplayer::pass_rounds(Lane& lane) const {
  const double step = lane.passage != lane.end ? passages_[lane.passage].step : ReplayedRounds::never;
  lane.learned.weight = targets_.rounds(type_).pass(lane.position, lane.round, step, lane.learned.weight);
}

RuleReplayer::Lane& RuleReplayer::load(std::size_t i) {
  Lane& lane = *chosen_[i];
  columns_.weights[i] = lane.learned.weight;
  columns_.owns[i] = lane.learned.own;
  columns_.has_paired[i] = lane.has_paired ? 1 : 0;
  return lane;
}

void RuleReplayer::store(std::size_t size) {
  for (std::size_t i = 0; i < size; ++i) chosen_[i]->learned = {columns_.weights[i], columns_.owns[i]};
}

void RuleReplayer::pass_target_spikes() {
  std::size_t size = 0;
  for (Lane& lane : lanes_) {
    chosen_[size] = &lane;
    size += is_targets_turn(lane) ? 1 : 0;
  }
  for (std::size_t i = 0; i < size; ++i) {
    Lane& lane = load(i);
    const SourceTrace& before = passages_[lane.passage].before;
    const double age = lane.target->end + lane.delay - before.last_step;
    const bool pairs = age <= rule_->pairing_steps(before);
    lane.has_paired = true;
    columns_.source_traces.set(i, pairs ? before.first : 0, age, rule_->source_exponent);
    columns_.slow_target_traces[i] =
        pairs && rule_->state.has_slow_target ? targets_.slow_trace_at_end(lane.position, lane.target) : 0;
    ++lane.target;
    while (!pairs && is_targets_turn(lane)) ++lane.target;  // One call stands for all that do not pair.
  }
  columns_.source_traces.fall(size);
  columns_.pass_target_spikes(targets_.type(type_), size);
  store(size);
}

void RuleReplayer::pass_source_spikes() {
  std::size_t size = 0;
  for (Lane& lane : lanes_) {
    chosen_[size] = &lane;
    size += is_targets_turn(lane) ? 0 : 1;
  }
  const double* exponents = targets_.exponents().data();
  const bool counts_all = rule_->state.target == Counting::all;
  for (std::size_t i = 0; i < size; ++i) {
    Lane& lane = load(i);
    const auto& [before, step] = passages_[lane.passage++];
    const double now = step - lane.delay;
    const Gap* gap = lane.target;
    while (gap->trace != 0 && gap[-1].end >= now) --gap;  // A spike of this very step does not count yet.
    lane.has_paired = false;
    columns_.source_traces.set(i, before.first, step - before.last_step, rule_->source_exponent);
    columns_.second_source_traces.set(i, before.second, step - before.last_step,
                                      rule_->second_source_exponent);
    columns_.target_traces.set(i, counts_all ? gap->trace : std::min(gap->trace, 1.0),
                               std::max(0.0, now - gap[-1].end), exponents[lane.position]);
  }
  for (FallingTraces* traces :
       {&columns_.source_traces, &columns_.second_source_traces, &columns_.target_traces})
    traces->fall(size);
  columns_.pass_source_spikes(targets_.type(type_), size);
  store(size);
}

}  // namespace spikemux::sim
