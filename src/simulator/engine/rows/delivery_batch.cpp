#include "simulator/engine/rows/delivery_batch.hpp"

#include "simulator/engine/rows/packed_record.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/engine/rows/delivery_batch.cpp"
#include <hwy/foreach_target.h>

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

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {

HWY_EXPORT(unpack_rows);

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
  const bool has_doubles = !doubles.empty();
  std::size_t kept = 0;
  for (std::size_t i = 0, end = size; i < end; ++i) {
    const Step step = sent[i], delay = delays[i];
    positions[kept] = positions[i];
    sent[kept] = step;
    delays[kept] = delay;
    weights[kept] = weights[i];
    if (has_doubles) doubles[kept] = doubles[i];
    kept += step + delay > now ? 1 : 0;
  }
  size = kept;
  if (has_doubles) doubles.resize(kept);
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
