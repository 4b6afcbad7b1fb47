// Targets fire unevenly, so a row's synapses have very different numbers of spikes to go through. To keep
// the vectors full, the rule walks back in time and packs the synapses that have a further spike into ever
// shorter rounds. It then potentiates from the last round to the first, which is forwards in time, and
// unpacks each round's weights into the next. So it needs neither a search nor scattered writes.
//
// Steps are the target's here: the source's less the delay.

// GCC interleaves independent chains of operations only with its scheduling pass. Before version 12, the
// pragma forgets the command line's options, so it repeats the one on which the bits depend.
#if defined(__GNUC__) && !defined(__clang__) && !defined(HWY_TARGET)
#pragma GCC optimize("schedule-insns", "sched-pressure", "fp-contract=off")
#endif

#include "simulator/dynamics/stdp_rule.hpp"

#include <algorithm>
#include <cstddef>
#include <utility>

#include "simulator/dynamics/neuron_parameters.hpp"
#include "simulator/dynamics/stdp_work.hpp"
#include "simulator/dynamics/tile_values.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/dynamics/stdp_rule.cpp"
#include <hwy/foreach_target.h>

#include "simulator/dynamics/packing-inl.hpp"
#include "simulator/dynamics/stdp_equations-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {
namespace {

using Doubles = hn::CappedTag<double, max_doubles>;
constexpr Doubles d;
constexpr hn::RebindToUnsigned<Doubles> d64;
constexpr hn::Rebind<std::int32_t, Doubles> d32;
constexpr hn::Rebind<std::uint32_t, Doubles> du32;
using V = hn::Vec<Doubles>;
using Addresses = hn::Vec<decltype(d64)>;
constexpr std::size_t lanes = hn::MaxLanes(d);
constexpr std::uint64_t step_bytes = sizeof(std::int32_t);
/// A power is a long chain of operations. So many vectors side by side keep the processor busy.
constexpr std::size_t side_by_side = 4;

std::uint64_t address_of(const void* pointer) { return reinterpret_cast<std::uintptr_t>(pointer); }

constexpr std::size_t whole_vectors(std::size_t size) { return (size + lanes - 1) / lanes * lanes; }

/// Two neighbouring steps in each lane.
struct StepPairs {
  V bits;

  HWY_INLINE V older() const { return to_doubles(hn::And(hn::BitCast(d64, bits), hn::Set(d64, 0xffffffff))); }
  HWY_INLINE V newer() const { return to_doubles(hn::ShiftRight<32>(hn::BitCast(d64, bits))); }

