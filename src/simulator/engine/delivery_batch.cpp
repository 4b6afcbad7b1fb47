#include "simulator/engine/delivery_batch.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/engine/delivery_batch.cpp"
#include <hwy/foreach_target.h>  // before highway.h
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;
using Words = hn::CappedTag<std::uint32_t, 16>;
using WordVector = hn::Vec<Words>;
constexpr Words words;
using Floats = hn::RebindToFloat<Words>;
constexpr Floats floats;
constexpr hn::RebindToSigned<Words> ints;
constexpr std::size_t most_lanes = 16;

/// The shuffles that load the first and the last four bytes of as many records as a vector has lanes.
struct RecordLoader {
  explicit constexpr RecordLoader(std::size_t bytes) : record_bytes(bytes) {
    // Bytes can be shuffled only within 16, so first move each pair of records' words there.
    for (std::size_t pair = 0; pair < most_lanes / 4; ++pair) {
      const std::size_t start = 2 * pair * bytes;
      for (std::size_t word = 0; word < 4; ++word) word_order[4 * pair + word] = start / 4 + word;
      for (std::size_t byte = 0; byte < 16; ++byte) {
        const std::size_t in_record =
            byte % 8 < 4 ? byte % 4 : std::max<std::size_t>(bytes + byte % 4, 4) - 4;
        byte_order[16 * pair + byte] = std::min<std::size_t>(15, start % 4 + byte / 8 * bytes + in_record);
      }
    }
  }

  template <class D>
  HWY_INLINE void load(D d, const std::byte* records, hn::Vec<D>& first, hn::Vec<D>& last) const {
#if HWY_TARGET == HWY_SCALAR
    std::uint64_t record = 0;
    std::memcpy(&record, records, sizeof record);
    first = hn::Set(d, static_cast<std::uint32_t>(record));
    last = hn::Set(d, static_cast<std::uint32_t>(record << (64 - 8 * record_bytes) >> 32));
#else
    const auto lower = spread(d, records);
    const auto upper = spread(d, records + hn::Lanes(d) / 2 * record_bytes);
    first = hn::ConcatEven(d, upper, lower);
    last = hn::ConcatOdd(d, upper, lower);
#endif
  }

#if HWY_TARGET != HWY_SCALAR
  /// Half a vector's worth of records, each in eight bytes.
  template <class D>
  HWY_INLINE hn::Vec<D> spread(D d, const std::byte* records) const {
    const hn::Repartition<std::uint8_t, D> bytes;
    const auto packed = hn::BitCast(d, hn::LoadU(bytes, reinterpret_cast<const std::uint8_t*>(records)));
    const auto pairs = hn::TableLookupLanes(packed, hn::SetTableIndices(d, word_order));
    return hn::BitCast(d, hn::TableLookupBytes(pairs, hn::LoadU(bytes, byte_order)));
  }
#endif

  std::size_t record_bytes;
  std::uint32_t word_order[most_lanes] = {};
  std::uint8_t byte_order[4 * most_lanes] = {};
};

/// By the size of a record.
constexpr RecordLoader loaders[] = {RecordLoader(0), RecordLoader(1), RecordLoader(2),
                                    RecordLoader(3), RecordLoader(4), RecordLoader(5),
                                    RecordLoader(6), RecordLoader(7), RecordLoader(8)};

