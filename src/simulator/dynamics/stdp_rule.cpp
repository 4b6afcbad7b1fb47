// Three passes. The first looks up each synapse's target and queues the synapses that need potentiation.
// The second takes the queue through one target spike each, round by round, so that the vectors stay full
// however unevenly the targets fired. The last depresses.
//
// Scattered reads and writes are plain loops of their own: they let many cache misses overlap, and are no
// slower than gather instructions.
#include <algorithm>
#include <cstring>
#include <utility>

#include "simulator/dynamics/neuron_parameters.hpp"
#include "simulator/dynamics/stdp_work.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/dynamics/stdp_rule.cpp"
#include <hwy/foreach_target.h>

#include "simulator/dynamics/lanes-inl.hpp"
#include "simulator/dynamics/stdp_equations-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {
namespace {

using Doubles = hn::CappedTag<double, max_doubles>;
constexpr Doubles d;
constexpr hn::RebindToUnsigned<Doubles> d64;
constexpr hn::Rebind<std::int32_t, Doubles> d32;
using V = hn::Vec<Doubles>;
using Addresses = hn::Vec<decltype(d64)>;
constexpr std::size_t lanes = hn::MaxLanes(d);
constexpr std::uint64_t step_bytes = sizeof(std::int32_t);

std::uint64_t address_of(const void* pointer) { return reinterpret_cast<std::uintptr_t>(pointer); }

/// For numbers below 2^52.
HWY_INLINE V to_doubles(hn::Vec<decltype(d64)> numbers) {
  return hn::Or(hn::BitCast(d, numbers), hn::Set(d, 0x1p52)) - hn::Set(d, 0x1p52);
}

/// A vector of the queue's entries.
struct Queued {
  Addresses homes, next, ends;
  V weights, gains, origins;
};

/// Writes the entries whose bits are set from `at` on, and returns where they end.
HWY_INLINE std::size_t enqueue(const Queued& entries, std::uint32_t chosen, StdpQueue& queue,
                               std::size_t at) {
  const Compaction<Doubles> compact(chosen);
  hn::StoreU(compact(entries.homes), d64, &queue.homes[at]);
  hn::StoreU(compact(entries.next), d64, &queue.next[at]);
  hn::StoreU(compact(entries.ends), d64, &queue.ends[at]);
  hn::StoreU(compact(entries.weights), d, &queue.weights[at]);
  hn::StoreU(compact(entries.gains), d, &queue.gains[at]);
  hn::StoreU(compact(entries.origins), d, &queue.origins[at]);
  return at + hwy::PopCount(chosen);
}

/// Adds `size` of a row's synapses, from `first` on.
HWY_INLINE void add_questions(StdpWork& work, const StdpRow& row, std::size_t first, std::size_t size) {
  static_assert(sizeof(RecentSpikes) == 1 << 6);
  StdpQuestions& questions = work.questions;
  const auto now = hn::Set(d32, static_cast<std::int32_t>(row.step));
  // Without a trace, nothing potentiates.
  const auto origin =
      hn::Set(d32, static_cast<std::int32_t>(row.trace.first == 0 ? row.step : row.trace.last_step));
  const V gain = hn::Set(d, work.parameters.lambda * row.trace.first);
  const Addresses recent = hn::Set(d64, address_of(work.history.recent.data()));
  const std::uint32_t* targets = &row.targets[first];
  const auto* delays = reinterpret_cast<const std::int32_t*>(&row.delays[first]);
  const double* weights = &row.weights[first];
  Addresses homes = hn::Set(d64, address_of(weights)) + hn::ShiftLeft<3>(hn::Iota(d64, 0));
  for (std::size_t i = 0, at = questions.size; i < size; i += lanes, at += lanes) {
    const std::size_t used = std::min(lanes, size - i);
    const auto target =
        hn::PromoteTo(d64, load_first(hn::RebindToUnsigned<decltype(d32)>(), targets + i, used));
    const auto delay = load_first(d32, delays + i, used);
    hn::StoreU(load_first(d, weights + i, used), d, &questions.weights[at]);
    hn::StoreU(homes, d64, &questions.homes[at]);
    hn::StoreU(recent + hn::ShiftLeft<6>(target), d64, &questions.targets[at]);
    hn::StoreU(gain, d, &questions.gains[at]);
    hn::StoreU(origin - delay, d32, &questions.origins[at]);
    hn::StoreU(now - delay, d32, &questions.nows[at]);
    homes = homes + hn::Set(d64, lanes * sizeof(double));
  }
  questions.size += size;
}

/// A bit for each recent spike after the step. The bits past RecentSpikes::size mean nothing.
HWY_INLINE std::uint16_t spikes_after(const RecentSpikes& recent, std::int32_t step) {
  const hn::CappedTag<std::int32_t, 16> words;
  std::uint32_t bits = 0;
  for (std::size_t i = 0; i < RecentSpikes::size; i += hn::Lanes(words)) {
    const auto later = hn::Gt(hn::Load(words, recent.steps.data() + i), hn::Set(words, step));
    bits |= bits_of(words, later, hn::Lanes(words)) << i;
  }
  return bits;
}

/// The position of the first spike whose bit is set. All later ones are, so their complement is a power of
/// two.
HWY_INLINE hn::Vec<decltype(d64)> first_positions(const std::uint16_t* bits) {
  constexpr std::int32_t past_all = 1 << RecentSpikes::size;
  const auto set = hn::PromoteTo(d32, hn::Load(hn::Rebind<std::uint16_t, Doubles>(), bits));
  const V power = hn::PromoteTo(d, hn::Set(d32, past_all) - hn::And(set, hn::Set(d32, past_all - 1)));
  return hn::ShiftRight<52>(hn::BitCast(d64, power)) - hn::Set(d64, 1023);
}

HWY_INLINE void fetch_targets(StdpQuestions& questions) {
  const std::size_t size = questions.size;
#pragma GCC unroll 4
  for (std::size_t i = 0; i < size; ++i) {
    const auto* target = reinterpret_cast<const RecentSpikes*>(questions.targets[i]);
    questions.newer[i] = spikes_after(*target, questions.origins[i]);
    std::memcpy(&questions.latest[i], reinterpret_cast<const char*>(target) + sizeof *target / 2,
                sizeof questions.latest[i]);
  }
}

/// Answers a question for which the target's recent spikes do not reach back far enough.
HWY_NOINLINE void search_past(StdpWork& work, std::size_t i) {
  const StdpQuestions& questions = work.questions;
  const auto* recent = reinterpret_cast<const RecentSpikes*>(questions.targets[i]);
  const PastSpikes& past = work.history.past[recent - work.history.recent.data()];
  const std::int32_t* end = past.steps.data() + past.steps.size();
  const std::int32_t* traced = end - past.traces.size();
  const std::int64_t now = questions.nows[i];
  const std::int64_t origin = questions.origins[i];

  const std::ptrdiff_t before = std::lower_bound(traced, end, now) - traced - 1;
  work.traces[work.looked_up + i] = before < 0 ? 0 : past.traces[before];
  work.trace_exponents[work.looked_up + i] =
      before < 0 ? 0 : static_cast<double>(now - traced[before]) * recent->trace_exponent;

  const std::int32_t* first = std::upper_bound(past.steps.data(), end, origin);
  const std::int32_t* last = std::upper_bound(first, end, std::min(now, origin + work.horizon));
  const Queued entry = {hn::Set(d64, questions.homes[i]), hn::Set(d64, address_of(first)),
                        hn::Set(d64, address_of(last)),   hn::Set(d, questions.weights[i]),
                        hn::Set(d, questions.gains[i]),   hn::Set(d, questions.origins[i])};
  work.queue.size = enqueue(entry, first == last ? 0 : 1, work.queue, work.queue.size);
}

/// The first pass. A vector's lanes that are left to search_past() write their traces in vain.
HWY_NOINLINE void answer_questions(StdpWork& work) {
  StdpQuestions& questions = work.questions;
  fetch_targets(questions);
  double* traces = &work.traces[work.looked_up];
  double* trace_exponents = &work.trace_exponents[work.looked_up];
  std::size_t queued = work.queue.size;
  std::uint64_t open = 0;
  for (std::size_t i = 0, size = questions.size; i < size; i += lanes) {
    V steps, older_trace, newest_trace, trace_exponent;
    hn::LoadInterleaved4(d, questions.latest[i].data(), steps, older_trace, newest_trace, trace_exponent);
    const V older = to_doubles(hn::And(hn::BitCast(d64, steps), hn::Set(d64, 0xffffffff)));
    const V newest = to_doubles(hn::ShiftRight<32>(hn::BitCast(d64, steps)));
    const V now = hn::PromoteTo(d, hn::Load(d32, &questions.nows[i]));
    const auto too_new = hn::Ge(newest, now);
    hn::StoreU(hn::IfThenElse(too_new, older_trace, newest_trace), d, traces + i);
    hn::StoreU((now - hn::IfThenElse(too_new, older, newest)) * trace_exponent, d, trace_exponents + i);

    const auto first = first_positions(&questions.newer[i]);
    const Addresses begin = hn::Load(d64, &questions.targets[i]);
    const auto unseen =
        hn::IfThenElseZero(hn::RebindMask(d64, hn::Gt(newest, now)), hn::Set(d64, step_bytes));
    const Queued entries = {hn::Load(d64, &questions.homes[i]),
                            begin + hn::ShiftLeft<2>(first),
                            begin + hn::Set(d64, RecentSpikes::size * step_bytes) - unseen,
                            hn::Load(d, &questions.weights[i]),
                            hn::Load(d, &questions.gains[i]),
                            hn::PromoteTo(d, hn::Load(d32, &questions.origins[i]))};
    const std::size_t used = std::min(lanes, size - i);
    const auto all_newer = hn::RebindMask(d, hn::Eq(first, hn::Zero(d64)));
    const std::uint32_t unanswered = bits_of(d, hn::Or(hn::Ge(older, now), all_newer), used);
    queued = enqueue(entries, bits_of(d64, hn::Not(hn::Eq(entries.next, entries.ends)), used) & ~unanswered,
                     work.queue, queued);
    open |= std::uint64_t{unanswered} << i;
  }
  work.queue.size = queued;
  for (; open != 0; open &= open - 1) search_past(work, std::countr_zero(open));
  work.looked_up += std::exchange(questions.size, 0);
}

/// Keeps the synapses that have a further spike.
HWY_INLINE void advance_queue(StdpQueue& queue) {
  std::size_t kept = 0;
  for (std::size_t i = 0, size = queue.size; i < size; i += lanes) {
    const Queued entries = {
        hn::Load(d64, &queue.homes[i]), hn::Load(d64, &queue.next[i]) + hn::Set(d64, step_bytes),
        hn::Load(d64, &queue.ends[i]),  hn::Load(d, &queue.weights[i]),
        hn::Load(d, &queue.gains[i]),   hn::Load(d, &queue.origins[i])};
    const auto more = hn::Not(hn::Eq(entries.next, entries.ends));
    kept = enqueue(entries, bits_of(d64, more, std::min(size - i, lanes)), queue, kept);
  }
  queue.size = kept;
}

/// A round of the second pass. In short loops, the processor overlaps more of the long chains of operations.
HWY_NOINLINE void potentiate_once(StdpWork& work) {
  StdpQueue& queue = work.queue;
  const std::size_t size = queue.size;
#pragma GCC unroll 4
  for (std::size_t i = 0; i < size; ++i)
    queue.steps[i] = *reinterpret_cast<const std::int32_t*>(queue.next[i]);
  const V mu = hn::Set(d, work.parameters.mu);
  for (std::size_t i = 0; i < size; i += lanes) {
    hn::Store(log_power(d, hn::Load(d, &queue.weights[i]), mu), d, &queue.log_powers[i]);
  }
  const V source_exponent = hn::Set(d, work.source_exponent);
  const V horizon = hn::Set(d, work.horizon);
  for (std::size_t i = 0; i < size; i += lanes) {
    const V age = hn::PromoteTo(d, hn::Load(d32, &queue.steps[i])) - hn::Load(d, &queue.origins[i]);
    const V weight = hn::Load(d, &queue.weights[i]);
    const V raised = potentiated(d, weight, hn::Load(d, &queue.gains[i]), hn::Load(d, &queue.log_powers[i]),
                                 age * source_exponent);
    hn::Store(hn::IfThenElse(hn::Gt(age, horizon), weight, raised), d, &queue.weights[i]);
  }
#pragma GCC unroll 4
  for (std::size_t i = 0; i < size; ++i) *reinterpret_cast<double*>(queue.homes[i]) = queue.weights[i];
  advance_queue(queue);
}

HWY_NOINLINE void depress_rows(StdpWork& work, std::span<const StdpRow> rows) {
  double* traces = work.traces.data();
  const double* exponents = work.trace_exponents.data();
  for (std::size_t i = 0, size = work.looked_up; i < size; i += lanes) {
    hn::Store(decayed(d, hn::Load(d, traces + i), hn::Load(d, exponents + i)), d, traces + i);
  }
  const double rate = work.parameters.lambda * work.parameters.alpha;
  for (const StdpRow& row : rows) {
    double* weights = row.weights.data();
    const std::size_t size = row.weights.size();
    std::size_t i = 0;
    for (; i + lanes <= size; i += lanes) {
      const V weight = depressed(d, hn::LoadU(d, weights + i), hn::Set(d, rate), hn::LoadU(d, traces + i));
      hn::StoreU(weight, d, weights + i);
    }
    for (; i < size; ++i) weights[i] = depressed(weights[i], rate, traces[i]);
    traces += size;
  }
}

}  // namespace