  static HWY_INLINE V to_doubles(hn::Vec<decltype(d64)> numbers) {
    return hn::Or(hn::BitCast(d, numbers), hn::Set(d, 0x1p52)) - hn::Set(d, 0x1p52);
  }
};

/// Appends the chosen lanes of `size` pairings to `to`, and returns their number. It is a loop of its own:
/// the processor overlaps far more of it when it need not wait for the choice.
HWY_NOINLINE std::size_t pack(const PairingsAt& from_at, std::size_t size, const std::uint8_t* chosen,
                              const PairingsAt& to_at) {
  const PairingsAt from = from_at, to = to_at;
  std::size_t count = 0;
  for (std::size_t i = 0; i < size; i += lanes) {
    const std::uint8_t bits = *chosen++;
    const V weights = packed(d, hn::Load(d, from.weights + i), bits);
    const V gains = packed(d, hn::Load(d, from.gains + i), bits);
    const V ages = packed(d, hn::Load(d, from.ages + i), bits);
    const Addresses spikes = packed(d64, hn::Load(d64, from.spikes + i), bits);
    hn::StoreU(weights, d, to.weights + count);
    hn::StoreU(gains, d, to.gains + count);
    hn::StoreU(ages, d, to.ages + count);
    hn::StoreU(spikes, d64, to.spikes + count);
    count += hwy::PopCount(bits);
  }
  return count;
}

/// Fills a round's last vector with pairings that lead nowhere. Returns its size with those.
HWY_INLINE std::size_t finish_round(PairingsAt round, std::size_t size) {
  static constexpr std::array<std::int32_t, 2> no_spikes{};
  hn::StoreU(hn::Zero(d), d, round.weights + size);
  hn::StoreU(hn::Set(d64, address_of(&no_spikes[1])), d64, round.spikes + size);
  return whole_vectors(size);
}

/// What a vector of synapses sees of its targets.
struct Seen {
  V trace;           ///< Just after the last spike before the source's ...
  V trace_step;      ///< ... and that spike's step.
  V step;            ///< The last spike that is not after the source's, or 0 ...
  Addresses spikes;  ///< ... and where it is.
};

/// For the lanes whose targets have fired twice or more since `now`.
HWY_NOINLINE void search_past(const SpikeHistory::Impl& history, const std::uint32_t* targets, V now,
                              std::uint32_t chosen, Seen& seen) {
  for (; chosen != 0; chosen &= chosen - 1) {
    const std::size_t lane = std::countr_zero(chosen);
    const auto step = static_cast<std::int32_t>(hn::ExtractLane(now, lane));
    const PastSpikes& past = history.past[targets[lane]];
    const std::int32_t* end = past.steps.data() + past.steps.size();
    const std::int32_t* traced = end - past.traces.size();
    const std::int32_t* first_not_before = std::lower_bound(traced, end, step);
    const std::int32_t* first_after = std::upper_bound(first_not_before, end, step);
    const bool has_trace = first_not_before != traced;
    const bool has_spike = first_after != traced;
    seen = {
        hn::InsertLane(seen.trace, lane, has_trace ? past.traces[first_not_before - traced - 1] : 0.0),
        hn::InsertLane(seen.trace_step, lane, static_cast<double>(has_trace ? first_not_before[-1] : step)),
        hn::InsertLane(seen.step, lane, static_cast<double>(has_spike ? first_after[-1] : 0)),
        hn::InsertLane(seen.spikes, lane, address_of(first_after) - step_bytes)};
  }
}

/// Sets the vector at each position from `begin` to `end` to value(position). The values come before their
/// stores, so that the compiler is free to interleave them.
template <class Value>
HWY_INLINE void fill_vectors(double* out, std::size_t begin, std::size_t end, Value value) {
  for (; begin + side_by_side * lanes <= end; begin += side_by_side * lanes) {
    V values[side_by_side];
#pragma GCC unroll 8
    for (std::size_t i = 0; i < side_by_side; ++i) values[i] = value(begin + i * lanes);
#pragma GCC unroll 8
    for (std::size_t i = 0; i < side_by_side; ++i) hn::Store(values[i], d, out + begin + i * lanes);
  }
  for (; begin < end; begin += lanes) hn::Store(value(begin), d, out + begin);
}

HWY_NOINLINE void decay_traces(double* traces, const double* exponents, std::size_t size) {
  fill_vectors(traces, 0, size, [=](std::size_t at) SPIKEMUX_INLINE_LAMBDA {
    return decayed(d, hn::Load(d, traces + at), hn::Load(d, exponents + at));
  });
}

/// Makes the next round, and returns its size.
HWY_INLINE std::size_t walk_back(PairingsAt round, std::size_t size, std::uint8_t* have_more,
                                 PairingsAt next) {
  constexpr std::size_t most_at_once = 256;
  alignas(64) std::array<double, most_at_once> ages;
  alignas(64) std::array<std::uint64_t, most_at_once> spikes;
  std::size_t count = 0;
  for (std::size_t first = 0; first < size; first += most_at_once) {
    const PairingsAt from = round + first;
    const std::size_t at_once = std::min(most_at_once, size - first);
    for (std::size_t i = 0; i < at_once; i += lanes) {
      const StepPairs steps = {load_scattered(d, [&](std::size_t lane) {
        return reinterpret_cast<const void*>(from.spikes[i + lane] - step_bytes);
      })};
      const V age = hn::Load(d, from.ages + i) - (steps.newer() - steps.older());
      hn::Store(age, d, &ages[i]);
      hn::Store(hn::Load(d64, from.spikes + i) - hn::Set(d64, step_bytes), d64, &spikes[i]);
      have_more[i / lanes] = bits_of(d, hn::Gt(hn::Min(age, steps.older()), hn::Zero(d)), lanes);
    }
    count += pack({from.weights, from.gains, ages.data(), spikes.data()}, at_once, have_more, next + count);
    have_more += at_once / lanes;
  }
  return finish_round(next, count);
}

/// Moves a round's walks from their targets' recent spikes, which are nearly used up, to the full lists.
/// There they skip to the horizon, so that a long-silent source costs no more than any other.
HWY_NOINLINE void leave_recent_spikes(StdpWork& work, std::span<std::uint64_t> spikes, double* ages) {
  const SpikeHistory::Impl& history = work.history;
  for (std::size_t i = 0; i < spikes.size(); ++i) {
    const std::uint64_t offset = spikes[i] - address_of(history.recent.data());
    if (offset / sizeof(RecentSpikes) >= history.recent.size()) continue;
    const std::vector<std::int32_t>& steps = history.past[offset / sizeof(RecentSpikes)].steps;
    const std::int32_t* spike =
        steps.data() + steps.size() - RecentSpikes::size + offset % sizeof(RecentSpikes) / step_bytes;
    if (ages[i] > work.horizon) {
      const double origin = *spike - ages[i];
      spike = std::upper_bound(steps.data() + 1, spike, origin + work.horizon);
      ages[i] = *spike - origin;
    }
    spikes[i] = address_of(spike);
  }
}

/// `further` has the weights of the next round, which are done.
HWY_NOINLINE void potentiate_round(StdpWork& work, std::size_t begin, std::size_t end,
                                   const double* further) {
  double* weights = work.pairings.weights.data();
  const double* gains = work.pairings.gains.data();
  const double* ages = work.pairings.ages.data();
  const std::uint8_t* have_more = work.pairings.have_more.data();
  const V mu = hn::Set(d, work.parameters.mu);
  const V source_exponent = hn::Set(d, work.source_exponent);
  const V horizon = hn::Set(d, work.horizon);
  LinePrefetcher::Cursor ahead = work.prefetcher.cursor;
  fill_vectors(weights, begin, end, [&](std::size_t at) SPIKEMUX_INLINE_LAMBDA {
    const std::uint8_t more = have_more[at / lanes];
    const V weight = unpacked(d, further, more, hn::Load(d, weights + at));
    further += hwy::PopCount(more);
    const V age = hn::Load(d, ages + at);
    const V raised =
        potentiated(d, weight, hn::Load(d, gains + at), log_power(d, weight, mu), age * source_exponent);
    return hn::IfThenElse(hn::Gt(age, horizon), weight, raised);
  });
  work.prefetcher.cursor = ahead;
}

/// Takes a part of round 1 through all its spikes, with the later rounds from `free` on. Returns false, and
/// changes no weight, if those do not fit.
bool potentiate_part(StdpWork& work, std::size_t begin, std::size_t end, std::size_t free) {
  Pairings& pairings = work.pairings;
  std::vector<std::size_t>& starts = work.round_starts;
  starts.assign(1, free);
  for (std::size_t from = begin, size = end - begin; size > 0;) {
    const std::size_t next = starts.back();
    if (next + size + lanes > pairings.capacity()) return false;
    // A walk starts at one of the last two recent spikes, and reads one spike ahead.
    if (starts.size() == RecentSpikes::size - 1)
      leave_recent_spikes(work, {&pairings.spikes[free], size}, &pairings.ages[from]);
    size = walk_back(pairings.at(from, std::min(from, free)), size, &pairings.have_more[from / lanes],
                     pairings.at(next, free));
    from = next;
    starts.push_back(next + size);
  }
  for (std::size_t round = starts.size() - 2; round > 0; --round)
    potentiate_round(work, starts[round - 1], starts[round], &pairings.weights[starts[round]]);
  potentiate_round(work, begin, end, &pairings.weights[free]);
  return true;
}

}  // namespace

