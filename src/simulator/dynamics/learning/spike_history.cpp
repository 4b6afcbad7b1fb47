#include "simulator/dynamics/learning/spike_history.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "simulator/dynamics/learning/needed_spikes.hpp"
#include "simulator/dynamics/learning/stdp_equations-inl.hpp"
#include "simulator/dynamics/neuron_parameters.hpp"
#include "simulator/model/branches/lineage.hpp"
#include "simulator/wiring/wiring.hpp"
#include "spikemux/errors.hpp"
#include "spikemux/prefetch.hpp"

namespace spikemux::sim {

namespace {

/// Drops all but the last `kept`.
template <class T>
void keep_last(std::vector<T>& values, std::size_t kept) {
  values.erase(values.begin(), values.end() - std::min(kept, values.size()));
}

/// The trace just after a further spike.
double trace_after(const NewestSpikes& last, Step step, double exponent) {
  const auto age = static_cast<double>(std::int64_t{step} - last.step);
  return HWY_NAMESPACE::decayed(last.trace, age * exponent) + 1;
}

/// The one exponent of those neurons in whose populations synapses learn.
std::optional<double> common_exponent(const Model& model, std::span<const SourceId> neurons,
                                      std::span<const double> exponents) {
  std::vector<bool> is_target(model.populations.size());
  for (const Projection& projection : model.projections) {
    const NeuronRange targets = projection.targets;
    if (!learns(model.synapse_types[projection.type]) || targets.size == 0) continue;
    std::fill(is_target.begin() + find_population(model.populations, targets.first),
              is_target.begin() + find_population(model.populations, targets.first + targets.size - 1) + 1,
              true);
  }
  std::optional<double> common;
  for (std::size_t i = 0; i < neurons.size(); ++i) {
    if (common == exponents[i] || !is_target[find_population(model.populations, neurons[i])]) continue;
    if (common) return std::nullopt;
    common = exponents[i];
  }
  return common;
}

LargeArray<double> decays_by_age(double exponent) {
  constexpr double most = 1 << 18;
  const double oldest = std::ceil(HWY_NAMESPACE::vanishing_exponent / exponent) + 1;
  if (!(oldest > 0 && oldest < most)) return {};
  LargeArray<double> decays(static_cast<std::size_t>(oldest) + 1, RaggedEnd::small_pages);
  for (double age = 0; double& decay : decays) decay = HWY_NAMESPACE::decayed(1, age++ * exponent);
  return decays;
}

double read_past_trace(ByteReader& in) {
  const auto trace = in.get<double>();
  if (!(trace >= 1 && trace < infinity))
    throw FormatError("the trace of a neuron's past spikes is out of range");
  return trace;
}

/// The zeros before a saved list's number of traces add up from these: its traces are listed, it is partial,
/// and its slow traces come in runs.
constexpr unsigned zeros_if_listed = 1, zeros_if_partial = 2, zeros_if_in_runs = 4, most_zeros = 7;
/// Fewer slow traces would not repay the head of their runs.
constexpr std::size_t least_in_runs = 8;

/// One neuron's spikes, taken out of a history.
struct TakenSpikes {
  PastSpikes past;
  std::vector<double> slow;  // empty unless the history has slow traces
};

TakenSpikes take_spikes(SpikeHistory::Impl& history, std::uint32_t index) {
  return {std::exchange(history.past[index], {}),
          history.slow ? history.slow->take(index) : std::vector<double>()};
}

void put_spikes(SpikeHistory::Impl& history, std::uint32_t index, TakenSpikes spikes) {
  if (history.slow) {
    spikes.slow.resize(spikes.past.steps.size());
    history.slow->replace(index, std::move(spikes.slow));
  }
  history.past[index] = std::move(spikes.past);
  history.copy_newest(index);
}

/// Keeps the first `untouched` spikes, and those for which for_each_kept(keep) calls keep(nth), in their
/// order.
template <class ForEachKept>
void keep_some(SpikeHistory::Impl& history, std::uint32_t index, std::size_t untouched,
               ForEachKept for_each_kept) {
  std::vector<std::int32_t>& steps = history.past[index].steps;
  std::vector<double> slow = history.slow ? history.slow->take(index) : std::vector<double>();
  std::size_t kept = untouched;
  for_each_kept([&](std::size_t nth) {
    if (!slow.empty()) slow[kept] = slow[nth];
    steps[kept++] = steps[nth];
  });
  const bool has_changed = kept != steps.size();
  const auto cut = [kept](auto& values) {
    values.resize(kept);
    if (values.capacity() > kept + kept / 2 + 64) values.shrink_to_fit();
  };
  cut(steps);
  if (history.slow) {
    cut(slow);
    history.slow->replace(index, std::move(slow));
  }
  if (has_changed) history.copy_newest(index);
}

/// Both are parts of one neuron's spikes. Those with a trace are its last in `newer`, and have no gap.
TakenSpikes united(const TakenSpikes& older, TakenSpikes newer) {
  const std::vector<std::int32_t>&old_steps = older.past.steps, &new_steps = newer.past.steps;
  const std::size_t first_traced = new_steps.size() - newer.past.traces.size();
  TakenSpikes both = {{{}, std::move(newer.past.traces)}, {}};
  const auto add = [&](const TakenSpikes& from, std::size_t nth) {
    both.past.steps.push_back(from.past.steps[nth]);
    if (!from.slow.empty()) both.slow.push_back(from.slow[nth]);
  };
  // From the last on, since a list that has only some spikes of a step has the last of them.
  std::size_t old_left = old_steps.size();
  for (std::size_t nth = new_steps.size(); nth-- > 0;) {
    for (; old_left > 0 && old_steps[old_left - 1] > new_steps[nth]; --old_left) {
      if (nth < first_traced) add(older, old_left - 1);
    }
    if (old_left > 0 && old_steps[old_left - 1] == new_steps[nth]) --old_left;
    add(newer, nth);
  }
  while (old_left > 0) add(older, --old_left);
  both.past.steps = {both.past.steps.rbegin(), both.past.steps.rend()};
  both.slow = {both.slow.rbegin(), both.slow.rend()};
  return both;
}

}  // namespace

Step longest_learning_delay(const Model& model) {
  Step longest = 0;
  for (const Projection& projection : model.projections) {
    if (!learns(model.synapse_types[projection.type])) continue;
    longest = std::max(longest, bounds_of(model, projection).max_delay);
  }
  return longest;
}

void SpikeHistory::Impl::copy_newest(std::uint32_t index) {
  const PastSpikes& all = past[index];
  auto& steps = earlier[index].steps;
  steps.fill(no_spike);
  newest[index] = {};
  traces_before[index] = all.traces.size() < 2 ? 0 : all.traces.end()[-2];
  if (all.steps.empty()) return;
  std::copy_n(all.steps.rbegin() + 1, std::min(all.steps.size() - 1, steps.size()), steps.begin());
  newest[index] = {all.traces.back(), all.steps.back(), steps.front()};
}

std::span<const double> SpikeHistory::Impl::decays() const {
  if (common_exponent) std::call_once(has_decays_, [&] { decays_ = decays_by_age(*common_exponent); });
  return decays_;
}

void SpikeHistory::Impl::append(std::uint32_t index, std::int32_t step, double trace) {
  PastSpikes& all = past[index];
  append_tightly(all.steps, step);
  all.traces.push_back(trace);
  const auto in_reach = std::lower_bound(all.steps.end() - all.traces.size(), all.steps.end(), step - reach);
  keep_last(all.traces, all.steps.end() - in_reach + 1);
  copy_newest(index);
}

SpikeHistory::SpikeHistory(const Model& model, std::span<const SourceId> neurons)
    : impl_(std::make_unique<Impl>()) {
  if (neurons.size() > Impl::most_neurons) {
    throw InputError(
        fmt::format("{} neurons are too many for one process with STDP: use more processes", neurons.size()));
  }
  impl_->reach = longest_learning_delay(model) + 2 * model.interval_steps + model.held_steps;
  impl_->past.resize(neurons.size());
  if (has_slow_traces(model)) impl_->slow.emplace(model, neurons);
  impl_->is_branch = model.is_branch;
  // Only a script adds neurons, and its run lists all traces.
  if (model.origin && model.origin->model.neurons() == model.neurons())
    impl_->origin_exponents = trace_exponents(model.origin->model, neurons, TraceUse::adding);
  if (std::ranges::any_of(model.populations,
                          [](const Population& each) { return each.tau_minus_at_spikes.has_value(); }))
    impl_->adding_exponents = trace_exponents(model, neurons, TraceUse::adding);
  impl_->exponents = trace_exponents(model, neurons);
  impl_->common_exponent = common_exponent(model, neurons, impl_->exponents);
  impl_->traces_before = LargeArray<double>(neurons.size());
  impl_->earlier = LargeArray<EarlierSpikes>(neurons.size());
  impl_->newest = LargeArray<NewestSpikes>(neurons.size());
  for (std::uint32_t index = 0; index < neurons.size(); ++index) impl_->copy_newest(index);
}

SpikeHistory::~SpikeHistory() = default;

void SpikeHistory::add(std::uint32_t index, Step step) {
  const NewestSpikes& last = impl_->newest[index];
  if (impl_->slow) impl_->slow->add(index, static_cast<double>(std::int64_t{step} - last.step));
  impl_->append(index, static_cast<std::int32_t>(step),
                trace_after(last, step, impl_->adding_exponent(index)));
}

void SpikeHistory::prefetch_for_adding(std::span<const std::uint32_t> indices) const {
  for (const std::uint32_t index : indices) {
    prefetch_to_write(&impl_->past[index].steps);
    prefetch_to_write(&impl_->past[index].traces + 1);
    prefetch_to_write(&impl_->newest[index]);
    prefetch_to_write(&impl_->earlier[index]);
    prefetch_to_write(&impl_->traces_before[index]);
    prefetch(&impl_->exponents[index]);
  }
  for (const std::uint32_t index : indices) {
    const PastSpikes& past = impl_->past[index];
    prefetch_to_write(std::to_address(past.steps.end()));
    prefetch_to_write(past.traces.data());
  }
}

void SpikeHistory::keep_only(std::uint32_t index, std::span<const Interval> ranges) {
  const PastSpikes& past = impl_->past[index];
  const std::int32_t* const steps = past.steps.data();
  const std::size_t size = past.steps.size(), untraced = size - past.traces.size();
  const std::size_t untouched = first_after(steps, steps + untraced, ranges.front().last) - steps;
  if (untouched == untraced) return;
  keep_some(*impl_, index, untouched, [&](const auto& keep) {
    auto range = ranges.begin();
    for (std::size_t nth = untouched; nth < size; ++nth) {
      const auto step = static_cast<Step>(steps[nth]);
      while (range->last < step) ++range;
      if (step >= range->first || nth >= untraced) keep(nth);
    }
  });
}

void SpikeHistory::keep_only(std::uint32_t index, const NeededSpikes& needed) {
  keep_some(*impl_, index, 0, [&](const auto& keep) { needed.for_each(index, keep); });
}

/// The number of spikes, how many of them have a trace, the first such trace, and the gaps between the steps.
/// The later traces follow from those. In a branch they may come from several values of tau_minus, so each is
/// listed after its gap. Any slow traces come last.
void SpikeHistory::save(std::uint32_t index, ByteWriter& out, const NeededSpikes* only) const {
  const PastSpikes& past = impl_->past[index];
  const auto for_each_saved = [&](const auto& visit) {
    if (only != nullptr) return only->for_each(index, visit);
    for (std::size_t nth = 0; nth < past.steps.size(); ++nth) visit(nth);
  };
  const std::size_t spikes = only != nullptr ? only->count(index) : past.steps.size();
  out.varint(spikes);
  if (spikes == 0) return;
  const bool lists_traces = impl_->is_branch, in_runs = impl_->slow && spikes >= least_in_runs;
  const unsigned zeros = (lists_traces ? zeros_if_listed : 0) +
                         (spikes < past.steps.size() ? zeros_if_partial : 0) +
                         (in_runs ? zeros_if_in_runs : 0);
  for (unsigned nth = 0; nth < zeros; ++nth) out.varint(0);
  out.varint(past.traces.size());
  out.put(past.traces.front());
  const std::size_t first_traced = past.steps.size() - past.traces.size();
  std::int32_t previous = 0;
  for_each_saved([&](std::size_t nth) {
    out.varint(past.steps[nth] - std::exchange(previous, past.steps[nth]));
    if (lists_traces && nth > first_traced) out.put(past.traces[nth - first_traced]);
  });
  if (!impl_->slow) return;
  std::vector<std::int32_t> steps;
  std::vector<double> slow;
  steps.reserve(spikes);
  slow.reserve(spikes);
  for_each_saved([&](std::size_t nth) {
    steps.push_back(past.steps[nth]);
    slow.push_back(impl_->slow->of(index)[nth]);
  });
  impl_->slow->save(index, steps, slow, in_runs, out);
}

bool SpikeHistory::load(std::uint32_t index, ByteReader& in) {
  const TakenSpikes before = take_spikes(*impl_, index);
  clear(index);
  const std::size_t spikes = in.count();
  if (spikes == 0) return false;
  std::uint64_t traced = in.varint();
  unsigned zeros = 0;
  for (; traced == 0 && zeros < most_zeros; ++zeros) traced = in.varint();
  const bool lists_traces = (zeros & zeros_if_listed) != 0, is_partial = (zeros & zeros_if_partial) != 0;
  if (traced == 0 || traced > spikes) throw FormatError("a neuron has a wrong number of past traces");
  double trace = read_past_trace(in);
  const NewestSpikes& last = impl_->newest[index];
  // A branch lists its own traces, so any that it must work out are its origin's.
  const double exponent =
      impl_->origin_exponents.empty() ? impl_->adding_exponent(index) : impl_->origin_exponents[index];
  Step step = 0;
  for (std::size_t left = spikes; left > 0; --left) {
    const std::uint64_t gap = in.varint();
    if (gap > max_step - step || step + gap == 0) throw FormatError("a past spike's step is out of range");
    step += gap;
    // The older ones take the first trace as a stand-in that nothing reads.
    if (left < traced) trace = lists_traces ? read_past_trace(in) : trace_after(last, step, exponent);
    impl_->append(index, static_cast<std::int32_t>(step), trace);
  }
  keep_last(impl_->past[index].traces, traced);
  if (impl_->slow) impl_->slow->load(index, impl_->past[index].steps, (zeros & zeros_if_in_runs) != 0, in);
  if (is_partial) put_spikes(*impl_, index, united(before, take_spikes(*impl_, index)));
  return is_partial;
}

void SpikeHistory::swap_spikes(std::uint32_t index, SpikeHistory& other) {
  TakenSpikes own = take_spikes(*impl_, index);
  put_spikes(*impl_, index, take_spikes(*other.impl_, index));
  put_spikes(*other.impl_, index, std::move(own));
}

void SpikeHistory::clear(std::uint32_t index) { put_spikes(*impl_, index, {}); }

std::size_t SpikeHistory::bytes() const {
  std::size_t bytes = impl_->past.size() * (2 * sizeof(double) + sizeof(EarlierSpikes) +
                                            sizeof(NewestSpikes) + sizeof(PastSpikes));
  for (const PastSpikes& past : impl_->past) {
    bytes += past.steps.capacity() * sizeof(std::int32_t) + past.traces.capacity() * sizeof(double);
  }
  return bytes + (impl_->slow ? impl_->slow->bytes() : 0);
}

double SpikeHistory::predict_bytes(const Model& model, double spikes) {
  return 150 + 6 * spikes + (has_slow_traces(model) ? SlowTraces::predict_bytes(spikes) : 0);
}

double SpikeHistory::predict_saved_bytes(const Model& model, double spikes) {
  return 11 + (2 + (has_slow_traces(model) ? sizeof(double) : 0)) * spikes;
}

}  // namespace spikemux::sim
