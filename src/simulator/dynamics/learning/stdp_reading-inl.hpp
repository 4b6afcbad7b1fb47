// StdpKernel's first pass, which copies the batch's records into columns.
#if defined(SPIKEMUX_DYNAMICS_STDP_READING_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef SPIKEMUX_DYNAMICS_STDP_READING_INL
#undef SPIKEMUX_DYNAMICS_STDP_READING_INL
#else
#define SPIKEMUX_DYNAMICS_STDP_READING_INL
#endif

#include "simulator/dynamics/learning/stdp_row_vectors-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE::stdp {

/// What one stride of synapses needs only while it is read. Its last vector is filled with copies of the
/// last synapse.
struct alignas(line_bytes) Stride {
  using Array = std::array<std::int32_t, StdpWork::stride>;

  Array addresses;
  std::size_t first = 0;
  std::size_t size = 0;
  std::size_t row = 0;  ///< Of the last vector's first synapse.
};

HWY_INLINE std::int32_t* as_ints(std::uint32_t* values) { return reinterpret_cast<std::int32_t*>(values); }

HWY_INLINE Numbers shifted_down(Numbers bits, unsigned count) {
  return hn::BitCast(ints, hn::ShiftRightSame(hn::BitCast(hn::RebindToUnsigned<Ints>(), bits), count));
}

struct OpenAddresses {
  HWY_INLINE OpenAddresses(const LearningSynapses& synapses, Numbers address)
      : target(field(address, synapses.target_bits, synapses.first_target)),
        delay(field(shifted_down(address, synapses.target_bits), synapses.delay_bits, synapses.min_delay)) {}

  static HWY_INLINE Numbers field(Numbers bits, unsigned width, std::uint32_t least) {
    return hn::And(bits, hn::Set(ints, (1U << width) - 1)) + hn::Set(ints, least);
  }

  HWY_INLINE void store(Numbers previous, Numbers step, StdpWork& work, std::size_t lane) const {
    hn::Store(target + target, ints, &work.entries[lane]);
    hn::Store(previous - delay, ints, &work.origins[lane]);
    hn::Store(step - delay, ints, &work.nows[lane]);
  }

  Numbers target, delay;
};

/// Copies the records of a stride into columns, a vector at a time. It holds copies that no store can alias.
class RecordReader {
 public:
  HWY_INLINE RecordReader(StdpWork& work, Stride& stride)
      : work_(work),
        batch_(*work.batch),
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
  template <std::size_t address_bytes, std::size_t doubles>
  HWY_INLINE void read_long_rows() {
    constexpr std::size_t record_bytes = address_bytes + doubles * sizeof(double);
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
      // The 16 bytes that end with a weight.
      const std::byte* pairs = base_ + hn::GetLane(rows.offset) + address_bytes - sizeof(double);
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
    hn::Store(rows.previous, ints, &work_.origins[first_ + i]);
    hn::Store(rows.key, ints, &work_.keys[first_ + i]);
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
    const OpenAddresses open(synapses_, address);
    open.store(hn::Load(ints, &work_.origins[first_ + i]), hn::LoadU(ints, sent_ + i), work_, first_ + i);
    hn::StoreU(open.target, ints, targets_ + i);
    hn::StoreU(open.delay, ints, delays_ + i);
  }

