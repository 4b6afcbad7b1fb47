#include "simulator/engine/delivery/learner.hpp"

#include <algorithm>
#include <cmath>

#include "simulator/dynamics/learning/broken_weight.hpp"

namespace spikemux::sim {
namespace {

StdpDeliveries make_room(DeliveryBatch& batch) {
  static_assert(StdpBatch::slack <= DeliveryBatch::slack);
  batch.resize(StdpBatch::capacity);
  return {batch.positions.data(), batch.delays.data(), batch.sent.data(), batch.weights.data()};
}

bool has_infinity(std::span<const float> weights) {
  unsigned found = 0;  // Without an early exit, the loop uses vectors.
  for (const float weight : weights) found |= std::isinf(weight) ? 1U : 0U;
  return found != 0;
}

}  // namespace

Learner::Learner(Network& network, Worker worker, const SpikeHistory& history, bool lists_rows, Take take)
    : network_(network),
      worker_(worker),
      lists_rows_(lists_rows),
      kernel_(network.model().step_ms, history, make_room(deliveries_),
              [this, take = std::move(take)](const StdpBatch& batch) {
                deliveries_.resize(batch.size);
                if (as_defined(batch.synapses.type->model) != nullptr &&
                    has_infinity({deliveries_.weights.data(), batch.size}))
                  broken_ = batch.synapses.type;
                network_.grid().round_plastic({deliveries_.weights.data(), batch.size});
                take(batch.synapses.row_type, batch.taken_rows(), deliveries_);
              }) {}

void Learner::check_weights() const {
  if (broken_ != nullptr) throw BrokenWeight(*broken_);
}

void Learner::add(SynapseType type, std::span<const RowSpike> rows, const Arrival* arrivals) {
  SynapseStore& store = network_.stores()[type];
  const RecordFormat& format = store.format();
  kernel_.add(
      {&store.type(), store.record(0), format.bytes, format.target_bits, format.delay_bits, format.min_delay,
       network_.first_target(worker_, type, rows), type, lists_rows_ || !store.doubles().empty(),
       store.learned_doubles(), network_.modulations().find(network_.row_types().model_type(type))},
      rows, arrivals);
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

}  // namespace spikemux::sim
