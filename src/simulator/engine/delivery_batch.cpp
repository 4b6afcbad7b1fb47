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
constexpr hn::RebindToFloat<Words> floats;
constexpr hn::RebindToSigned<Words> ints;
constexpr std::size_t most_lanes = 16;
using FewWords = hn::CappedTag<std::uint32_t, DeliveryBatch::group>;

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

/// Copies records to the end of a batch, with the weights' codes in `cells`. Its members are copies, which
/// the stores cannot alias.
struct Unpacker {
  Unpacker(const SynapseStore& store, DeliveryBatch& batch)
      : loader(loaders[store.record_bytes()]),
        records(store.record(0)),
        address_mask(store.format().address_mask()),
        address_offset(store.format().address_offset),
        addresses(batch.addresses.data()),
        codes(batch.cells.data()),
        sent(batch.sent.data()) {}

  /// A vector of a row's synapses from the i-th on. Returns their addresses.
  template <class D>
  HWY_INLINE hn::Vec<D> copy(D d, Slot first, Step step, std::size_t i) const {
    hn::Vec<D> front;
    hn::Vec<D> back;
    loader.load(d, records + (first + i) * loader.record_bytes, front, back);
    const auto address = hn::Add(hn::And(front, hn::Set(d, address_mask)), hn::Set(d, address_offset));
    hn::StoreU(address, d, addresses + size + i);
    hn::StoreU(back, d, codes + size + i);
    hn::StoreU(hn::Set(d, step), d, sent + size + i);
    return address;
  }

  /// The same for records that are nothing but a two-byte address, which need no shuffles.
  template <class D>
  HWY_INLINE void copy_bare(D d, Slot first, Step step, std::size_t i) const {
    const auto* bare = reinterpret_cast<const std::uint16_t*>(records) + first + i;
    const auto address = hn::PromoteTo(d, hn::LoadU(hn::Rebind<std::uint16_t, D>(), bare));
    hn::StoreU(hn::Add(address, hn::Set(d, address_offset)), d, addresses + size + i);
    hn::StoreU(hn::Set(d, step), d, sent + size + i);
  }

  RecordLoader loader;
  const std::byte* records;
  std::uint32_t address_mask;
  std::uint32_t address_offset;
  std::uint32_t* addresses;
  std::uint32_t* codes;
  Step* sent;
  std::size_t size = 0;
};

/// The inverse of RecordFormat::encode.
void decode_weights(const RecordFormat& format, DeliveryBatch& batch) {
  const std::uint32_t* codes = batch.cells.data();
  float* weights = batch.weights.data();
  const std::size_t size = batch.size;
  const int shift = static_cast<int>(32 - format.weight_bits);
  const auto decode_all = [&](auto decode) HWY_ATTR {
    for (std::size_t i = 0; i < size; i += hn::Lanes(words))
      hn::StoreU(decode(hn::LoadU(words, codes + i)), floats, weights + i);
  };
  const float* palette = format.palette.data();
  if (format.palette.size() == 1) {
    decode_all([weight = palette[0]](WordVector) HWY_ATTR { return hn::Set(floats, weight); });
  } else if (format.palette.size() > hn::Lanes(words)) {
    decode_all([=](WordVector code) HWY_ATTR {
      return hn::GatherIndex(floats, palette, hn::BitCast(ints, hn::ShiftRightSame(code, shift)));
    });
  } else if (!format.palette.empty()) {
    float table[most_lanes] = {};
    std::ranges::copy(format.palette, table);
    decode_all([&](WordVector code) HWY_ATTR {
      const auto positions = hn::BitCast(ints, hn::ShiftRightSame(code, shift));
      return hn::TableLookupLanes(hn::LoadU(floats, table), hn::IndicesFromVec(floats, positions));
    });
  } else if (format.weight_bits > 0) {
    decode_all(
        [shift, offset = format.magnitude_offset, whole = format.smallest_whole](WordVector code) HWY_ATTR {
          const WordVector sign = hn::And(code, hn::Set(words, 1U << 31));
          const WordVector magnitude = hn::ShiftRightSame(hn::Xor(code, sign), shift);
          const auto stored = hn::BitCast(floats, hn::Add(magnitude, hn::Set(words, offset)));
          const auto unstored = hn::Min(stored, hn::Sub(hn::Add(stored, stored), hn::Set(floats, whole)));
          return hn::Or(unstored, hn::BitCast(floats, sign));
        });
  }
}

void unpack_whole_rows(const SynapseStore& store, std::span<const RowSpike> rows, DeliveryBatch& batch) {
  Unpacker unpacker(store, batch);
  const RecordFormat& format = store.format();
  const bool bare = format.weight_bits == 0 && format.bytes == 2;
  const auto copy_all = [&](auto d) HWY_ATTR {
    for (const RowSpike row : rows) {
      if (bare) {
        for (std::size_t i = 0; i < row.count; i += hn::Lanes(d))
          unpacker.copy_bare(d, row.first, row.step, i);
      } else {
        for (std::size_t i = 0; i < row.count; i += hn::Lanes(d)) unpacker.copy(d, row.first, row.step, i);
      }
      unpacker.size += row.count;
    }
  };
  // Wide vectors would read lines beyond a short row, which nobody has prefetched.
  if (batch.size >= DeliveryBatch::long_row * rows.size()) {
    copy_all(words);
  } else {
    copy_all(FewWords());
  }
  decode_weights(format, batch);
}