/// Calls take(at, positions, delays, sent, weights) with vectors of the rows' synapses. `at` counts them, and
/// the lanes past a row's end are to be overwritten. All that it reads are copies, which no store can alias.
template <class Take>
HWY_INLINE void for_each_vector(const SynapseStore& store, std::span<const RowSpike> rows,
                                std::uint32_t first_target, Take take) {
  const RecordFormat& format = store.format();
  const RecordLoader loader = loaders[format.bytes];
  const std::byte* records = store.record(0);
  const int target_bits = static_cast<int>(format.target_bits);
  const WordVector target_mask = hn::Set(words, (1U << target_bits) - 1);
  const WordVector delay_mask = hn::Set(words, (1U << format.delay_bits) - 1);
  const WordVector min_delay = hn::Set(words, format.min_delay);
  const auto for_each = [&](auto load, auto decode) HWY_ATTR {
    std::size_t at = 0;
    for (const RowSpike row : rows) {
      const WordVector sent = hn::Set(words, row.step);
      const std::byte* first = records + row.first * loader.record_bytes;
      for (std::size_t i = 0; i < row.count; i += hn::Lanes(words)) {
        WordVector address;
        WordVector code;
        load(first + i * loader.record_bytes, address, code);
        take(at + i, hn::And(address, target_mask) + hn::Set(words, first_target),
             hn::And(hn::ShiftRightSame(address, target_bits), delay_mask) + min_delay, sent, decode(code));
      }
      at += row.count;
    }
  };
  const auto load_any = [&](const std::byte* at, WordVector& address, WordVector& code)
                            HWY_ATTR { loader.load(words, at, address, code); };
  const auto load_two_bytes = [](const std::byte* at, WordVector& address, WordVector& code) HWY_ATTR {
    const hn::Rebind<std::uint16_t, Words> halves;
    code = address = hn::PromoteTo(words, hn::LoadU(halves, reinterpret_cast<const std::uint16_t*>(at)));
  };

  // The inverse of RecordFormat::encode.
  const int shift = static_cast<int>(32 - format.weight_bits);
  const float* palette = format.palette.data();
  if (format.weight_bits == 0) {
    const auto same = [weight = format.palette.empty() ? 0 : palette[0]](WordVector)
                          HWY_ATTR { return hn::Set(floats, weight); };
    return format.bytes == 2 ? for_each(load_two_bytes, same) : for_each(load_any, same);
  }
  if (format.palette.size() > hn::Lanes(words)) {
    return for_each(load_any, [=](WordVector code) HWY_ATTR {
      return hn::GatherIndex(floats, palette, hn::BitCast(ints, hn::ShiftRightSame(code, shift)));
    });
  }
  if (!format.palette.empty()) {
    float table[most_lanes] = {};
    std::ranges::copy(format.palette, table);
    return for_each(load_any, [&](WordVector code) HWY_ATTR {
      const auto positions = hn::BitCast(ints, hn::ShiftRightSame(code, shift));
      return hn::TableLookupLanes(hn::LoadU(floats, table), hn::IndicesFromVec(floats, positions));
    });
  }
  for_each(load_any,
           [shift, sign_mask = format.sign_mask, offset = format.magnitude_offset,
            common_sign = format.common_sign, whole = format.smallest_whole](WordVector code) HWY_ATTR {
             const WordVector sign = hn::And(code, hn::Set(words, sign_mask));
             const WordVector magnitude = hn::ShiftRightSame(hn::Xor(code, sign), shift);
             const auto stored = hn::BitCast(floats, magnitude + hn::Set(words, offset));
             const auto unstored = hn::Min(stored, (stored + stored) - hn::Set(floats, whole));
             return hn::Or(unstored, hn::BitCast(floats, hn::Or(sign, hn::Set(words, common_sign))));
           });
}

void unpack_rows(const SynapseStore& store, std::span<const RowSpike> rows, std::uint32_t first_target,
                 DeliveryBatch& batch) {
  for_each_vector(store, rows, first_target,
                  [positions = batch.positions.data(), delays = batch.delays.data(),
                   steps = batch.sent.data(), weights = batch.weights.data()](
                      std::size_t at, WordVector position, WordVector delay, WordVector sent, auto weight)
                      HWY_ATTR {
                        hn::StoreU(position, words, positions + at);
                        hn::StoreU(delay, words, delays + at);
                        hn::StoreU(sent, words, steps + at);
                        hn::StoreU(weight, floats, weights + at);
                      });
}

/// InputGeometry::queue_of and row_of, for vectors.
class Locator {
 public:
  HWY_INLINE Locator(const InputGeometry& geometry, Step now)
      : geometry_(geometry),
        ring_steps_(geometry.windows * geometry.window_steps),
        to_ring_(geometry.is_direct ? (now + 1) % ring_steps_ - (now + 1) : now % ring_steps_ - (now + 1)),
        per_window_(1 / static_cast<float>(geometry.window_steps)) {}

  HWY_INLINE WordVector ring_cell(WordVector position, WordVector arrival, hn::Vec<Floats> weight) const {
    return cell(position, in_ring(arrival), weight);
  }

