// StdpRule's first pass: finds the trace that each synapse sees of its target, and makes round 1.
#include "simulator/dynamics/interleave_chains.hpp"
//
#include <algorithm>
#include <cstddef>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/dynamics/stdp_look_up.cpp"
#include <hwy/foreach_target.h>

#include "simulator/dynamics/stdp_vectors-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE::stdp {
namespace {

HWY_INLINE Numbers load_numbers(const std::uint32_t* values) {
  return hn::BitCast(d64, hn::PromoteTo(hn::RebindToUnsigned<Doubles>(),
                                        hn::LoadU(hn::Rebind<std::uint32_t, Doubles>(), values)));
}

/// The last spike that each of a vector's synapses has seen.
struct Seen {
  Numbers step;   ///< In the high half. The low half is not above `place`.
  Numbers place;  ///< The low half of a Walk.
  std::size_t
      unknown;  ///< The lanes whose targets have fired twice or more since. Nothing else holds for them.
};

/// What the look-up needs of a vector's targets.
struct Targets {
  Numbers positions;
  V newest_trace = hn::Zero(d);
  V older_trace = hn::Zero(d);
  V trace_exponent = hn::Zero(d);
  V two_steps = hn::Zero(d);  ///< Bits, with the newest in the low half.
};

/// Lane i is from recent[target(i)].
template <class Target>
HWY_INLINE Targets load_targets(const RecentSpikes* recent, Target target, Numbers positions) {
  Targets targets{positions};
  load_scattered_pairs(
      d, [&](std::size_t lane) { return recent[target(lane)].traces.data(); }, targets.newest_trace,
      targets.older_trace);
  static_assert(offsetof(RecentSpikes, steps) == offsetof(RecentSpikes, trace_exponent) + sizeof(double));
  load_scattered_pairs(
      d, [&](std::size_t lane) { return &recent[target(lane)].trace_exponent; }, targets.trace_exponent,
      targets.two_steps);
  return targets;
}

HWY_INLINE Targets load_targets(const NewestSpikes* newest, const std::uint32_t* positions,
                                V trace_exponent) {
  Targets targets{.positions = load_numbers(positions), .trace_exponent = trace_exponent};
  load_scattered_pairs(
      d, [&](std::size_t lane) { return newest[positions[lane]].traces.data(); }, targets.newest_trace,
      targets.older_trace);
  targets.two_steps =
      load_scattered(d, [&](std::size_t lane) { return newest[positions[lane]].steps.data(); });
  return targets;
}

/// Stores the trace that is seen, with the exponent by which it is still to decay. `now` is in the high half.
HWY_INLINE Seen see(const Targets& targets, Numbers now, double* traces, double* exponents) {
  const Numbers older = hn::BitCast(d64, targets.two_steps);  // Steps are compared in the high half.
  const Numbers newest = hn::ShiftLeft<32>(older);

  // A spike in the very step potentiates, but is not yet in the trace.
  const auto traced = hn::Lt(newest, now);
  hn::Store(hn::IfThenElse(hn::RebindMask(d, traced), targets.newest_trace, targets.older_trace), d, traces);
  const Numbers age =
      high_halves(hn::Or(now, hn::Set(d64, 0xffffffff)) - hn::IfThenElse(traced, newest, older));
  hn::Store(to_doubles(age) * targets.trace_exponent, d, exponents);
  const auto unseen = hn::Gt(newest, now);
  static_assert(sizeof(RecentSpikes) == sizeof(std::int32_t) << 4);
  const Numbers newest_place = hn::ShiftLeft<4>(targets.positions) +
                               hn::Set(d64, walk_bit + offsetof(RecentSpikes, steps) / sizeof(std::int32_t));
  return {hn::IfThenElse(unseen, older, newest), newest_place - hn::VecFromMask(d64, unseen),
          bits_of(d64, hn::Lt(older, now), lanes) ^ ((1U << lanes) - 1)};
}

HWY_NOINLINE void decay_traces(double* traces, const double* exponents, std::size_t size) {
  fill_vectors(traces, size, [=](std::size_t at) SPIKEMUX_INLINE_LAMBDA {
    return decayed(d, hn::Load(d, traces + at), hn::Load(d, exponents + at));
  });
}

/// Looks one synapse up in its target's full list. Returns the trace that it sees.
double search(StdpWork& work, const StdpRow& row, std::size_t i, std::uint32_t target, std::int64_t delay) {
  const PastSpikes& past = work.history.past[target];
  const std::int64_t now = row.step - delay;
  const std::int32_t* end = past.steps.data() + past.steps.size();
  const std::int32_t* traced = end - past.traces.size();
  const std::int32_t* not_before = first_after(past.steps.data(), end, now - 1);
  if (row.trace.first != 0) {
    work.add_chain(&row.weights[i], work.parameters.lambda * row.trace.first, row.trace.last_step - delay,
                   past,
                   not_before == end || *not_before > now ? not_before : first_after(not_before, end, now));
  }
  if (not_before <= traced) return 0;
  return decayed(past.traces[not_before - traced - 1],
                 static_cast<double>(now - not_before[-1]) * work.history.recent[target].trace_exponent);
}

/// Takes the next rows. `targets` has the synapses of all of them, which the other arguments count by `i`:
/// delays(i) gives a vector, and see_at(i, now, lane) sets the traces of the vector at that lane of the call.
template <class Delays, class See>
HWY_INLINE void look_up(StdpWork& work, std::size_t rows, const std::uint32_t* targets, Delays delays,
                        See see_at) {
  StdpWork::Position& position = work.looked_up;
  std::uint8_t* paired = &work.paired[position.lane / lanes];
  RoundWriter round{work.rounds.weights.data(), work.rounds.gains.data(), work.rounds.walks.data(),
                    position.pairing};
  std::size_t first = 0;
  std::size_t lane = 0;
  for (const StdpRow& row : std::span(position.row, rows)) {
    // Without a trace, nothing potentiates.
    const std::int64_t last_step = row.trace.first == 0 ? row.step : row.trace.last_step;
    const Numbers step = hn::Set(d64, std::int64_t{row.step} << 32);
    const Numbers origin = hn::Set(d64, last_step << 32);
    const V gain = hn::Set(d, work.parameters.lambda * row.trace.first);
    const double* weights = row.weights.data();
    StdpWork::Search* searches = work.searches.data();
    const std::size_t first_lane = lane;

    for_each_vector(row.weights.size(), [&](std::size_t i, std::size_t used) SPIKEMUX_INLINE_LAMBDA {
      const Numbers delay = hn::ShiftLeft<32>(delays(first + i));
      const Seen seen = see_at(first + i, step - delay, first_lane + i);
      const Numbers walk = origin - delay + seen.place;
      std::size_t chosen = bits_of(d64, hn::Gt(seen.step, walk), used);
      if (const std::size_t unknown = seen.unknown & ((1U << used) - 1); unknown != 0) [[unlikely]] {
        *searches++ = {static_cast<std::uint32_t>(i), static_cast<std::uint32_t>(unknown)};
        chosen &= ~unknown;
      }
      round.add(chosen, load_first(d, weights + i, used), gain, walk);
      *paired++ = chosen;
    });

    for (auto [i, unknown] : std::span(work.searches.data(), searches)) {
      for (; unknown != 0; unknown &= unknown - 1) {
        const std::size_t at = i + std::countr_zero(unknown);
        work.traces[position.lane + lane + at] =
            search(work, row, at, targets[first + at], hn::ExtractLane(delays(first + i), at - i));
        work.exponents[lane + at] = 0;
      }
    }
    first += row.weights.size();
    lane += whole_vectors(row.weights.size());
  }
  position = {position.row + rows, position.lane + lane, round.size};
}

/// load(i) gives the Targets from the i-th synapse on, out of `table`, whose lines are asked for so many
/// synapses ahead.
template <std::size_t ahead, class Spikes, class Load>
HWY_INLINE void look_up_in(const Spikes* table, StdpWork& work, std::size_t rows,
                           const std::uint32_t* targets, const Step* delays, Load load) {
  const std::size_t first_lane = work.looked_up.lane;
  double* traces = &work.traces[first_lane];
  double* exponents = work.exponents.data();
  static_assert(ahead + max_doubles <= StdpRule::slack);
  for (std::size_t i = 0; i < ahead; ++i) prefetch(table + targets[i]);
  look_up(
      work, rows, targets, [=](std::size_t i) SPIKEMUX_INLINE_LAMBDA { return load_numbers(delays + i); },
      [=](std::size_t i, Numbers now, std::size_t lane) SPIKEMUX_INLINE_LAMBDA {
        for (std::size_t nth = 0; nth < lanes; ++nth) prefetch(table + targets[i + ahead + nth]);
        return see(load(i), now, traces + lane, exponents + lane);
      });
  decay_traces(traces, exponents, work.looked_up.lane - first_lane);
}

}  // namespace

