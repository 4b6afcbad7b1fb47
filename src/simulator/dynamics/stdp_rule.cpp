// Three passes. The first looks up each synapse's target and queues the synapses that need potentiation.
// The second takes the queue through one target spike each, round by round, so that the vectors stay full
// however unevenly the targets fired. The last depresses.
#include <algorithm>

#include "simulator/dynamics/spike_history.hpp"
#include "simulator/dynamics/stdp_work.hpp"
#include "simulator/dynamics/tile_values.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/dynamics/stdp_rule.cpp"
#include <hwy/cache_control.h>
#include <hwy/foreach_target.h>

#include "simulator/dynamics/stdp_equations-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {
namespace {

using Doubles = hn::CappedTag<double, max_doubles>;

/// What a row asks of its targets, in steps as the synapse sees them.
struct Question {
  std::int32_t now;
  std::int32_t previous;  ///< Target spikes after this ...
  std::int32_t last;      ///< ... and up to this potentiate.
  double gain;
};

/// What one target says.
struct Answer {
  const std::int32_t* spikes;  ///< Those that potentiate.
  std::int32_t count;
  std::int32_t trace_step;  ///< The last one that depresses, and the trace just after it.
  double trace;
};

Question question_of(const StdpWork& work, const StdpRow& row) {
  const Step previous = row.trace.last_step;
  const Step last = row.trace.first == 0 ? row.step : std::min(row.step, previous + work.horizon);
  return {static_cast<std::int32_t>(row.step),
          static_cast<std::int32_t>(row.trace.first == 0 ? last : previous), static_cast<std::int32_t>(last),
          work.parameters.lambda * row.trace.first};
}

HWY_INLINE std::int32_t count_after(const RecentSpikes& recent, std::int32_t step) {
  const hn::CappedTag<std::int32_t, 16> d;
  std::size_t count = 0;
  for (std::size_t i = 0; i < RecentSpikes::size; i += hn::Lanes(d)) {
    const auto later = hn::Gt(hn::Load(d, recent.steps.data() + i), hn::Set(d, step));
    count += hn::CountTrue(d, hn::And(later, hn::FirstN(d, RecentSpikes::size - i)));
  }
  return static_cast<std::int32_t>(count);
}

HWY_NOINLINE Answer search_past(const PastSpikes& past, std::int32_t previous, std::int32_t last,
                                std::int32_t now) {
  const auto begin = past.steps.begin();
  const auto first = std::upper_bound(begin, past.steps.end(), previous);
  const auto count = static_cast<std::int32_t>(std::upper_bound(first, past.steps.end(), last) - first);
  const std::ptrdiff_t before = std::lower_bound(begin, past.steps.end(), now) - begin;
  if (before == 0) return {past.steps.data() + (first - begin), count, now, 0};
  return {past.steps.data() + (first - begin), count, past.steps[before - 1], past.traces[before - 1]};
}

HWY_INLINE Answer ask(const RecentSpikes& recent, const PastSpikes& past, const Question& question,
                      std::int32_t delay) {
  constexpr std::int32_t size = RecentSpikes::size;
  const std::int32_t now = question.now - delay;
  const std::int32_t previous = std::max(question.previous - delay, 0);
  const std::int32_t last = std::max(question.last - delay, 0);
  if (HWY_UNLIKELY(recent.steps[0] > previous || recent.steps[size - 2] >= now)) {
    return search_past(past, previous, last, now);
  }
  const std::int32_t newer = count_after(recent, previous);
  const std::size_t too_new = recent.steps[size - 1] >= now ? 1 : 0;
  return {recent.steps.data() + (size - newer), newer - count_after(recent, last),
          recent.steps[size - 1 - too_new], recent.traces[1 - too_new]};
}

/// The first pass for `size` synapses from `first` on. Their traces are still to be decayed.
HWY_INLINE void look_up(StdpWork& work, const StdpRow& row, std::size_t first, std::size_t size) {
  const Question question = question_of(work, row);
  const RecentSpikes* recent = work.history.recent.data();
  const PastSpikes* past = work.history.past.data();
  const std::uint32_t* targets = row.targets.data() + first;
  const Step* delays = row.delays.data() + first;
  double* weights = row.weights.data() + first;
  double* HWY_RESTRICT traces = work.traces.data() + work.looked_up;
  double* HWY_RESTRICT exponents = work.trace_exponents.data() + work.looked_up;
  Potentiation* HWY_RESTRICT queue = work.queue.data() + work.queued;
  for (std::size_t i = 0; i < size; ++i) {
    const auto delay = static_cast<std::int32_t>(delays[i]);
    const RecentSpikes& target = recent[targets[i]];
    const Answer answer = ask(target, past[targets[i]], question, delay);
    traces[i] = answer.trace;
    exponents[i] = (question.now - delay - answer.trace_step) * target.trace_exponent;
    *queue = {weights + i, answer.spikes, answer.count, delay - question.previous, question.gain};
    queue += answer.count > 0 ? 1 : 0;
  }
  work.looked_up += size;
  work.queued = queue - work.queue.data();
}

/// Takes every queued synapse through one target spike, and keeps those that have more.
void potentiate_once(StdpWork& work) {
  const Doubles d;
  const hn::Rebind<std::int32_t, Doubles> ints;
  const std::size_t size = work.queued;
  Potentiation* HWY_RESTRICT queue = work.queue.data();
  for (std::size_t i = 0; i < size; ++i) {
    work.weights[i] = *queue[i].weight;
    work.gains[i] = queue[i].gain;
    work.ages[i] = *queue[i].spikes + queue[i].offset;
  }
  const auto mu = hn::Set(d, work.parameters.mu);
  const auto step_exponent = hn::Set(d, work.step_exponent);
  for (std::size_t i = 0; i < size; i += hn::Lanes(d)) {
    const auto exponent = hn::PromoteTo(d, hn::Load(ints, &work.ages[i])) * step_exponent;
    const auto weight =
        potentiated(d, hn::Load(d, &work.weights[i]), hn::Load(d, &work.gains[i]), mu, exponent);
    hn::Store(weight, d, &work.weights[i]);
  }
  std::size_t kept = 0;
  for (std::size_t i = 0; i < size; ++i) {
    const Potentiation done = queue[i];
    *done.weight = work.weights[i];
    queue[kept] = {done.weight, done.spikes + 1, done.count - 1, done.offset, done.gain};
    kept += done.count > 1 ? 1 : 0;
  }
  work.queued = kept;
}

void depress_rows(StdpWork& work, std::span<const StdpRow> rows) {
  const Doubles d;
  const std::size_t lanes = hn::Lanes(d);
  double* traces = work.traces.data();
  for (std::size_t i = 0; i < work.looked_up; i += lanes) {
    hn::Store(decayed(d, hn::Load(d, traces + i), hn::Load(d, &work.trace_exponents[i])), d, traces + i);
  }
  const double rate = work.parameters.lambda * work.parameters.alpha;
  for (const StdpRow& row : rows) {
    double* weights = row.weights.data();
    const std::size_t size = row.weights.size();
    std::size_t i = 0;
    for (; i + lanes <= size; i += lanes) {
      const auto weight = depressed(d, hn::LoadU(d, weights + i), hn::Set(d, rate), hn::LoadU(d, traces + i));
      hn::StoreU(weight, d, weights + i);
    }
    for (; i < size; ++i) weights[i] = depressed(weights[i], rate, traces[i]);
    traces += size;
  }
}

}  // namespace