/// `work` has room for the traces of all rows.
void learn(StdpWork& work, std::span<const StdpRow> rows) {
  work.looked_up = 0;
  for (const StdpRow& row : rows) {
    for (std::size_t first = 0; first < row.weights.size();) {
      const std::size_t size =
          std::min(StdpQuestions::capacity - work.questions.size, row.weights.size() - first);
      add_questions(work, row, first, size);
      first += size;
      if (work.questions.size == StdpQuestions::capacity) answer_questions(work);
      while (work.queue.size >= StdpQueue::round_size) potentiate_once(work);
    }
  }
  answer_questions(work);
  while (work.queue.size > 0) potentiate_once(work);
  depress_rows(work, rows);
}

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {

HWY_EXPORT(learn);

StdpRule::StdpRule(double step_ms, const SpikeHistory& history)
    : step_ms_(step_ms), work_(new StdpWork{history.impl()}) {}
StdpRule::~StdpRule() = default;

void StdpRule::transmit(const StdpSynapse& parameters, std::span<const StdpRow> rows) {
  work_->parameters = parameters;
  work_->source_exponent = trace_exponent(step_ms_, parameters.tau_plus);
  work_->horizon = stdp_horizon(parameters, step_ms_);
  constexpr std::size_t part_size = 8192;  // so that the scratch space stays in the cache
  while (!rows.empty()) {
    std::size_t taken = 0;
    std::size_t synapses = 0;
    while (taken < rows.size() && synapses < part_size) synapses += rows[taken++].weights.size();
    if (synapses + max_doubles > work_->traces.size()) {
      work_->traces = LargeArray<double>(std::bit_ceil(synapses + max_doubles));
      work_->trace_exponents = LargeArray<double>(work_->traces.size());
    }
    HWY_DYNAMIC_DISPATCH(learn)(*work_, rows.first(taken));
    rows = rows.subspan(taken);
  }
}

}  // namespace spikemux::sim
#endif
