#include "simulator/engine/rows/delivery_batch.hpp"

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
  size = 0;
  for (const RowSpike& row : rows) size += row.count;
  if (size + slack > positions.size()) {
    for (auto* array : {&positions, &delays, &sent}) array->resize(size + slack);
    weights.resize(size + slack);
  }
  HWY_DYNAMIC_DISPATCH(unpack_rows)(store, rows, first_target, *this);
}

}  // namespace spikemux::sim
#endif
