// StdpKernel's middle passes: they find the trace that each synapse sees of
// its target, and pack the pairings into rounds.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/dynamics/learning/stdp_look_up.cpp"
#include <hwy/foreach_target.h>

#include "simulator/dynamics/learning/stdp_equations-inl.hpp"
#include "simulator/dynamics/learning/stdp_reading-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE::stdp {
namespace {

/// Appends the synapses that pair with these spikes of their targets. Returns the round's new size.
HWY_INLINE std::size_t add_pairings(Numbers key, Numbers origin, Numbers last, Numbers spike, Round& round,
                                    std::size_t size) {
  const ChosenInts pairing(ints, hn::AndNot(hn::Gt(spike, last), hn::Gt(spike, origin)));
  pairing.store(key, &round.keys[size]);
  pairing.store(spike - origin, &round.ages[size]);
  return size + pairing.count();
}

/// The same for those that are still open.
HWY_INLINE std::size_t add_open(Numbers key, Numbers entry, Numbers origin, Numbers last, Numbers spike,
                                OpenSynapses& open, std::size_t size) {
  const ChosenInts is_open(ints, hn::Gt(spike, origin));
  is_open.store(key, &open.keys[size]);
  is_open.store(entry, &open.entries[size]);
  is_open.store(origin, &open.origins[size]);
  is_open.store(last, &open.lasts[size]);
  return size + is_open.count();
}

/// More targets' NewestSpikes do not stay in the second-level cache.
constexpr unsigned cached_target_bits = 14;
/// One batch sees most of so few targets.
constexpr unsigned small_block_bits = 11;

/// A block's spikes have left the cache when its turn comes again.
HWY_INLINE void fetch_small_block(StdpWork& work) {
  const LearningSynapses& synapses = work.batch->synapses;
  const std::size_t first = synapses.first_target;
  if (synapses.target_bits > small_block_bits || std::exchange(work.cached_first_target, first) == first)
    return;
  const std::size_t end = std::min(work.history.newest.size(), first + (1U << synapses.target_bits));
  for (std::size_t i = first; i < end; i += line_bytes / sizeof(NewestSpikes))
    prefetch(&work.history.newest[i]);
  for (std::size_t i = first; i < end; i += line_bytes / sizeof(EarlierSpikes))
    prefetch(&work.history.earlier[i]);
}

HWY_INLINE void fetch_newest(const StdpWork& work, const Stride& stride) {
  const auto* newest = reinterpret_cast<const double*>(work.history.newest.data());
#pragma GCC unroll 8
  for (std::size_t i = 0, size = stride.size; i < size; ++i)
    prefetch(newest + work.entries[stride.first + i]);
}

HWY_INLINE void look_at_newest(StdpWork& work, std::size_t first, std::size_t size) {
  const auto* newest = reinterpret_cast<const double*>(work.history.newest.data());
  const hn::RebindToUnsigned<Ints> words;
  const auto oldest = hn::Set(words, work.oldest_age());
  const bool has_row_vectors = work.row_vectors.size > 0;
  const Numbers horizon = hn::Set(ints, work.horizon);
  std::size_t overtaken = work.overtaken_count, paired = work.rounds[0].size, open = work.open.size;
  for (std::size_t i = 0; i < size; i += int_lanes) {
    const auto load_part = [&](std::size_t part) SPIKEMUX_INLINE_LAMBDA {
      V trace, two_steps;
      load_scattered_pairs(
          d, [&](std::size_t lane) { return newest + work.entries[first + i + part + lane]; }, trace,
          two_steps);
      hn::Store(trace, d, &work.traces[first + i + part]);
      return two_steps;
    };
    Numbers spike, spike_before;
    const V front = load_part(0);
    split_halves(ints, front, int_lanes > lanes ? load_part(lanes) : front, spike, spike_before);

    const Numbers key =
        has_row_vectors ? hn::Iota(ints, 0) + hn::Set(ints, work.row_vectors.keys[(first + i) / int_lanes])
                        : hn::Load(ints, &work.keys[first + i]);
    const Numbers now = hn::Load(ints, &work.nows[first + i]);
    const Numbers origin = hn::Load(ints, &work.origins[first + i]);
    const Numbers last = origin + hn::Min(now - origin, horizon);
    hn::Store(hn::BitCast(ints, hn::Min(hn::BitCast(words, now - spike), oldest)), ints,
              &work.trace_ages[first + i]);
    // A spike in the very step potentiates, but is not yet in the trace.
    const ChosenInts is_overtaken(ints, hn::Not(hn::Lt(spike, now)));
    is_overtaken.store(key, &work.overtaken[overtaken]);
    overtaken += is_overtaken.count();
    paired = add_pairings(key, origin, last, spike, work.rounds[0], paired);
    open =
        add_open(key, hn::Load(ints, &work.entries[first + i]), origin, last, spike_before, work.open, open);
  }
  work.overtaken_count = overtaken;
  work.rounds[0].size = paired;
  work.open.size = open;
}

/// Makes the rounds of four EarlierSpikes from `first` on, and leaves open only those that may pair before.
HWY_NOINLINE void look_at_earlier(StdpWork& work, std::size_t first) {
  OpenSynapses& open = work.open;
  const std::size_t size = open.size;
  // The rest of the last vector pairs with nothing. It reads the first's target, as another may be changing.
  hn::StoreU(hn::Set(ints, max_step), ints, &open.origins[size]);
  hn::StoreU(hn::Set(ints, open.entries[0]), ints, &open.entries[size]);
  const std::int32_t* earlier = &work.history.earlier[0].steps[first];
  Round* rounds = &work.rounds[1 + first];
  std::array<std::size_t, 4> paired{};
  std::size_t still_open = 0;
  for (std::size_t i = 0; i < size; i += int_lanes) {
    const auto load_part = [&](std::size_t part, V& later_two, V& earlier_two) SPIKEMUX_INLINE_LAMBDA {
      const auto steps_of = [&](std::size_t lane) {
        return earlier + open.entries[i + part + lane] * (EarlierSpikes::size / 2);
      };
      load_scattered_pairs(d, steps_of, later_two, earlier_two);
    };
    V front[2], back[2];
    load_part(0, front[0], front[1]);
    load_part(int_lanes - lanes, back[0], back[1]);
    Numbers spikes[4];
    split_halves(ints, front[0], back[0], spikes[0], spikes[1]);
    split_halves(ints, front[1], back[1], spikes[2], spikes[3]);

    const Numbers key = hn::Load(ints, &open.keys[i]);
    const Numbers origin = hn::Load(ints, &open.origins[i]);
    const Numbers last = hn::Load(ints, &open.lasts[i]);
#pragma GCC unroll 4
    for (std::size_t nth = 0; nth < paired.size(); ++nth)
      paired[nth] = add_pairings(key, origin, last, spikes[nth], rounds[nth], paired[nth]);
    still_open = add_open(key, hn::Load(ints, &open.entries[i]), origin, last, spikes[3], open, still_open);
  }
  for (std::size_t nth = 0; nth < paired.size(); ++nth) rounds[nth].size = paired[nth];
  open.size = still_open;
}

HWY_NOINLINE void find_earlier_traces(StdpWork& work) {
  const auto age_of = [&](std::int32_t now, std::uint32_t spike) {
    return static_cast<std::int32_t>(std::min(now - spike, work.oldest_age()));
  };
  // Those that two spikes have overtaken need lines from afar, which are first asked for together.
  std::size_t twice = 0;
  for (SynapseKey& key : std::span(work.overtaken.data(), work.overtaken_count)) {
    const std::size_t i = synapse_of(key);
    const std::size_t target = target_of(work.entries[i]);
    if (const std::int32_t before = work.history.newest[target].step_before; before < work.nows[i]) {
      work.traces[i] = work.history.traces_before[target];
      work.trace_ages[i] = age_of(work.nows[i], before);
      continue;
    }
    prefetch(&work.history.past[target].steps);
    prefetch(&work.history.past[target].traces);
    std::swap(work.overtaken[twice++], key);
  }
  for (const SynapseKey key : std::span(work.overtaken.data(), twice)) {
    const PastSpikes& past = work.history.past[target_of(work.entries[synapse_of(key)])];
    const std::size_t back = std::min<std::size_t>(past.traces.size(), 3);
    prefetch(past.steps.data() + past.steps.size() - back);
    prefetch(past.traces.data() + past.traces.size() - back);
  }
  for (const SynapseKey key : std::span(work.overtaken.data(), twice)) {
    const std::size_t i = synapse_of(key);
    const std::size_t target = target_of(work.entries[i]);
    const std::int32_t now = work.nows[i];
    const PastSpikes& past = work.history.past[target];
    const auto& earlier = work.history.earlier[target].steps;
    const hn::CappedTag<std::int32_t, EarlierSpikes::size> some;
    std::size_t too_new = 1 + earlier.size();
    for (std::size_t nth = 0; nth < earlier.size(); nth += hn::Lanes(some))
      too_new -= hn::CountTrue(some, hn::Lt(hn::Load(some, &earlier[nth]), hn::Set(some, now)));
    const std::int32_t* end = past.steps.data() + past.steps.size();
    if (too_new > earlier.size()) [[unlikely]]
      too_new = end - first_after(past.steps.data(), end, now - 1);
    if (too_new < past.traces.size()) [[likely]] {
      work.traces[i] = *(past.traces.end() - too_new - 1);
      work.trace_ages[i] = age_of(now, *(end - too_new - 1));
    } else {
      work.traces[i] = 0;
      work.trace_ages[i] = 0;
    }
  }
}

/// Lets the traces of these lanes fall by their ages.
HWY_NOINLINE void decay_traces(StdpWork& work, std::size_t first, std::size_t end) {
  const std::int32_t* ages = work.trace_ages.data();
  const auto multiply = [&](auto decay) SPIKEMUX_INLINE_LAMBDA {
    for (std::size_t i = first; i < end;) {
      work.fetch_some();
      for (const std::size_t stop = std::min(end, i + StdpWork::stride); i < stop; i += lanes)
        hn::Store(hn::Load(d, &work.traces[i]) * decay(i), d, &work.traces[i]);
    }
  };
  if (const double* decays = work.decays.data(); !work.decays.empty()) {
    return multiply([=](std::size_t i) SPIKEMUX_INLINE_LAMBDA {
      return load_scattered(d, [&](std::size_t lane) { return decays + ages[i + lane]; });
    });
  }
  multiply([&, exponents = work.history.exponents.data()](std::size_t i) SPIKEMUX_INLINE_LAMBDA {
    const V exponent =
        load_scattered(d, [&](std::size_t lane) { return exponents + target_of(work.entries[i + lane]); });
    return short_exp2(d, load_as_doubles(ages + i) * exponent);
  });
}

HWY_NOINLINE void make_chains(StdpWork& work) {
  const OpenSynapses& open = work.open;
  for (std::size_t i = 0; i < open.size; ++i) {
    const std::vector<std::int32_t>& steps = work.history.past[target_of(open.entries[i])].steps;
    const std::int32_t* end = steps.data() + steps.size() - work.rounds.size();
    const std::int32_t* next = first_after(steps.data(), end, open.origins[i]);
    if (next != end && end[-1] > open.lasts[i]) end = first_after(next, end, open.lasts[i]);
    if (next != end) work.chains.push_back({open.keys[i], open.origins[i], next, end});
  }
}

}  // namespace