  HWY_INLINE WordVector queued_cell(WordVector position, WordVector arrival, hn::Vec<Floats> weight,
                                    WordVector& queue) const {
    const WordVector step = in_ring(arrival);
    // Steps are below 2^17, so the quotient's rounding error is far below the half step of margin.
    const auto middle = hn::ConvertTo(floats, hn::BitCast(ints, step)) + hn::Set(floats, 0.5F);
    const WordVector window = hn::BitCast(words, hn::ConvertTo(ints, middle * hn::Set(floats, per_window_)));
    const WordVector next = step - window * all(geometry_.window_steps) + all(1);
    queue =
        window * all(geometry_.tiles) + hn::ShiftRightSame(position, static_cast<int>(geometry_.tile_bits));
    return cell(position, wrapped(next, geometry_.window_steps), weight);
  }

 private:
  static HWY_INLINE WordVector all(std::uint32_t value) { return hn::Set(words, value); }
  /// For numbers below twice the period: the smaller has not wrapped around 0.
  static HWY_INLINE WordVector wrapped(WordVector number, std::uint32_t period) {
    return hn::Min(number, number - all(period));
  }
  HWY_INLINE WordVector in_ring(WordVector arrival) const {
    return wrapped(arrival + all(to_ring_), ring_steps_);
  }
  HWY_INLINE WordVector cell(WordVector position, WordVector row, hn::Vec<Floats> weight) const {
    const WordVector negative = hn::ShiftRight<31>(hn::BitCast(words, weight));
    return (row + row + negative) * all(geometry_.sign_cells) +
           hn::And(position, all(geometry_.tile_size() - 1));
  }

  InputGeometry geometry_;  // a copy that no store can alias
  Step ring_steps_;
  Step to_ring_;
  float per_window_;
};

void locate_cells(const InputGeometry& geometry, Step now, DeliveryBatch& batch) {
  const Locator locator(geometry, now);
  const bool is_direct = geometry.is_direct;
  const std::uint32_t* positions = batch.positions.data();
  const Step* delays = batch.delays.data();
  const Step* sent = batch.sent.data();
  const float* weights = batch.weights.data();
  Cell* cells = batch.cells.data();
  std::uint32_t* queues = batch.queues.data();
  for (std::size_t i = 0, size = batch.size; i < size; i += hn::Lanes(words)) {
    const WordVector position = hn::LoadU(words, positions + i);
    const WordVector arrival = hn::LoadU(words, sent + i) + hn::LoadU(words, delays + i);
    const auto weight = hn::LoadU(floats, weights + i);
    if (is_direct) {
      hn::StoreU(locator.ring_cell(position, arrival, weight), words, cells + i);
      continue;
    }
    WordVector queue;
    hn::StoreU(locator.queued_cell(position, arrival, weight, queue), words, cells + i);
    hn::StoreU(queue, words, queues + i);
  }
}

void pack_queued(DeliveryBatch& batch) {
  const float* weights = batch.weights.data();
  const Cell* cells = batch.cells.data();
  auto* items = reinterpret_cast<std::uint32_t*>(batch.items.data());
  for (std::size_t i = 0, size = batch.size; i < size; i += hn::Lanes(words)) {
    hn::StoreInterleaved2(hn::BitCast(words, hn::LoadU(floats, weights + i)), hn::LoadU(words, cells + i),
                          words, items + 2 * i);
  }
}

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {

HWY_EXPORT(unpack_rows);
HWY_EXPORT(locate_cells);
HWY_EXPORT(pack_queued);

void DeliveryBatch::make_room(std::span<const RowSpike> rows) {
  size = 0;
  for (const RowSpike& row : rows) size += row.count;
  if (size + slack > positions.size()) {
    for (auto* array : {&positions, &delays, &sent, &cells, &queues}) array->resize(size + slack);
    weights.resize(size + slack);
    items.resize(size + slack);
  }
}

void DeliveryBatch::unpack(const SynapseStore& store, std::span<const RowSpike> rows,
                           std::uint32_t first_target) {
  make_room(rows);
  HWY_DYNAMIC_DISPATCH(unpack_rows)(store, rows, first_target, *this);
}

void DeliveryBatch::locate(const InputGeometry& geometry, Step now) {
  HWY_DYNAMIC_DISPATCH(locate_cells)(geometry, now, *this);
}

void DeliveryBatch::pack_items() { HWY_DYNAMIC_DISPATCH(pack_queued)(*this); }

}  // namespace spikemux::sim
#endif