void look_up_each(StdpWork& work, std::size_t rows, const std::uint32_t* targets, const Step* delays) {
  if (work.common_exponent) {
    const NewestSpikes* newest = work.history.newest.data();
    const V exponent = hn::Set(d, *work.common_exponent);
    // Some of so many targets come from memory, which takes as long as a hundred synapses.
    return look_up_in<128>(newest, work, rows, targets, delays, [=](std::size_t i) SPIKEMUX_INLINE_LAMBDA {
      return load_targets(newest, targets + i, exponent);
    });
  }
  const RecentSpikes* recent = work.history.recent.data();
  look_up_in<32>(recent, work, rows, targets, delays, [=](std::size_t i) SPIKEMUX_INLINE_LAMBDA {
    return load_targets(
        recent, [=](std::size_t nth) { return targets[i + nth]; }, load_numbers(targets + i));
  });
}

void share_targets(StdpWork& work, Positions possible) {
  constexpr std::size_t at_once = 256;
  alignas(64) std::array<double, at_once> exponents;
  const RecentSpikes* recent = work.history.recent.data();
  const Numbers now = hn::Set(d64, (std::int64_t{work.shared.step} - work.shared.delay) << 32);
  for (std::size_t first = 0; first < possible.size; first += at_once) {
    const std::size_t size = std::min(at_once, possible.size - first);
    double* traces = &work.shared.traces[first];
    Walk* walks = &work.shared.walks[first];
    for_each_vector(size, [&](std::size_t i, std::size_t used) SPIKEMUX_INLINE_LAMBDA {
      const std::size_t target = possible.first + first + i;
      const Targets targets = load_targets(
          recent + target, [=](std::size_t nth) { return std::min(nth, used - 1); },
          hn::Set(d64, target) + hn::Iota(d64, 0));
      const Seen seen = see(targets, now, traces + i, &exponents[i]);
      const Numbers walk = hn::Or(seen.step - low_halves(seen.step), seen.place);
      hn::Store(hn::Or(walk, ones_in(d64, seen.unknown)), d64, walks + i);
    });
    decay_traces(traces, exponents.data(), size);
  }
}

