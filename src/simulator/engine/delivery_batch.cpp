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
constexpr std::size_t most_lanes = hn::MaxLanes(words);

/// Loads the first and the second four bytes of as many records as a vector has lanes.
class RecordLoader {
 public:
  explicit constexpr RecordLoader(std::size_t record_bytes) : record_bytes_(record_bytes) {
    // Bytes can be shuffled only within 16, so first move each pair of records' words there.
    for (std::size_t pair = 0; pair < most_lanes / 4; ++pair) {
      const std::size_t start = 2 * pair * record_bytes;
      for (std::size_t word = 0; word < 4; ++word) word_order_[4 * pair + word] = start / 4 + word;
      for (std::size_t byte = 0; byte < 16; ++byte) {
        byte_order_[16 * pair + byte] =
            std::min<std::size_t>(15, start % 4 + byte / 8 * record_bytes + byte % 8);
      }
    }
  }

  HWY_INLINE void load(const std::byte* records, WordVector& first, WordVector& second) const {
#if HWY_TARGET == HWY_SCALAR
    first = load_words(records);
    second = load_words(records + sizeof(std::uint32_t));
#else
    const WordVector lower = spread(records);
    const WordVector upper = spread(records + hn::Lanes(words) / 2 * record_bytes_);
    first = hn::ConcatEven(words, upper, lower);
    second = hn::ConcatOdd(words, upper, lower);
#endif
  }

 private:
  static HWY_INLINE WordVector load_words(const std::byte* at) {
    std::uint32_t copy[most_lanes];
    std::memcpy(copy, at, sizeof copy);
    return hn::LoadU(words, copy);
  }

#if HWY_TARGET != HWY_SCALAR
  /// Half a vector's worth of records, each in eight bytes.
  HWY_INLINE WordVector spread(const std::byte* records) const {
    const hn::Repartition<std::uint8_t, Words> bytes;
    const WordVector packed =
        hn::BitCast(words, hn::LoadU(bytes, reinterpret_cast<const std::uint8_t*>(records)));
    const WordVector pairs = hn::TableLookupLanes(packed, hn::SetTableIndices(words, word_order_));
    return hn::BitCast(words, hn::TableLookupBytes(pairs, hn::LoadU(bytes, byte_order_)));
  }
#endif

  std::size_t record_bytes_;
  std::uint32_t word_order_[most_lanes] = {};
  std::uint8_t byte_order_[4 * most_lanes] = {};
};

/// By the size of a record.
constexpr RecordLoader loaders[] = {RecordLoader(0), RecordLoader(1), RecordLoader(2),
                                    RecordLoader(3), RecordLoader(4), RecordLoader(5),
                                    RecordLoader(6), RecordLoader(7), RecordLoader(8)};

void unpack_rows(const SynapseStore& store, std::span<const RowSpike> rows, const InputGeometry& geometry,
                 DeliveryBatch& batch) {
  const std::size_t record_bytes = store.record_bytes();
  const RecordLoader loader = loaders[record_bytes];
  const bool has_weights = !learns(store.type());
  const WordVector mask = hn::Set(words, ~0U >> (32 - 8 * geometry.address_bytes));
  std::uint32_t* addresses = batch.addresses.data();
  float* weights = batch.weights.data();
  Step* sent = batch.sent.data();
  for (const RowSpike& row : rows) {
    const WordVector step = hn::Set(words, (row.step + geometry.min_delay - 1) % geometry.ring_steps());
    const std::byte* records = store.record(row.first);
    const std::size_t count = row.count;
    for (std::size_t i = 0; i < count; i += hn::Lanes(words)) {
      WordVector first;
      WordVector second;
      loader.load(records + i * record_bytes, first, second);
      if (has_weights) hn::StoreU(hn::BitCast(floats, first), floats, weights + i);
      hn::StoreU(hn::And(has_weights ? second : first, mask), words, addresses + i);
      hn::StoreU(step, words, sent + i);
    }
    addresses += count;
    weights += count;
    sent += count;
  }
}

/// InputGeometry::block_of and cell_of, for vectors.
void locate_cells(const InputGeometry& shared_geometry, DeliveryBatch& batch) {
  const InputGeometry geometry = shared_geometry;  // copies that the stores below cannot alias
  const std::size_t size = batch.size;
  const std::uint32_t* addresses = batch.addresses.data();
  const float* weights = batch.weights.data();
  const Step* sent = batch.sent.data();
  Cell* cells = batch.cells.data();
  std::uint32_t* blocks = batch.blocks.data();
  const auto all = [](std::uint32_t value) HWY_ATTR { return hn::Set(words, value); };
  const auto per_window = hn::Set(floats, 1 / static_cast<float>(geometry.window_steps));

  for (std::size_t i = 0; i < size; i += hn::Lanes(words)) {
    const WordVector address =
        hn::And(hn::LoadU(words, addresses + i), all((1U << geometry.owner_shift) - 1));
    const WordVector index = hn::And(address, all((1U << geometry.index_bits) - 1));
    const WordVector ahead = hn::LoadU(words, sent + i) + hn::ShiftRightSame(address, geometry.index_bits);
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

HWY_EXPORT(unpack_rows);
HWY_EXPORT(locate_cells);

void DeliveryBatch::unpack(const SynapseStore& store, std::span<const RowSpike> rows,
                           const InputGeometry& geometry) {
  size = 0;
  for (const RowSpike& row : rows) size += row.count;
  if (size + slack > addresses.size()) {
    for (auto* array : {&addresses, &sent, &cells, &blocks}) array->resize(size + slack);
    weights.resize(size + slack);
  }
  HWY_DYNAMIC_DISPATCH(unpack_rows)(store, rows, geometry, *this);
}

void DeliveryBatch::locate(const InputGeometry& geometry) {
  HWY_DYNAMIC_DISPATCH(locate_cells)(geometry, *this);
}

}  // namespace spikemux::sim
#endif
