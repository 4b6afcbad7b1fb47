#include "simulator/replay/modulated_replayer.hpp"

namespace spikemux::sim {

ModulatedReplayer::ModulatedReplayer(const Model& model, const Modulation& modulation,
                                     const ReplayTargets& targets, const PartSpikes& spikes, SynapseType type)
    : targets_(targets),
      spikes_(spikes),
      type_(type),
      rule_(declared_state(targets.type(type)).value(), model.step_ms),
      catching_up_(targets.type(type), model.step_ms, modulation, targets.history()),
      catch_ups_(Modulation::catch_ups(model.synapse_types[type], spikes.steps())),
      batch_(model.step_ms) {}

void ModulatedReplayer::replay(const LearningRow& row) {
  list_passages(row.source, *row.trace);
  for (std::size_t i = 0; i < row.targets.size(); ++i)
    store(replay(row.targets[i], row.delays[i], learned_at(row.weights[i])), row.weights[i]);
}

void ModulatedReplayer::list_passages(SourceId source, SourceTrace trace) {
  spikes_.read(source, steps_);
  for (const Step step : steps_) batch_.add(targets_.type(type_), step, trace);
  passages_.clear();
  for (const Arrival& arrival : batch_.advance_all()) {
    const auto [first, second] = rule_.fallen(*arrival.before, arrival.step);
    passages_.push_back({*arrival.before, arrival.step, {first, second}});
  }
  passages_.push_back({trace, max_step});
}

Learned ModulatedReplayer::replay(std::uint32_t position, Step delay, Learned synapse) const {
  Step from = catching_up_.stored_step(passages_.front().before);
  auto catch_up = catch_ups_.begin();
  std::uint32_t round = 0;
  const Gap* gap = targets_.gap(targets_.gaps()[position].present);
  for (const Passage& passage : passages_) {
    const bool is_spike = &passage != &passages_.back();
    const CatchingUp::Ends ends = {passage.before, position, delay};
    for (; catch_up != catch_ups_.end() && (*catch_up < passage.step || !is_spike); ++catch_up) {
      synapse = catching_up_.between(std::exchange(from, *catch_up), *catch_up, ends, synapse);
      synapse.weight = targets_.rounds(type_).pass(position, round, from + 1.0, synapse.weight);
    }
    if (!is_spike) break;
    synapse = catching_up_.between(std::exchange(from, passage.step), passage.step, ends, synapse);
    synapse = catching_up_.at_delivery(ends, passage.step, synapse);
    const double now = static_cast<double>(passage.step) - delay;
    while (gap->end < now) ++gap;
    AtSourceSpike seen = passage.seen;
    seen.target_trace = targets_.trace_at(position, gap, now, rule_.state.target);
    visit_declared(targets_.type(type_), [&](const auto& rule) { rule.at_source_spike(synapse, seen); });
  }
  return synapse;
}

}  // namespace spikemux::sim
