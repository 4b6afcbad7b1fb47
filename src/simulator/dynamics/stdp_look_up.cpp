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

/// Copies the records of a stride into columns, a vector at a time. It holds copies that no store can alias.
class RecordReader {
 public:
  HWY_INLINE RecordReader(StdpWork& work, Stride& stride)
      : batch_(*work.batch),
        stride_(stride),
        synapses_(batch_.synapses),
        base_(batch_.base),
        first_(stride.first),
        size_(stride.size),
        row_(stride.row),
        marks_(&batch_.row_marks[first_]),
        offsets_(&work.offsets[first_]),
        weights_(&work.weights[first_]),
        sent_(as_ints(work.deliveries.sent + first_)),
        targets_(as_ints(work.deliveries.targets + first_)),
        delays_(as_ints(work.deliveries.delays + first_)) {}

  /// Takes no branch that depends on the rows.
  HWY_INLINE void read_any_rows() {
    for (std::size_t i = 0; i < size_; i += int_lanes) store(i, of_rows(i));
    fill_last_vector();
    for (std::size_t i = 0; i < size_; i += int_lanes) copy_records(i);
    for (std::size_t i = 0; i < size_; i += int_lanes)
      open_addresses(i, hn::Load(ints, &stride_.addresses[i]));
    stride_.row = row_;
  }

  /// Most vectors go on with the row of the synapse before them, and then need no offsets to read it.
  template <std::size_t address_bytes>
  HWY_INLINE void read_long_rows() {
    constexpr std::size_t record_bytes = address_bytes + sizeof(double);
    const auto goes_on = [&](std::size_t i) {
      return i + int_lanes <= size_ && *(marks_ + i - 1) == marks_[i + int_lanes - 1];
    };
    for (std::size_t i = 0; i < size_;) {
      OfRows rows = of_rows(i);
      if (first_ + i == 0 || !goes_on(i)) {
        store(i, rows);
        if (i + int_lanes > size_) fill_last_vector();
        copy_records(i);
        open_addresses(i, hn::Load(ints, &stride_.addresses[i]));
        i += int_lanes;
        continue;
      }
      // The 16 bytes that end with a record.
      const std::byte* pairs = base_ + hn::GetLane(rows.offset) + record_bytes - 2 * sizeof(double);
      do {
        store(i, rows);
        const auto load_part = [&](std::size_t part) SPIKEMUX_INLINE_LAMBDA {
          V address, weight;
          load_scattered_pairs(
              d, [&](std::size_t lane) { return pairs + (part + lane) * record_bytes; }, address, weight);
          hn::Store(weight, d, weights_ + i + part);
          return address;
        };
        Numbers unused, address;
        const V front = load_part(0);
        split_halves(ints, front, int_lanes > lanes ? load_part(lanes) : front, unused, address);
        open_addresses(i, shifted_down(address, 32 - 8 * address_bytes));
        rows.offset = rows.offset + hn::Set(ints, int_lanes * record_bytes);
        rows.key = rows.key + hn::Set(ints, int_lanes);
        pairs += int_lanes * record_bytes;
      } while (goes_on(i += int_lanes));
    }
    stride_.row = row_;
  }

 private:
  struct OfRows {
    Numbers offset, step, previous, key;
  };

  static HWY_INLINE Numbers shifted_down(Numbers bits, unsigned count) {
    return hn::BitCast(ints, hn::ShiftRightSame(hn::BitCast(hn::RebindToUnsigned<Ints>(), bits), count));
  }

  /// A vector has no more rows than lanes.
  HWY_INLINE OfRows of_rows(std::size_t i) {
    row_ = batch_.row_at(first_ + i, row_);
    const Numbers first_row = hn::Set(ints, row_);
    const Numbers mark = hn::PromoteTo(ints, hn::LoadU(hn::Rebind<std::uint8_t, Ints>(), marks_ + i));
    const Numbers further = hn::And(mark - first_row, hn::Set(ints, int_lanes - 1));
    const auto of_row = [&](Numbers values) SPIKEMUX_INLINE_LAMBDA {
      return hn::TableLookupLanes(values, hn::IndicesFromVec(ints, further));
    };
    Numbers previous, step;
    split_halves(ints, hn::LoadU(d, &batch_.two_steps[row_]), hn::LoadU(d, &batch_.two_steps[row_ + lanes]),
                 previous, step);
    const Numbers synapse = hn::Iota(ints, 0) + hn::Set(ints, first_ + i);
    const Numbers slot = of_row(hn::LoadU(ints, &batch_.slots[row_])) + synapse;
    return {slot * hn::Set(ints, synapses_.record_bytes()) +
                hn::Set(ints, static_cast<std::int32_t>(synapses_.records - base_)),
            of_row(step), of_row(previous), hn::ShiftLeft<16>(first_row + further) + synapse};
  }