void look_up_rows(StdpWork& work, std::size_t rows, const std::uint32_t* targets, const Step* delays) {
  static_assert(sizeof(RecentSpikes) == 1 << 6);
  const RecentSpikes* recent = work.history.recent.data();
  const Addresses newest_of_first = hn::Set(d64, address_of(&recent->steps.back()));
  StdpWork::Progress& progress = work.looked_up;
  double* traces = &work.traces[progress.lane];
  double* exponents = work.piece.data();
  std::uint8_t* paired = &work.paired[progress.lane / lanes];
  const PairingsAt candidates = work.candidates.at(0, 0);
  LinePrefetcher::Cursor ahead = work.prefetcher.cursor;
  std::size_t at = 0;

  for (const StdpRow& row : std::span(progress.row, rows)) {
    const V row_step = hn::Set(d, row.step);
    // Without a trace, nothing potentiates.
    const V last_step = hn::Set(d, row.trace.first == 0 ? row.step : row.trace.last_step);
    const V gain = hn::Set(d, work.parameters.lambda * row.trace.first);
    const double* weights = row.weights.data();
    const auto look_up = [&](std::size_t i, std::size_t used) SPIKEMUX_INLINE_LAMBDA {
      ahead.step();
      const auto field = [&](std::size_t offset) {
        return [=](std::size_t lane) {
          return reinterpret_cast<const double*>(reinterpret_cast<const char*>(recent + targets[i + lane]) +
                                                 offset);
        };
      };
      StepPairs steps;
      V older_trace, newest_trace, trace_exponent;
      load_scattered_pairs(d, field(32), steps.bits, older_trace);
      load_scattered_pairs(d, field(48), newest_trace, trace_exponent);
      const V delay = hn::PromoteTo(d, hn::BitCast(d32, hn::LoadU(du32, delays + i)));
      const V now = row_step - delay;
      const auto no_trace_yet = hn::Ge(steps.newer(), now);
      const auto unseen = hn::Gt(steps.newer(), now);
      Seen seen = {hn::IfThenElse(no_trace_yet, older_trace, newest_trace),
                   hn::IfThenElse(no_trace_yet, steps.older(), steps.newer()),
                   hn::IfThenElse(unseen, steps.older(), steps.newer()),
                   newest_of_first + hn::ShiftLeft<6>(hn::PromoteTo(d64, hn::LoadU(du32, targets + i))) -
                       hn::IfThenElseZero(hn::RebindMask(d64, unseen), hn::Set(d64, step_bytes))};
      if (const std::uint32_t further_back = bits_of(d, hn::Ge(steps.older(), now), used); further_back != 0)
          [[unlikely]] {
        Seen copy = seen;  // so that `seen` itself stays in registers
        search_past(work.history, targets + i, now, further_back, copy);
        seen = copy;
      }
      hn::Store(seen.trace, d, traces + at);
      hn::Store((now - seen.trace_step) * trace_exponent, d, exponents + at);
      const V age = seen.step - (last_step - delay);
      hn::Store(load_first(d, weights + i, used), d, candidates.weights + at);
      hn::Store(gain, d, candidates.gains + at);
      hn::Store(age, d, candidates.ages + at);
      hn::Store(seen.spikes, d64, candidates.spikes + at);
      paired[at / lanes] = bits_of(d, hn::Gt(hn::Min(age, seen.step), hn::Zero(d)), used);
      at += lanes;
    };
    const std::size_t size = row.weights.size();
    for (std::size_t i = 0; i + lanes <= size; i += lanes) look_up(i, lanes);
    if (size % lanes != 0) look_up(size - size % lanes, size % lanes);
    targets += size;
    delays += size;
  }
  work.prefetcher.cursor = ahead;
  decay_traces(traces, exponents, at);
  progress = {
      progress.row + rows, progress.lane + at,
      progress.pairing + pack(candidates, at, paired, work.pairings.at(progress.pairing, progress.pairing))};
}