/// `work` has room for the traces of all rows.
void learn(StdpWork& work, std::span<const StdpRow> rows, bool depress) {
  work.looked_up = 0;
  for (const StdpRow& row : rows) {
    for (std::size_t first = 0; first < row.weights.size(); first += StdpWork::round_size) {
      look_up(work, row, first, std::min(StdpWork::round_size, row.weights.size() - first));
      while (work.queued >= StdpWork::round_size) potentiate_once(work);
    }
  }
  while (work.queued > 0) potentiate_once(work);
  if (depress) depress_rows(work, rows);
}

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {

HWY_EXPORT(learn);

class StdpRule::Impl {
 public:
  Impl(const StdpSynapse& parameters, double step_ms, const SpikeHistory& history)
      : work_{parameters, -step_ms / parameters.tau_plus, stdp_horizon(parameters, step_ms), history.impl()} {
  }

  /// In parts whose scratch space stays in the cache.
  void apply(std::span<const StdpRow> rows, bool depress) {
    constexpr std::size_t part_size = 8192;
    while (!rows.empty()) {
      std::size_t taken = 0;
      std::size_t synapses = 0;
      while (taken < rows.size() && synapses < part_size) synapses += rows[taken++].weights.size();
      reserve(padded(synapses));
      HWY_DYNAMIC_DISPATCH(learn)(work_, rows.first(taken), depress);
      rows = rows.subspan(taken);
    }
  }

 private:
  void reserve(std::size_t synapses) {
    if (synapses <= work_.traces.size()) return;
    work_.traces = LargeArray<double>(std::bit_ceil(synapses));
    work_.trace_exponents = LargeArray<double>(std::bit_ceil(synapses));
  }

  StdpWork work_;
};

StdpRule::StdpRule(const StdpSynapse& parameters, double step_ms, const SpikeHistory& history)
    : impl_(std::make_unique<Impl>(parameters, step_ms, history)) {}
StdpRule::~StdpRule() = default;

void StdpRule::transmit(std::span<const StdpRow> rows) { impl_->apply(rows, true); }
void StdpRule::settle(std::span<const StdpRow> rows) { impl_->apply(rows, false); }

}  // namespace spikemux::sim
#endif
