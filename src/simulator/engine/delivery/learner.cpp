#include "simulator/engine/delivery/learner.hpp"

#include <algorithm>

namespace spikemux::sim {

Learner::Learner(Network& network, Worker worker, const SpikeHistory& history, Take take)
    : network_(network), worker_(worker), take_(std::move(take)), kernel_(network.model().step_ms, history) {
  static_assert(StdpBatch::slack <= DeliveryBatch::slack);
  deliveries_.resize(StdpBatch::capacity);
}

void Learner::add(SynapseType type, std::span<const RowSpike> rows, const Arrival* arrivals) {
  SynapseStore& store = network_.stores()[type];
  const RecordFormat& format = store.format();
  waiting_.start({&store.type(), store.record(0), format.bytes, format.target_bits, format.delay_bits,
                  format.min_delay, network_.first_target(worker_, type, rows)},
                 rows, arrivals);
  while (!waiting_.empty()) {
    next_->fill(waiting_);
    next_->type = type;
    move_on();
  }
}

void Learner::add_unsorted(SynapseType type, std::span<const RowSpike> rows, const Arrival* arrivals) {
  if (rows.empty()) return;
  const Step earliest = std::ranges::min(rows, {}, &RowSpike::step).step;
  sorted_.clear();
  repeats_.clear();
  for (std::uint32_t i = 0; i < rows.size(); ++i) {
    const bool may_repeat = arrivals[i].previous >= earliest;
    (may_repeat ? repeats_ : sorted_).emplace_back(rows[i]).id = i;
  }
  if (network_.exchange().slot_count(type) > StdpBatch::reach) {
    const auto region = [](const RowSpike& row) { return row.first / StdpBatch::reach; };
    if (!std::ranges::is_sorted(sorted_, {}, region)) std::ranges::sort(sorted_, {}, region);
  }
  std::ranges::sort(repeats_, {}, [](const RowSpike& row) { return std::pair(row.first, row.id); });
  add(type, sorted_, arrivals);
  add(type, repeats_, arrivals);
}

void Learner::finish() {
  next_->clear();
  move_on();
}

void Learner::move_on() {
  held_.swap(next_);
  Batch& batch = *next_;
  if (batch.size == 0) return;
  deliveries_.resize(batch.size);
  kernel_.learn(batch, *held_,
                {deliveries_.positions.data(), deliveries_.delays.data(), deliveries_.sent.data(),
                 deliveries_.weights.data()});
  network_.grid().round_plastic({deliveries_.weights.data(), batch.size});
  take_(batch.type, batch.taken_rows(), deliveries_);
}

}  // namespace spikemux::sim