void look_up_shared(StdpWork& work, std::size_t rows, const std::uint32_t* targets, Positions possible) {
  // As numbers, since these addresses lie before the arrays.
  const auto by_position = [&](const void* array) {
    return reinterpret_cast<std::uintptr_t>(array) - std::uintptr_t{possible.first} * sizeof(double);
  };
  const std::uintptr_t shared_traces = by_position(work.shared.traces.data());
  const std::uintptr_t shared_walks = by_position(work.shared.walks.data());
  double* traces = &work.traces[work.looked_up.lane];
  const Numbers delay = hn::Set(d64, work.shared.delay);
  look_up(
      work, rows, targets, [=](std::size_t) SPIKEMUX_INLINE_LAMBDA { return delay; },
      [=](std::size_t i, Numbers /*now*/, std::size_t lane) SPIKEMUX_INLINE_LAMBDA {
        const auto from = [=](std::uintptr_t array) SPIKEMUX_INLINE_LAMBDA {
          return load_scattered(d, [=](std::size_t nth) {
            return reinterpret_cast<const void*>(array + targets[i + nth] * sizeof(double));
          });
        };
        const Numbers walk = hn::BitCast(d64, from(shared_walks));
        hn::Store(from(shared_traces), d, traces + lane);
        return Seen{walk, low_halves(walk), bits_of(d64, hn::Eq(walk, hn::Set(d64, -1)), lanes)};
      });
}

}  // namespace spikemux::sim::HWY_NAMESPACE::stdp

namespace spikemux::sim::HWY_NAMESPACE {
using stdp::look_up_each, stdp::share_targets, stdp::look_up_shared;
}
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {

HWY_EXPORT(look_up_each);
HWY_EXPORT(share_targets);
HWY_EXPORT(look_up_shared);

void StdpRule::look_up(std::size_t rows, const std::uint32_t* targets, const Step* delays) {
  HWY_DYNAMIC_DISPATCH(look_up_each)(*work_, rows, targets, delays);
}

void StdpRule::look_up_shared(std::size_t rows, const std::uint32_t* targets, Step delay,
                              Positions possible) {
  SharedTargets& shared = work_->shared;
  if (const Step step = work_->looked_up.row->step; step != shared.step || delay != shared.delay) {
    shared.step = step;
    shared.delay = delay;
    make_room(shared.traces, padded(possible.size));
    make_room(shared.walks, padded(possible.size));
    HWY_DYNAMIC_DISPATCH(share_targets)(*work_, possible);
  }
  HWY_DYNAMIC_DISPATCH(look_up_shared)(*work_, rows, targets, possible);
}

void StdpRule::forget_shared() { work_->shared.step = 0; }

}  // namespace spikemux::sim
#endif
