#include "simulator/engine/rows/delivery_batch.hpp"

#include "simulator/engine/rows/packed_record.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/engine/rows/delivery_batch.cpp"
#include <hwy/foreach_target.h>

#include "simulator/dynamics/vectors/packing-inl.hpp"
#include "simulator/engine/rows/records-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {

void unpack_rows(const SynapseStore& store, std::span<const RowSpike> rows, std::uint32_t first_target,
                 DeliveryBatch& batch) {
  std::size_t at = 0;
  for_each_vector(store.format(), store.record(0), rows, first_target,
                  [&at, positions = batch.positions.data(), delays = batch.delays.data(),
                   steps = batch.sent.data(), weights = batch.weights.data()](
                      std::size_t used, WordVector position, WordVector delay, WordVector sent, auto weight)
                      HWY_ATTR {
                        hn::StoreU(position, words, positions + at);
                        hn::StoreU(delay, words, delays + at);
                        hn::StoreU(sent, words, steps + at);
                        hn::StoreU(weight, floats, weights + at);
                        at += used;
                      });
}

/// Moves those that arrive after `now` to the front, but not their doubles. Gives their number.
std::size_t keep_pending(DeliveryBatch& batch, Step now) {
  const std::array arrays{batch.sent.data(), batch.delays.data(), batch.positions.data(),
                          reinterpret_cast<std::uint32_t*>(batch.weights.data())};
  std::size_t kept = 0;
  for (std::size_t i = 0, size = batch.size; i < size; i += hn::Lanes(words)) {
    const WordVector arrival = hn::Load(words, arrays[0] + i) + hn::Load(words, arrays[1] + i);
    const ChosenInts pending(words,
                             hn::And(hn::Gt(arrival, hn::Set(words, now)), hn::FirstN(words, size - i)));
#pragma GCC unroll 4
    for (std::uint32_t* array : arrays) pending.store(hn::Load(words, array + i), array + kept);
    kept += pending.count();
  }
  return kept;
}

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {

HWY_EXPORT(unpack_rows);
HWY_EXPORT(keep_pending);

void DeliveryBatch::unpack(const SynapseStore& store, std::span<const RowSpike> rows,
                           std::uint32_t first_target) {
  std::size_t synapses = 0;
  for (const RowSpike& row : rows) synapses += row.count;
  resize(synapses);
  if (!learns(store.type())) return HWY_DYNAMIC_DISPATCH(unpack_rows)(store, rows, first_target, *this);

  std::uint32_t* addresses = positions.data();
  for (std::size_t at = 0, stride = store.record_bytes(); const RowSpike row : rows) {
    std::fill_n(&sent[at], row.count, row.step);
    const std::byte* records = store.record(row.first);
    for (std::size_t i = 0; i < row.count; ++i)
      addresses[at++] = load_unaligned<std::uint32_t>(records + i * stride);
  }
  const AddressFormat format = store.format();
  for (std::size_t i = 0; i < synapses; ++i) {
    delays[i] = format.delay_of(addresses[i]);
    addresses[i] = first_target + format.target_of(addresses[i]);
  }
}

void DeliveryBatch::drop_arrived(Step now) {
  if (!doubles.empty()) {
    std::size_t kept = 0;
    for (std::size_t i = 0; i < size; ++i) {
      doubles[kept] = doubles[i];
      kept += sent[i] + delays[i] > now ? 1 : 0;
    }
    doubles.resize(kept);
  }
  size = HWY_DYNAMIC_DISPATCH(keep_pending)(*this, now);
}

void DeliveryBatch::resize(std::size_t synapses) {
  size = synapses;
  if (size + slack > positions.size()) {
    const std::size_t room = std::max(size + slack, positions.size() * 3 / 2);
    for (auto* array : {&positions, &delays, &sent}) *array = LargeArray<std::uint32_t>(room);
    weights = LargeArray<float>(room);
  }
}

}  // namespace spikemux::sim
#endif