void look_up_batch(StdpWork& work) {
  work.overtaken_count = work.open.size = work.rounds[0].size = 0;
  const ReadStride read = choose_reader(work);
  const SpikeHistory::Impl& history = work.history;
  const std::size_t size = work.used_lanes, target_bits = work.batch->synapses.target_bits;
  fetch_small_block(work);
  // The reading is a stride ahead, which gives the targets' spikes time to come.
  for (Stride stride; stride.first < size + StdpWork::stride; stride.first += StdpWork::stride) {
    const std::size_t earlier_size =
        std::exchange(stride.size, std::min(StdpWork::stride, size - stride.first));
    if (stride.first < size) {
      read(work, stride);
      if (target_bits > cached_target_bits) fetch_newest(work, stride);
      work.fetch_some();
    }
    if (earlier_size > 0) {
      look_at_newest(work, stride.first - StdpWork::stride, earlier_size);
      work.fetch_some();
    }
  }

  // Each pass needs lines that the one before has found, so other work goes in between.
  const auto for_open_targets = [&](auto visit) SPIKEMUX_INLINE_LAMBDA {
#pragma GCC unroll 4
    for (const std::int32_t entry : std::span(work.open.entries.data(), work.open.size))
      visit(target_of(entry));
  };
  if (target_bits > small_block_bits)
    for_open_targets([earlier = history.earlier.data()](std::size_t target) { prefetch(earlier + target); });
  for (const SynapseKey& key : std::span(work.overtaken.data(), work.overtaken_count))
    prefetch(&history.traces_before[target_of(work.entries[synapse_of(key)])]);
  for (std::size_t first = 0; first < EarlierSpikes::size; first += 4) look_at_earlier(work, first);
  for_open_targets([&](std::size_t target) { prefetch(&history.past[target]); });
  find_earlier_traces(work);
  if (work.target_counting == Counting::nearest) {
    // Just after a spike, a trace is at least 1.
    for (std::size_t i = 0; i < size; i += lanes)
      hn::Store(hn::Min(hn::Load(d, &work.traces[i]), hn::Set(d, 1)), d, &work.traces[i]);
  }
  const std::size_t half = size / 2 / StdpWork::stride * StdpWork::stride;
  decay_traces(work, 0, half);
  for_open_targets([&](std::size_t target) {
    const std::vector<std::int32_t>& steps = history.past[target].steps;
    for (std::size_t back = 1; back <= 1 + 2 * near_spikes; back += line_bytes / sizeof steps[0])
      prefetch(&steps[steps.size() - std::min(steps.size(), work.rounds.size() + back)]);
  });
  decay_traces(work, half, size);
  make_chains(work);
}

}  // namespace spikemux::sim::HWY_NAMESPACE::stdp

namespace spikemux::sim::HWY_NAMESPACE {
using stdp::look_up_batch;
}
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {

HWY_EXPORT(look_up_batch);

void look_up(StdpWork& work) { HWY_DYNAMIC_DISPATCH(look_up_batch)(work); }

}  // namespace spikemux::sim
#endif
