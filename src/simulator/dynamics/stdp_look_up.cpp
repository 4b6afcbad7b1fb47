// StdpKernel's first passes: they copy the batch's synapses into columns, find the trace that each sees of
// its target, and pack the pairings into rounds.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/dynamics/stdp_look_up.cpp"
#include <hwy/foreach_target.h>

#include "simulator/dynamics/stdp_vectors-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE::stdp {
namespace {

/// What one stride of synapses needs only until it is looked up. Its last vector is filled with copies of the
/// last synapse.
struct alignas(line_bytes) Stride {
  using Array = std::array<std::int32_t, StdpWork::stride>;

  Array keys;
  Array previous_steps;
  Array addresses;
  Array entries;  ///< Of the targets' NewestSpikes, in doubles.
  std::size_t first = 0;
  std::size_t size = 0;
  std::size_t row = 0;  ///< Of the last vector's first synapse.
};

HWY_INLINE std::int32_t* as_ints(std::uint32_t* values) { return reinterpret_cast<std::int32_t*>(values); }

/// Gives each synapse the numbers of its row. A vector has no more rows than lanes.
HWY_INLINE void spread_rows(StdpWork& work, Stride& stride) {
  const StdpBatch& batch = *work.batch;
  const std::uint8_t* marks = &batch.row_marks[stride.first];
  std::int32_t* offsets = &work.offsets[stride.first];
  std::int32_t* sent = as_ints(work.deliveries.sent + stride.first);
  const Numbers record_bytes = hn::Set(ints, batch.synapses.record_bytes());
  Numbers synapse = hn::Iota(ints, 0) + hn::Set(ints, stride.first);
  std::size_t row = stride.row;
  for (std::size_t i = 0, size = stride.size; i < size; i += int_lanes) {
    row += static_cast<std::uint8_t>(marks[i] - row);
    const Numbers first_row = hn::Set(ints, row);
    const Numbers mark = hn::PromoteTo(ints, hn::LoadU(hn::Rebind<std::uint8_t, Ints>(), marks + i));
    const Numbers further = hn::And(mark - first_row, hn::Set(ints, int_lanes - 1));
    const auto of_row = [&](const StdpBatch::Array<std::int32_t>& values) SPIKEMUX_INLINE_LAMBDA {
      return hn::TableLookupLanes(hn::LoadU(ints, &values[row]), hn::IndicesFromVec(ints, further));
    };
    hn::Store(of_row(batch.offsets) + synapse * record_bytes, ints, offsets + i);
    hn::StoreU(of_row(batch.steps), ints, sent + i);
    hn::Store(of_row(batch.previous_steps), ints, &stride.previous_steps[i]);
    hn::Store(hn::ShiftLeft<16>(first_row + further) + synapse, ints, &stride.keys[i]);
    synapse = synapse + hn::Set(ints, int_lanes);
  }
  stride.row = row;
  for (std::size_t i = stride.size; i % int_lanes != 0; ++i) offsets[i] = offsets[stride.size - 1];
}

HWY_INLINE void copy_records(StdpWork& work, Stride& stride) {
  const std::byte* addresses = work.batch->base;
  const std::byte* weights = addresses + work.batch->synapses.address_bytes;
  asm("" : "+r"(weights));  // or the compiler adds the two for each synapse
  const std::int32_t* offsets = &work.offsets[stride.first];
  double* copies = &work.weights[stride.first];
  for (std::size_t first = 0, size = stride.size; first < size; first += int_lanes) {
#pragma GCC unroll 16
    for (std::size_t lane = 0; lane < int_lanes; ++lane) {
      const std::ptrdiff_t offset = offsets[first + lane];
      copy_singly<std::uint32_t>(addresses + offset, &stride.addresses[first + lane]);
      copy_singly<std::uint64_t>(weights + offset, copies + first + lane);
    }
  }
}

HWY_INLINE void open_addresses(StdpWork& work, Stride& stride) {
  const LearningSynapses synapses = work.batch->synapses;
  std::int32_t* targets = as_ints(work.deliveries.targets + stride.first);
  std::int32_t* delays = as_ints(work.deliveries.delays + stride.first);
  for (std::size_t i = 0, size = stride.size; i < size; i += int_lanes) {
    const auto address = hn::BitCast(hn::RebindToUnsigned<Ints>(), hn::Load(ints, &stride.addresses[i]));
    const auto field = [](auto bits, unsigned width, std::uint32_t least) SPIKEMUX_INLINE_LAMBDA {
      return hn::And(hn::BitCast(ints, bits), hn::Set(ints, (1U << width) - 1)) + hn::Set(ints, least);
    };
    const Numbers target = field(address, synapses.target_bits, synapses.first_target);
    hn::StoreU(target, ints, targets + i);
    static_assert(sizeof(NewestSpikes) == 2 * sizeof(double));
    hn::Store(target + target, ints, &stride.entries[i]);
    hn::StoreU(
        field(hn::ShiftRightSame(address, synapses.target_bits), synapses.delay_bits, synapses.min_delay),
        ints, delays + i);
  }
}

/// Appends the synapses that pair with these spikes of their targets. Returns the round's new size.
HWY_INLINE std::size_t add_pairings(Numbers key, Numbers origin, Numbers last, Numbers spike, Round& round,
                                    std::size_t size) {
  const ChosenInts pairing(ints, hn::AndNot(hn::Gt(spike, last), hn::Gt(spike, origin)));
  pairing.store(key, &round.keys[size]);
  pairing.store(spike - origin, &round.ages[size]);
  return size + pairing.count();
}

/// The same for those that are still open.
HWY_INLINE std::size_t add_open(Numbers key, Numbers target, Numbers origin, Numbers last, Numbers spike,
                                OpenSynapses& open, std::size_t size) {
  const ChosenInts is_open(ints, hn::Gt(spike, origin));
  is_open.store(key, &open.keys[size]);
  is_open.store(target, &open.targets[size]);
  is_open.store(origin, &open.origins[size]);
  is_open.store(last, &open.lasts[size]);
  return size + is_open.count();
}

HWY_INLINE void look_at_newest(StdpWork& work, const Stride& stride) {
  const auto* newest = reinterpret_cast<const double*>(work.history.newest.data());
  const std::int32_t* targets = as_ints(work.deliveries.targets + stride.first);
  const std::int32_t* delays = as_ints(work.deliveries.delays + stride.first);
  const std::int32_t* steps = as_ints(work.deliveries.sent + stride.first);
  const Numbers horizon = hn::Set(ints, work.horizon);
  std::size_t overtaken = work.overtaken_count, paired = work.rounds[0].size, open = work.open.size;
  for (std::size_t i = 0, first = stride.first, size = stride.size; i < size; i += int_lanes) {
    const auto load_part = [&](std::size_t part) SPIKEMUX_INLINE_LAMBDA {
      V trace, two_steps;
      load_scattered_pairs(
          d, [&](std::size_t lane) { return newest + stride.entries[i + part + lane]; }, trace, two_steps);
      hn::Store(trace, d, &work.traces[first + i + part]);
      return two_steps;
    };
    Numbers spike, spike_before;
    const V front = load_part(0);
    split_halves(ints, front, int_lanes > lanes ? load_part(lanes) : front, spike, spike_before);

    const Numbers key = hn::Load(ints, &stride.keys[i]);
    const Numbers delay = hn::LoadU(ints, delays + i);
    const Numbers now = hn::LoadU(ints, steps + i) - delay;
    const Numbers origin = hn::Load(ints, &stride.previous_steps[i]) - delay;
    const Numbers last = origin + hn::Min(now - origin, horizon);
    hn::Store(now - spike, ints, &work.trace_ages[first + i]);
    // A spike in the very step potentiates, but is not yet in the trace.
    const ChosenInts is_overtaken(ints, hn::Not(hn::Lt(spike, now)));
    is_overtaken.store(key, &work.overtaken[overtaken]);
    overtaken += is_overtaken.count();
    paired = add_pairings(key, origin, last, spike, work.rounds[0], paired);
    open = add_open(key, hn::LoadU(ints, targets + i), origin, last, spike_before, work.open, open);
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
  hn::StoreU(hn::Set(ints, open.targets[0]), ints, &open.targets[size]);
  const EarlierSpikes* earlier = work.history.earlier.data();
  Round* rounds = &work.rounds[1 + first];
  std::array<std::size_t, 4> paired{};
  std::size_t still_open = 0;
  for (std::size_t i = 0; i < size; i += int_lanes) {
    const auto load_part = [&](std::size_t part, V& later_two, V& earlier_two) SPIKEMUX_INLINE_LAMBDA {
      const auto steps_of = [&](std::size_t lane) {
        return reinterpret_cast<const double*>(&earlier[open.targets[i + part + lane]].steps[first]);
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
    still_open = add_open(key, hn::Load(ints, &open.targets[i]), origin, last, spikes[3], open, still_open);
  }
  for (std::size_t nth = 0; nth < paired.size(); ++nth) rounds[nth].size = paired[nth];
  open.size = still_open;
}

HWY_NOINLINE void find_earlier_traces(StdpWork& work) {
  const StdpDeliveries synapses = work.deliveries;
  for (const SynapseKey key : std::span(work.overtaken.data(), work.overtaken_count)) {
    const std::size_t i = synapse_of(key);
    const auto now = static_cast<std::int32_t>(synapses.sent[i] - synapses.delays[i]);
    const PastSpikes& past = work.history.past[synapses.targets[i]];
    const auto& earlier = work.history.earlier[synapses.targets[i]].steps;
    const hn::CappedTag<std::int32_t, EarlierSpikes::size> some;
    std::size_t too_new = 1 + earlier.size();
    for (std::size_t nth = 0; nth < earlier.size(); nth += hn::Lanes(some))
      too_new -= hn::CountTrue(some, hn::Lt(hn::Load(some, &earlier[nth]), hn::Set(some, now)));
    const std::int32_t* end = past.steps.data() + past.steps.size();
    if (too_new > earlier.size()) [[unlikely]]
      too_new = end - first_after(past.steps.data(), end, now - 1);
    if (too_new < past.traces.size()) [[likely]] {
      work.traces[i] = *(past.traces.end() - too_new - 1);
      work.trace_ages[i] = now - *(end - too_new - 1);
    } else {
      work.traces[i] = 0;
      work.trace_ages[i] = 0;
    }
  }
}

HWY_NOINLINE void make_chains(StdpWork& work) {
  const OpenSynapses& open = work.open;
  for (std::size_t i = 0; i < open.size; ++i) {
    const std::vector<std::int32_t>& steps = work.history.past[open.targets[i]].steps;
    const std::int32_t* end = steps.data() + steps.size() - work.rounds.size();
    const std::int32_t* next = first_after(steps.data(), end, open.origins[i]);
    if (next != end && end[-1] > open.lasts[i]) end = first_after(next, end, open.lasts[i]);
    if (next != end) work.chains.push_back({open.keys[i], open.origins[i], next, end});
  }
}

}  // namespace

void look_up_batch(StdpWork& work) {
  work.overtaken_count = work.open.size = work.rounds[0].size = 0;
  for (Stride stride; stride.first < work.batch->size; stride.first += StdpWork::stride) {
    stride.size = std::min(StdpWork::stride, work.batch->size - stride.first);
    spread_rows(work, stride);
    copy_records(work, stride);
    work.fetch_some();
    open_addresses(work, stride);
    look_at_newest(work, stride);
    work.fetch_some();
  }
  find_earlier_traces(work);
  for (std::size_t first = 0; first < EarlierSpikes::size; first += 4) look_at_earlier(work, first);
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