  StdpWork& work_;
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

HWY_NOINLINE inline void read_any_rows(StdpWork& work, Stride& stride) {
  RecordReader(work, stride).read_any_rows();
}

template <std::size_t address_bytes, std::size_t doubles>
HWY_NOINLINE void read_long_rows(StdpWork& work, Stride& stride) {
  RecordReader(work, stride).read_long_rows<address_bytes, doubles>();
}

#if HWY_TARGET <= HWY_AVX3
/// False if the rows are too short for that.
HWY_NOINLINE inline bool list_row_vectors(StdpWork& work) {
  const StdpBatch& batch = *work.batch;
  constexpr std::size_t shortest = 24;
  if (batch.size < shortest * batch.row_count || !permutes_bytes()) return false;
  RowVectors& list = work.row_vectors;
  const Numbers record_bytes = hn::Set(ints, batch.synapses.record_bytes());
  const Numbers first_offset = hn::Set(ints, static_cast<std::int32_t>(batch.synapses.records - batch.base));
  const Numbers width = hn::Set(ints, int_lanes), starts = hn::Iota(ints, 0) * width;
  Numbers first_synapse = hn::Zero(ints);
  std::size_t size = 0;
  for (std::size_t row = 0, rows = batch.row_count; row < rows; ++row) {
    const Numbers count = hn::Set(ints, batch.counts[row]), to_slot = hn::Set(ints, batch.slots[row]);
    const std::size_t end = size + (batch.counts[row] + int_lanes - 1) / int_lanes;
    Numbers start = starts;
    do {
      const Numbers within = hn::Min(start, count - width), synapse = first_synapse + within;
      hn::StoreU((synapse + to_slot) * record_bytes + first_offset, ints, &list.offsets[size]);
      hn::StoreU(synapse, ints, &list.synapses[size]);
      hn::StoreU(start - within, ints, &list.unused_lanes[size]);
      hn::StoreU(starts + hn::Set(ints, row << 16 | size * int_lanes), ints, &list.keys[size]);
      start = start + hn::Set(ints, int_lanes * int_lanes);
    } while ((size += int_lanes) < end);
    size = end;
    first_synapse = first_synapse + count;
  }
  if (size * int_lanes > most_column_lanes) return false;
  list.size = size;
  work.used_lanes = size * int_lanes;
  return true;
}

HWY_NOINLINE inline void read_row_vectors(StdpWork& work, Stride& stride) {
  const LearningSynapses synapses = work.batch->synapses;
  const RowVectorReader reader(synapses);
  const std::byte* base = work.batch->base;
  const auto* steps = reinterpret_cast<const std::byte*>(work.batch->two_steps.data());
  const StdpDeliveries deliveries = work.deliveries;
  const RowVectors& list = work.row_vectors;
  for (std::size_t lane = stride.first, end = lane + stride.size; lane < end; lane += int_lanes) {
    const std::size_t nth = lane / int_lanes, unused = list.unused_lanes[nth];
    const OpenAddresses open(synapses, reader.read(base + list.offsets[nth], unused, &work.weights[lane]));
    const auto is_used = used_lanes(unused);
    // No target has fired so late, so an unused lane has no pairing.
    const auto step_at = [&](std::size_t half) SPIKEMUX_INLINE_LAMBDA {
      const auto step =
          word_at<std::int32_t>(steps + row_of(list.keys[nth]) * sizeof(double) + half * sizeof(Step));
      return hn::IfThenElse(is_used, hn::Set(ints, step), hn::Set(ints, INT32_MAX) + open.delay);
    };
    const Numbers step = step_at(1);
    const std::ptrdiff_t synapse = list.synapses[nth];
    open.store(step_at(0), step, work, lane);
    hn::BlendedStore(open.target, is_used, ints, as_ints(deliveries.targets) + synapse);
    hn::BlendedStore(open.delay, is_used, ints, as_ints(deliveries.delays) + synapse);
    hn::BlendedStore(step, is_used, ints, as_ints(deliveries.sent) + synapse);
  }
}
#endif

using ReadStride = void (*)(StdpWork&, Stride&);

/// Gives the batch's synapses their lanes.
HWY_INLINE ReadStride choose_reader(StdpWork& work) {
#if HWY_TARGET <= HWY_AVX3
  if (work.batch->synapses.doubles == 1 && list_row_vectors(work)) return read_row_vectors;
#endif
  const StdpBatch& batch = *work.batch;
  work.row_vectors.size = 0;
  work.used_lanes = batch.size;
  constexpr std::size_t long_row = 8 * int_lanes;
  constexpr std::array by_size = {read_long_rows<2, 1>, read_long_rows<3, 1>, read_long_rows<4, 1>,
                                  read_long_rows<2, 2>, read_long_rows<3, 2>, read_long_rows<4, 2>};
  return batch.size < long_row * batch.row_count
             ? read_any_rows
             : by_size[3 * (batch.synapses.doubles - 1) + batch.synapses.address_bytes - 2];
}

}  // namespace spikemux::sim::HWY_NAMESPACE::stdp
HWY_AFTER_NAMESPACE();

#endif