void unpack_row_pieces(const SynapseStore& store, std::span<const RowSpike> rows,
                       const InputGeometry& geometry, Step through, std::uint32_t* counts,
                       DeliveryBatch& batch) {
  const FewWords d;
  const hn::RebindToSigned<FewWords> signed_d;
  const Step min_delay = geometry.min_delay;
  const Step delays = geometry.max_delay - min_delay + 1;
  const unsigned index_bits = geometry.index_bits;
  Unpacker unpacker(store, batch);
  for (const RowSpike row : rows) {
    // The piece has the addresses up to this one. No synapse with the shortest delay is ever left for later.
    const std::uint32_t last = (std::min(through - row.step - min_delay + 1, delays) << index_bits) - 1;
    const std::size_t likely = *counts;
    auto unread = hn::Sub(hn::Set(signed_d, static_cast<std::int32_t>(row.count - 1)), hn::Iota(signed_d, 0));
    std::size_t count = 0;
    std::size_t i = 0;
    // The estimate ends the loop, so a wrong guess of that branch is known before the records have come.
    do {
      const auto address = hn::BitCast(signed_d, unpacker.copy(d, row.first, row.step, i));
      const auto spare = hn::Sub(hn::Set(signed_d, static_cast<std::int32_t>(last)), address);
      count += hn::CountTrue(signed_d, hn::Gt(hn::Or(spare, unread), hn::Set(signed_d, -1)));
      unread = hn::Sub(unread, hn::Set(signed_d, static_cast<std::int32_t>(hn::Lanes(d))));
      i += hn::Lanes(d);
    } while (i < likely || ((count == i) & (i < row.count)));
    *counts++ = static_cast<std::uint32_t>(count);
    unpacker.size += count;
  }
  batch.size = unpacker.size;
  decode_weights(store.format(), batch);
}

/// InputGeometry::block_of and cell_of, for vectors.
void locate_cells(const InputGeometry& shared_geometry, Step now, DeliveryBatch& batch) {
  const InputGeometry geometry = shared_geometry;  // copies that the stores below cannot alias
  const std::size_t size = batch.size;
  const std::uint32_t* addresses = batch.addresses.data();
  const float* weights = batch.weights.data();
  const Step* sent = batch.sent.data();
  Cell* cells = batch.cells.data();
  std::uint32_t* blocks = batch.blocks.data();
  const auto all = [](std::uint32_t value) HWY_ATTR { return hn::Set(words, value); };
  const WordVector to_ring = all(geometry.min_delay + now % geometry.ring_steps() - (now + 1));
  const auto per_window = hn::Set(floats, 1 / static_cast<float>(geometry.window_steps));

  for (std::size_t i = 0; i < size; i += hn::Lanes(words)) {
    const WordVector address =
        hn::And(hn::LoadU(words, addresses + i), all((1U << geometry.owner_shift) - 1));
    const WordVector index = hn::And(address, all((1U << geometry.index_bits) - 1));
    const WordVector ahead =
        hn::LoadU(words, sent + i) + to_ring + hn::ShiftRightSame(address, geometry.index_bits);
    const WordVector step =
        hn::Min(ahead, ahead - all(geometry.ring_steps()));  // the smaller has not wrapped
    // Steps are below 2^17, so the quotient's rounding error is far below the half step of margin.
    const auto middle = hn::ConvertTo(floats, hn::BitCast(ints, step)) + hn::Set(floats, 0.5F);
    const WordVector window = hn::BitCast(words, hn::ConvertTo(ints, middle * per_window));
    const WordVector next = step - window * all(geometry.window_steps) + all(1);
    const WordVector row = hn::Min(next, next - all(geometry.window_steps));
    const WordVector block = window * all(geometry.tiles) + hn::ShiftRightSame(index, geometry.tile_bits);
    const WordVector negative = hn::ShiftRight<31>(hn::BitCast(words, hn::LoadU(floats, weights + i)));
    const WordVector in_block =
        (row + row + negative) * all(geometry.sign_cells) + hn::And(index, all(geometry.tile_size() - 1));
    hn::StoreU(block * all(geometry.block_cells()) + in_block, words, cells + i);
    hn::StoreU(block, words, blocks + i);
  }
}

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {

HWY_EXPORT(unpack_whole_rows);
HWY_EXPORT(unpack_row_pieces);
HWY_EXPORT(locate_cells);

void DeliveryBatch::make_room(std::span<const RowSpike> rows) {
  size = 0;
  for (const RowSpike& row : rows) size += row.count;
  if (size + slack > addresses.size()) {
    for (auto* array : {&addresses, &sent, &cells, &blocks}) array->resize(size + slack);
    weights.resize(size + slack);
  }
}

void DeliveryBatch::unpack(const SynapseStore& store, std::span<const RowSpike> rows) {
  make_room(rows);
  HWY_DYNAMIC_DISPATCH(unpack_whole_rows)(store, rows, *this);
}

void DeliveryBatch::unpack_pieces(const SynapseStore& store, std::span<const RowSpike> rows,
                                  const InputGeometry& geometry, Step through, std::uint32_t* counts) {
  make_room(rows);
  HWY_DYNAMIC_DISPATCH(unpack_row_pieces)(store, rows, geometry, through, counts, *this);
}

void DeliveryBatch::locate(const InputGeometry& geometry, Step now) {
  HWY_DYNAMIC_DISPATCH(locate_cells)(geometry, now, *this);
}

}  // namespace spikemux::sim
#endif
