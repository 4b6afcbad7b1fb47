#include "simulator/engine/rows/stretch_meter.hpp"

#include "simulator/engine/rows/packed_record.hpp"

namespace spikemux::sim {

void StretchMeter::add(const SynapseStore& store, const InputGeometry& geometry, const Row& row) {
  const Step sent = row.source % geometry.window_steps;  // so that the sample has every step of a window
  std::uint64_t stretches = 0;
  with_record_of(store.record_bytes(), [&]<class Record>(Record) {
    std::uint32_t last_queue = geometry.queues();
    for (Slot slot = row.first; slot < row.first + row.count; ++slot) {
      const auto address = static_cast<std::uint32_t>(Record::read(store.record(slot)));
      const std::uint32_t queue = geometry.queue_of(sent + store.format().delay_of(address),
                                                    store.format().target_of(address) >> geometry.tile_bits);
      stretches += queue != last_queue ? 1 : 0;
      last_queue = queue;
    }
  });
  synapses_ += row.count;
  stretches_ += stretches;
}

double StretchMeter::mean_length() const {
  return stretches_ == 0 ? 0 : static_cast<double>(synapses_) / static_cast<double>(stretches_);
}

}  // namespace spikemux::sim