  HWY_INLINE void store(std::size_t i, const OfRows& rows) {
    hn::Store(rows.offset, ints, offsets_ + i);
    hn::StoreU(rows.step, ints, sent_ + i);
    hn::Store(rows.previous, ints, &stride_.previous_steps[i]);
    hn::Store(rows.key, ints, &stride_.keys[i]);
  }

  HWY_INLINE void fill_last_vector() {
    for (std::size_t i = size_; i % int_lanes != 0; ++i) offsets_[i] = offsets_[size_ - 1];
  }

  HWY_INLINE void copy_records(std::size_t i) {
    const std::byte* stored = base_ + synapses_.address_bytes;
    asm("" : "+r"(stored));  // or the compiler adds the two for each synapse
#pragma GCC unroll 16
    for (std::size_t lane = 0; lane < int_lanes; ++lane) {
      const std::ptrdiff_t offset = offsets_[i + lane];
      copy_singly<std::uint32_t>(base_ + offset, &stride_.addresses[i + lane]);
      copy_singly<std::uint64_t>(stored + offset, weights_ + i + lane);
    }
  }

  HWY_INLINE void open_addresses(std::size_t i, Numbers address) {
    const auto field = [](Numbers bits, unsigned width, std::uint32_t least) SPIKEMUX_INLINE_LAMBDA {
      return hn::And(bits, hn::Set(ints, (1U << width) - 1)) + hn::Set(ints, least);
    };
    const Numbers target = field(address, synapses_.target_bits, synapses_.first_target);
    hn::StoreU(target, ints, targets_ + i);
    static_assert(sizeof(NewestSpikes) == 2 * sizeof(double));
    hn::Store(target + target, ints, &stride_.entries[i]);
    hn::StoreU(field(shifted_down(address, synapses_.target_bits), synapses_.delay_bits, synapses_.min_delay),
               ints, delays_ + i);
  }

  const StdpBatch& batch_;
  Stride& stride_;
  LearningSynapses synapses_;
  const std::byte* base_;
  std::size_t first_, size_, row_;
  // From the stride's first synapse on.
  const std::uint8_t* marks_;
  std::int32_t* offsets_;
  double* weights_;
  std::int32_t *sent_, *targets_, *delays_;
};

HWY_NOINLINE void read_any_rows(StdpWork& work, Stride& stride) {
  RecordReader(work, stride).read_any_rows();
}

template <std::size_t address_bytes>
HWY_NOINLINE void read_long_rows(StdpWork& work, Stride& stride) {
  RecordReader(work, stride).read_long_rows<address_bytes>();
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

/// More targets' NewestSpikes do not stay in the second-level cache.
constexpr unsigned cached_target_bits = 14;
/// One batch sees most of so few targets.
constexpr unsigned small_block_bits = 10;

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
  for (std::size_t i = 0, size = stride.size; i < size; ++i) prefetch(newest + stride.entries[i]);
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
        return &earlier[open.targets[i + part + lane]].steps[first];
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
    if (const std::int32_t before = work.history.newest[synapses.targets[i]].step_before; before < now) {
      work.traces[i] = work.history.traces_before[synapses.targets[i]];
      work.trace_ages[i] = static_cast<std::int32_t>(std::int64_t{now} - before);
      continue;
    }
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
  constexpr std::size_t long_row = 8 * int_lanes;
  constexpr std::array by_address = {read_long_rows<2>, read_long_rows<3>, read_long_rows<4>};
  auto read = work.batch->size < long_row * work.batch->row_count
                  ? read_any_rows
                  : by_address[work.batch->synapses.address_bytes - 2];
  fetch_small_block(work);
  for (Stride stride; stride.first < work.batch->size; stride.first += StdpWork::stride) {
    stride.size = std::min(StdpWork::stride, work.batch->size - stride.first);
    read(work, stride);
    if (work.batch->synapses.target_bits > cached_target_bits) fetch_newest(work, stride);
    work.fetch_some();
    look_at_newest(work, stride);
    work.fetch_some();
  }
  for (const std::int32_t target : std::span(work.open.targets.data(), work.open.size))
    prefetch(&work.history.earlier[target]);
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