void potentiate_all(StdpWork& work) {
  const std::size_t size = work.looked_up.pairing;
  const std::size_t end = finish_round(work.pairings.at(0, 0), size);
  for (std::size_t begin = 0, part = end; begin < end;) {
    if (potentiate_part(work, begin, std::min(begin + part, end), end)) {
      begin += part;
    } else if (part > lanes) {
      part = whole_vectors(part / 4);
    } else {
      work.pairings.reserve(2 * work.pairings.capacity());
    }
  }
}

std::size_t depress_rows(StdpWork& work, std::size_t rows) {
  StdpWork::Progress& progress = work.depressed;
  const double* traces = &work.traces[progress.lane];
  const std::uint8_t* paired = &work.paired[progress.lane / lanes];
  const double* potentiated = &work.pairings.weights[progress.pairing];
  double* copy = work.piece.data();
  const V rate = hn::Set(d, work.parameters.lambda * work.parameters.alpha);
  for (const StdpRow& row : std::span(progress.row, rows)) {
    double* weights = row.weights.data();
    const auto depress = [&](std::size_t i, std::size_t used) SPIKEMUX_INLINE_LAMBDA {
      const std::uint8_t chosen = *paired++;
      const V weight = depressed(d, unpacked(d, potentiated, chosen, load_first(d, weights + i, used)), rate,
                                 hn::Load(d, traces));
      potentiated += hwy::PopCount(chosen);
      traces += lanes;
      hn::StoreU(weight, d, copy + i);
      return weight;
    };
    const std::size_t size = row.weights.size();
    std::size_t i = 0;
    for (; i + lanes <= size; i += lanes) hn::StoreU(depress(i, lanes), d, weights + i);
    if (i < size) store_first(depress(i, size - i), d, weights + i, size - i);
    copy += size;
  }
  progress = {progress.row + rows, static_cast<std::size_t>(traces - work.traces.data()),
              static_cast<std::size_t>(potentiated - work.pairings.weights.data())};
  return copy - work.piece.data();
}

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {
namespace {

/// Room for the rounds after the first. If they need more, a batch is taken in parts.
constexpr std::size_t later_pairings = 32768;

/// Keeps the contents.
template <class T>
void grow(LargeArray<T>& array, std::size_t size) {
  if (size <= array.size()) return;
  LargeArray<T> larger(size + size / 4, RaggedEnd::small_pages);
  std::ranges::copy(array, larger.begin());
  array = std::move(larger);
}

}  // namespace

HWY_EXPORT(look_up_rows);
HWY_EXPORT(potentiate_all);
HWY_EXPORT(depress_rows);

void Pairings::reserve(std::size_t size) {
  for (LargeArray<double>* array : {&weights, &gains, &ages}) grow(*array, size);
  grow(spikes, size);
  grow(have_more, size);
}

StdpRule::StdpRule(double step_ms, const SpikeHistory& history)
    : step_ms_(step_ms), work_(new StdpWork{history.impl()}) {}
StdpRule::~StdpRule() = default;

void StdpRule::start(const StdpSynapse& parameters, std::span<const StdpRow> rows) {
  StdpWork& work = *work_;
  work.parameters = parameters;
  work.source_exponent = trace_exponent(step_ms_, parameters.tau_plus);
  work.horizon = stdp_horizon(parameters, step_ms_);
  work.looked_up = work.depressed = {.row = rows.data()};
  std::size_t lanes = max_doubles;
  for (const StdpRow& row : rows) lanes += padded(row.weights.size());
  grow(work.traces, lanes);
  grow(work.paired, lanes);
  grow(work.piece, lanes);
  work.candidates.reserve(lanes);
  work.pairings.reserve(lanes + later_pairings);
}

void StdpRule::look_up(std::size_t rows, const std::uint32_t* targets, const Step* delays) {
  HWY_DYNAMIC_DISPATCH(look_up_rows)(*work_, rows, targets, delays);
}

void StdpRule::potentiate() { HWY_DYNAMIC_DISPATCH(potentiate_all)(*work_); }

std::span<const double> StdpRule::depress(std::size_t rows) {
  return {work_->piece.data(), HWY_DYNAMIC_DISPATCH(depress_rows)(*work_, rows)};
}

LinePrefetcher& StdpRule::prefetcher() { return work_->prefetcher; }

}  // namespace spikemux::sim
#endif
