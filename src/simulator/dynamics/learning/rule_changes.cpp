#include "simulator/dynamics/learning/rule_changes.hpp"

#include "simulator/dynamics/learning/modulation.hpp"

#include <algorithm>

namespace spikemux::sim {
namespace {

/// The step of the spike that a row's synapses pass.
Step step_of(const StdpBatch& batch, std::size_t row) {
  return std::bit_cast<std::array<Step, 2>>(batch.two_steps[row])[1];
}

/// Whether the neuron has fired after `earlier`, and by `now`. A history keeps the last such spike.
bool has_fired(const SpikeHistory::Impl& history, std::size_t target, std::int64_t earlier,
               std::int32_t now) {
  const std::int32_t newest = history.newest[target].step;
  if (newest <= now) return newest > earlier;
  const std::vector<std::int32_t>& steps = history.past[target].steps;
  const std::int32_t* next = first_after(steps.data(), steps.data() + steps.size(), now);
  return next != steps.data() && next[-1] > earlier;
}

}  // namespace

void RuleChanges::change_weights(const SteppedRule& rule) {
  std::fill_n(has_paired_.begin(), work_.batch->size, 0);
  for (std::size_t lane = 0; has_own() && lane < work_.batch->size; ++lane)
    owns_[lane] = own_after(weight_in_record(lane)).value;
  if (rule.state.modulator) std::fill_n(steps_.begin(), work_.batch->size, 0);
  pass_chains(rule);
  for (std::size_t nth = work_.rounds.size(); nth-- > 0;) {
    const double* traces = rule.state.has_slow_target ? work_.history.slow->of_newest(nth) : nullptr;
    pass_round(rule, work_.rounds[nth],
               [=](std::size_t /*i*/, std::size_t target) { return traces[target]; });
  }
  if (!rule.state.modulator) pass_forgotten_spikes(rule);
  let_source_traces_fall(rule);
  pass_source_spikes(rule);
}

void RuleChanges::load(std::span<const SynapseKey> keys) {
  for (std::size_t i = 0; i < keys.size(); ++i) {
    const std::size_t lane = synapse_of(keys[i]);
    columns_.weights[i] = work_.weights[lane];
    columns_.has_paired[i] = std::exchange(has_paired_[lane], 1);
  }
  if (!has_own()) return;
  for (std::size_t i = 0; i < keys.size(); ++i) columns_.owns[i] = owns_[synapse_of(keys[i])];
}

void RuleChanges::store(std::span<const SynapseKey> keys) {
  for (std::size_t i = 0; i < keys.size(); ++i) work_.weights[synapse_of(keys[i])] = columns_.weights[i];
  if (!has_own()) return;
  for (std::size_t i = 0; i < keys.size(); ++i) owns_[synapse_of(keys[i])] = columns_.owns[i];
}

template <class SlowTrace>
void RuleChanges::pass_round(const SteppedRule& rule, const Round& round, SlowTrace slow_trace) {
  const SourceTrace* sources = work_.batch->source_traces.data();
  const double exponent = rule.source_exponent;
  for (std::size_t first = 0; first < round.size; first += RuleColumns::capacity) {
    const std::size_t size = std::min(RuleColumns::capacity, round.size - first);
    const SynapseKey* keys = &round.keys[first];
    work_.fetch_some();
    load({keys, size});
    for (std::size_t i = 0; i < size; ++i)
      columns_.source_traces.set(i, sources[row_of(keys[i])].first, round.ages[first + i], exponent);
    if (rule.state.has_slow_target) {
      for (std::size_t i = 0; i < size; ++i)
        columns_.slow_target_traces[i] = slow_trace(first + i, target_of(work_.entries[synapse_of(keys[i])]));
    } else {
      std::fill_n(columns_.slow_target_traces.begin(), size, 0);
    }
    if (rule.state.modulator) advance_to_targets(rule, round, first, size);
    work_.fetch_some();
    columns_.source_traces.fall(size);
    columns_.pass_target_spikes(type(), size);
    work_.fetch_some();
    store({keys, size});
  }
}

/// Takes all chains forwards together, one spike at a time.
void RuleChanges::pass_chains(const SteppedRule& rule) {
  std::vector<Chain>& chains = work_.chains;
  Round& round = work_.of_chains;
  const SpikeHistory::Impl& history = work_.history;
  while (!chains.empty()) {
    round.size = chains.size();
    for (std::size_t i = 0; i < round.size; ++i) {
      round.keys[i] = chains[i].key;
      round.ages[i] = *chains[i].next - chains[i].origin;
    }
    pass_round(rule, round, [&](std::size_t i, std::size_t target) {
      return history.slow->of(target)[chains[i].next - history.past[target].steps.data()];
    });
    for (Chain& chain : chains) ++chain.next;
    std::erase_if(chains, [](const Chain& chain) { return chain.next == chain.end; });
  }
}

/// Those that came when the source's trace was 0.
void RuleChanges::pass_forgotten_spikes(const SteppedRule& rule) {
  const StdpBatch& batch = *work_.batch;
  Round& round = work_.of_chains;
  round.size = 0;
  for (std::size_t row = 0, first = 0; row < batch.row_count; first += batch.counts[row++]) {
    const SourceTrace& trace = batch.source_traces[row];
    const std::int64_t idle_steps =
        std::int64_t{step_of(batch, row)} - trace.last_step - rule.pairing_steps(trace);
    if (idle_steps <= 0) continue;
    for (std::size_t lane = first; lane < first + batch.counts[row]; ++lane) {
      const std::int32_t now = work_.nows[lane];
      round.keys[round.size] = work_.keys[lane];
      round.size += has_fired(work_.history, target_of(work_.entries[lane]), now - idle_steps, now) ? 1 : 0;
    }
  }
  for (std::size_t first = 0; first < round.size; first += RuleColumns::capacity) {
    const std::span keys(&round.keys[first], std::min(RuleColumns::capacity, round.size - first));
    load(keys);
    std::fill_n(columns_.source_traces.values.begin(), keys.size(), 0);
    std::fill_n(columns_.slow_target_traces.begin(), keys.size(), 0);
    columns_.pass_target_spikes(type(), keys.size());
    store(keys);
  }
}

void RuleChanges::let_source_traces_fall(const SteppedRule& rule) {
  const StdpBatch& batch = *work_.batch;
  for (std::size_t first = 0; first < batch.row_count; first += RuleColumns::capacity) {
    const std::size_t size = std::min(RuleColumns::capacity, batch.row_count - first);
    for (std::size_t i = 0; i < size; ++i) {
      const SourceTrace& trace = batch.source_traces[first + i];
      const Step gap = step_of(batch, first + i) - trace.last_step;
      columns_.source_traces.set(i, trace.first, gap, rule.source_exponent);
      columns_.second_source_traces.set(i, trace.second, gap, rule.second_source_exponent);
    }
    columns_.source_traces.fall(size);
    columns_.second_source_traces.fall(size);
    for (std::size_t i = 0; i < size; ++i)
      at_spike_[first + i] = {columns_.source_traces.values[i], columns_.second_source_traces.values[i]};
  }
}

inline void RuleChanges::advance(const Modulation& modulation, WeightRange range, std::size_t column,
                                 Step from, Step to) {
  Learned synapse = {columns_.weights[column], columns_.owns[column]};
  modulation.advance(synapse, from, to, range);
  columns_.weights[column] = synapse.weight;
  columns_.owns[column] = synapse.own;
}

void RuleChanges::advance_to_targets(const SteppedRule& rule, const Round& round, std::size_t first,
                                     std::size_t size) {
  const Modulation& modulation = *work_.batch->synapses.modulation;
  const WeightRange range = rule.state.modulator.value().range;
  const SourceTrace* sources = work_.batch->source_traces.data();
  for (std::size_t i = 0; i < size; ++i) {
    const SynapseKey& key = round.keys[first + i];
    const Step origin = sources[row_of(key)].last_step, step = origin + round.ages[first + i];
    if (step <= modulation.first()) columns_.source_traces.values[i] = 0;  // A catch-up has seen it.
    const Step before = std::exchange(steps_[synapse_of(key)], step);
    advance(modulation, range, i, std::max({before, origin, modulation.first()}), step);
  }
}

void RuleChanges::advance_to_sources(const SteppedRule& rule, std::size_t first, std::size_t size) {
  const StdpBatch& batch = *work_.batch;
  const Modulation& modulation = *batch.synapses.modulation;
  const WeightRange range = rule.state.modulator.value().range;
  for (std::size_t i = 0; i < size; ++i) {
    const std::size_t row = row_of(work_.keys[first + i]);
    advance(modulation, range, i,
            std::max({steps_[first + i], batch.source_traces[row].last_step, modulation.first()}),
            step_of(batch, row));
  }
}

void RuleChanges::pass_source_spikes(const SteppedRule& rule) {
  const StdpBatch& batch = *work_.batch;
  std::byte* stored = batch.base + batch.synapses.address_bytes;
  for (std::size_t first = 0; first < batch.size; first += RuleColumns::capacity) {
    const std::size_t size = std::min(RuleColumns::capacity, batch.size - first);
    work_.fetch_some();
    std::copy_n(&work_.weights[first], size, columns_.weights.begin());
    if (has_own()) std::copy_n(&owns_[first], size, columns_.owns.begin());
    std::copy_n(&work_.traces[first], size, columns_.target_traces.values.begin());
    std::copy_n(&has_paired_[first], size, columns_.has_paired.begin());
    for (std::size_t i = 0; i < size; ++i) {
      const auto [trace, second] = at_spike_[row_of(work_.keys[first + i])];
      columns_.source_traces.values[i] = trace;
      columns_.second_source_traces.values[i] = second;
    }
    if (rule.state.modulator) advance_to_sources(rule, first, size);
    columns_.pass_source_spikes(type(), size);
    float* delivered = work_.deliveries.weights + first;
    for (std::size_t i = 0; i < size; ++i) delivered[i] = static_cast<float>(columns_.weights[i]);
    for (std::size_t i = 0; i < size; ++i)
      std::memcpy(stored + work_.offsets[first + i], &columns_.weights[i], sizeof(double));
    for (std::size_t i = 0; has_own() && i < size; ++i)
      own_after(weight_in_record(first + i)).value = columns_.owns[i];
  }
}

}  // namespace spikemux::sim
