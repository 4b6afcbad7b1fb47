// Three passes. The first looks up each synapse's target and queues the synapses that need potentiation.
// The second takes the queue through one target spike each, round by round, so that the vectors stay full
// however unevenly the targets fired. The last depresses.
#include <algorithm>

#include "simulator/dynamics/spike_history.hpp"
#include "simulator/dynamics/stdp_work.hpp"
#include "simulator/dynamics/tile_values.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/dynamics/stdp_rule.cpp"
#include <hwy/foreach_target.h>

#include "simulator/dynamics/lanes-inl.hpp"
#include "simulator/dynamics/stdp_equations-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {
namespace {

using Doubles = hn::CappedTag<double, max_doubles>;
using V = hn::Vec<Doubles>;
constexpr Doubles d;
constexpr hn::RebindToUnsigned<Doubles> d64;
constexpr hn::Rebind<std::int32_t, Doubles> d32;
constexpr std::size_t lanes = hn::MaxLanes(d);
constexpr std::uint64_t step_bytes = sizeof(std::int32_t);

std::uint64_t address_of(const void* pointer) { return reinterpret_cast<std::uintptr_t>(pointer); }

/// For numbers below 2^52.
HWY_INLINE V to_doubles(hn::Vec<decltype(d64)> numbers) {
  return hn::Or(hn::BitCast(d, numbers), hn::Set(d, 0x1p52)) - hn::Set(d, 0x1p52);
}

/// results[i] = compute(i), for whole vectors. exp and log are long chains, of which the processor overlaps
/// hardly two by itself, so four are written side by side.
template <class Compute>
HWY_INLINE void compute_all(std::size_t size, double* results, const Compute& compute) {
  std::size_t i = 0;
  for (; i + 3 * lanes < size; i += 4 * lanes) {
    const std::array<V, 4> values = {compute(i), compute(i + lanes), compute(i + 2 * lanes),
                                     compute(i + 3 * lanes)};
    for (std::size_t k = 0; k < 4; ++k) hn::Store(values[k], d, results + i + k * lanes);
  }
  for (; i < size; i += lanes) hn::Store(compute(i), d, results + i);
}

/// A vector of StdpWork::Queue's entries.
struct Queued {
  V weights, gains, origins;
  hn::Vec<decltype(d64)> homes, next, ends;
};

/// Writes the chosen entries from `at` on, and returns where they end. It may overwrite a whole vector.
HWY_INLINE std::size_t enqueue(const Queued& entries, std::uint32_t chosen, StdpWork::Queue& queue,
                               std::size_t at) {
  const Compaction<Doubles> compact(chosen);
  hn::StoreU(compact(entries.weights), d, &queue.weights[at]);
  hn::StoreU(compact(entries.gains), d, &queue.gains[at]);
  hn::StoreU(compact(entries.origins), d, &queue.origins[at]);
  hn::StoreU(compact(entries.homes), d64, &queue.homes[at]);
  hn::StoreU(compact(entries.next), d64, &queue.next[at]);
  hn::StoreU(compact(entries.ends), d64, &queue.ends[at]);
  return at + hwy::PopCount(chosen);
}

/// Target spikes that the synapse sees after this step potentiate. None do without a trace.
std::int32_t window_start(const StdpRow& row) {
  return static_cast<std::int32_t>(row.trace.first == 0 ? row.step : row.trace.last_step);
}

HWY_INLINE std::size_t count_after(const RecentSpikes& recent, std::int32_t step, std::int32_t delay) {
  const hn::CappedTag<std::int32_t, 16> words;
  const auto bound = hn::Max(hn::Set(words, step) - hn::Set(words, delay), hn::Zero(words));
  std::size_t count = 0;
  for (std::size_t i = 0; i < RecentSpikes::size; i += hn::Lanes(words)) {
    const auto later = hn::Gt(hn::Load(words, recent.steps.data() + i), bound);
    count += hn::CountTrue(words, hn::And(later, hn::FirstN(words, RecentSpikes::size - i)));
  }
  return count;
}

/// Only copies, so that the cache misses of many targets overlap. It beats gather instructions, too.
HWY_INLINE void fetch_targets(StdpWork& work, const StdpRow& row) {
  const RecentSpikes* recent = work.history.recent.data();
  const std::int32_t start = window_start(row);
  const std::uint32_t* targets = row.targets.data();
  const Step* delays = row.delays.data();
  for (std::size_t i = 0, size = row.weights.size(); i < size; ++i) {
    const RecentSpikes& target = recent[targets[i]];
    work.newer[i] = count_after(target, start, static_cast<std::int32_t>(delays[i]));
    std::memcpy(&work.latest[i], reinterpret_cast<const char*>(&target + 1) - sizeof work.latest[i],
                sizeof work.latest[i]);
  }
}

/// For a synapse whose target's recent spikes do not reach back far enough.
HWY_NOINLINE void search_past(StdpWork& work, const StdpRow& row, std::size_t i) {
  const PastSpikes& past = work.history.past[row.targets[i]];
  const std::int32_t* begin = past.steps.data();
  const std::int32_t* end = begin + past.steps.size();
  const std::int64_t now = std::int64_t{row.step} - row.delays[i];
  const std::int64_t origin = std::int64_t{window_start(row)} - row.delays[i];

  const std::ptrdiff_t before = std::lower_bound(begin, end, now) - begin;
  const double age = before == 0 ? 0 : static_cast<double>(now - begin[before - 1]);
  work.traces[work.looked_up + i] = before == 0 ? 0 : past.traces[before - 1];
  work.trace_exponents[work.looked_up + i] = age * work.history.recent[row.targets[i]].trace_exponent;

  const std::int32_t* first = std::upper_bound(begin, end, origin);
  const std::int32_t* last = std::upper_bound(first, end, std::min(now, origin + work.horizon));
  if (first == last) return;
  StdpWork::Queue& queue = work.queue;
  const std::size_t at = queue.size++;
  queue.weights[at] = row.weights[i];
  queue.gains[at] = work.parameters.lambda * row.trace.first;
  queue.origins[at] = static_cast<double>(origin);
  queue.homes[at] = address_of(&row.weights[i]);
  queue.next[at] = address_of(first);
  queue.ends[at] = address_of(last);
}

/// Notes the traces of `used` fetched synapses and queues those that potentiate. Returns the lanes for which
/// that is left to search_past().
HWY_INLINE std::uint32_t sort_out(StdpWork& work, const StdpRow& row, std::size_t i, std::size_t used,
                                  std::size_t& queued) {
  V pairs, older_trace, newest_trace, trace_exponent;
  hn::LoadInterleaved4(d, work.latest[i].data(), pairs, older_trace, newest_trace, trace_exponent);
  const V older = to_doubles(hn::And(hn::BitCast(d64, pairs), hn::Set(d64, 0xffffffff)));
  const V newest = to_doubles(hn::ShiftRight<32>(hn::BitCast(d64, pairs)));
  const V delay =
      hn::PromoteTo(d, load_first(d32, reinterpret_cast<const std::int32_t*>(&row.delays[i]), used));
  const V now = hn::Set(d, row.step) - delay;

  const auto too_new = hn::Ge(newest, now);
  hn::StoreU(hn::IfThenElse(too_new, older_trace, newest_trace), d, &work.traces[work.looked_up + i]);
  hn::StoreU((now - hn::IfThenElse(too_new, older, newest)) * trace_exponent, d,
             &work.trace_exponents[work.looked_up + i]);

  const auto newer = hn::Load(d64, &work.newer[i]);
  const auto targets =
      hn::PromoteTo(d64, load_first(hn::Rebind<std::uint32_t, Doubles>(), &row.targets[i], used));
  const auto line_end = hn::ShiftLeft<6>(targets) + hn::Set(d64, address_of(work.history.recent.data()) +
                                                                     RecentSpikes::size * step_bytes);
  const Queued entries = {
      load_first(d, &row.weights[i], used),
      hn::Set(d, work.parameters.lambda * row.trace.first),
      hn::Set(d, window_start(row)) - delay,
      hn::ShiftLeft<3>(hn::Iota(d64, 0)) + hn::Set(d64, address_of(&row.weights[i])),
      line_end - hn::ShiftLeft<2>(newer),
      line_end - hn::IfThenElseZero(hn::RebindMask(d64, hn::Gt(newest, now)), hn::Set(d64, step_bytes))};
  const auto unknown =
      hn::Or(hn::Ge(older, now), hn::RebindMask(d, hn::Eq(newer, hn::Set(d64, RecentSpikes::size))));
  const auto idle = hn::Or(unknown, hn::RebindMask(d, hn::Eq(entries.next, entries.ends)));
  queued = enqueue(entries, bits_of(d, hn::Not(idle), used), work.queue, queued);
  return bits_of(d, unknown, used);
}

/// The first pass, for at most look_up_size synapses.
HWY_INLINE void look_up(StdpWork& work, const StdpRow row) {
  fetch_targets(work, row);
  const std::size_t size = row.weights.size();
  std::size_t queued = work.queue.size;
  std::uint64_t unknown = 0;
  std::size_t i = 0;
  for (; i + lanes <= size; i += lanes) unknown |= std::uint64_t{sort_out(work, row, i, lanes, queued)} << i;
  if (i < size) unknown |= std::uint64_t{sort_out(work, row, i, size - i, queued)} << i;
  work.queue.size = queued;
  for (; unknown != 0; unknown &= unknown - 1) search_past(work, row, std::countr_zero(unknown));
  work.looked_up += size;
}

/// Takes every queued synapse through one target spike, and keeps those that have more. Short loops let the
/// processor overlap their long chains.
HWY_NOINLINE void potentiate_once(StdpWork& work) {
  StdpWork::Queue& queue = work.queue;
  const std::size_t size = queue.size;
  for (std::size_t i = 0; i < size; ++i)
    work.spike_steps[i] = *reinterpret_cast<const std::int32_t*>(queue.next[i]);
  const V mu = hn::Set(d, work.parameters.mu);
  compute_all(
      size, work.log_powers.data(), [&](std::size_t i) HWY_ATTR __attribute__((always_inline)) {
        return log_power(d, hn::Load(d, &queue.weights[i]), mu);
      });
  const V step_exponent = hn::Set(d, work.step_exponent);
  const V horizon = hn::Set(d, work.horizon);
  compute_all(
      size, queue.weights.data(), [&](std::size_t i) HWY_ATTR __attribute__((always_inline)) {
        const V age = hn::PromoteTo(d, hn::Load(d32, &work.spike_steps[i])) - hn::Load(d, &queue.origins[i]);
        const V weight = hn::Load(d, &queue.weights[i]);
        const V raised = potentiated(d, weight, hn::Load(d, &queue.gains[i]),
                                     hn::Load(d, &work.log_powers[i]), age * step_exponent);
        return hn::IfThenElse(hn::Gt(age, horizon), weight, raised);
      });
  for (std::size_t i = 0; i < size; ++i) *reinterpret_cast<double*>(queue.homes[i]) = queue.weights[i];

  std::size_t kept = 0;
  for (std::size_t i = 0; i < size; i += lanes) {
    const Queued entries = {hn::Load(d, &queue.weights[i]),
                            hn::Load(d, &queue.gains[i]),
                            hn::Load(d, &queue.origins[i]),
                            hn::Load(d64, &queue.homes[i]),
                            hn::Load(d64, &queue.next[i]) + hn::Set(d64, step_bytes),
                            hn::Load(d64, &queue.ends[i])};
    const auto done = hn::RebindMask(d, hn::Eq(entries.next, entries.ends));
    kept = enqueue(entries, bits_of(d, hn::Not(done), std::min(size - i, lanes)), queue, kept);
  }
  queue.size = kept;
}

HWY_NOINLINE void depress_rows(StdpWork& work, std::span<const StdpRow> rows) {
  double* traces = work.traces.data();
  const double* exponents = work.trace_exponents.data();
  compute_all(
      work.looked_up, traces, [&](std::size_t i) HWY_ATTR __attribute__((always_inline)) {
        return decayed(d, hn::Load(d, traces + i), hn::Load(d, exponents + i));
      });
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
    for (std::size_t first = 0; first < row.weights.size(); first += StdpWork::look_up_size) {
      const std::size_t size = std::min(StdpWork::look_up_size, row.weights.size() - first);
      look_up(work, {row.trace, row.step, row.targets.subspan(first, size), row.delays.subspan(first, size),
                     row.weights.subspan(first, size)});
      while (work.queue.size >= StdpWork::round_size) potentiate_once(work);
    }
  }
  while (work.queue.size > 0) potentiate_once(work);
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
      reserve(synapses + max_doubles);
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
