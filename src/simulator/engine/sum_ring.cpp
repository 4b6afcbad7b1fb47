#include "simulator/engine/sum_ring.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/engine/sum_ring.cpp"
#include <hwy/foreach_target.h>  // before highway.h
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

void find_ring_cells(const InputGeometry& geometry, Step ring_steps, std::uint32_t sign_cells, Step now,
                     DeliveryBatch& batch) {
  const hn::CappedTag<std::uint32_t, 16> words;
  const hn::RebindToFloat<decltype(words)> floats;
  const int index_bits = static_cast<int>(geometry.index_bits);
  const auto without_owner = hn::Set(words, (1U << geometry.owner_shift) - 1);
  const auto index_mask = hn::Set(words, (1U << index_bits) - 1);
  const auto to_row = hn::Set(words, geometry.min_delay + (now + 1) % ring_steps - (now + 1));
  const auto rows = hn::Set(words, ring_steps);
  const auto stride = hn::Set(words, sign_cells);
  const std::uint32_t* addresses = batch.addresses.data();
  const float* weights = batch.weights.data();
  const Step* sent = batch.sent.data();
  Cell* cells = batch.cells.data();
  for (std::size_t i = 0, size = batch.size; i < size; i += hn::Lanes(words)) {
    const auto address = hn::And(hn::LoadU(words, addresses + i), without_owner);
    const auto ahead =
        hn::Add(hn::Add(hn::LoadU(words, sent + i), to_row), hn::ShiftRightSame(address, index_bits));
    const auto row = hn::Min(ahead, hn::Sub(ahead, rows));  // the smaller has not wrapped
    const auto negative = hn::ShiftRight<31>(hn::BitCast(words, hn::LoadU(floats, weights + i)));
    const auto start = hn::Mul(hn::Add(hn::Add(row, row), negative), stride);
    hn::StoreU(hn::Add(start, hn::And(address, index_mask)), words, cells + i);
  }
}

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {

HWY_EXPORT(find_ring_cells);

SumRing::SumRing(const InputGeometry& geometry, RingShape shape)
    : geometry_(geometry),
      shape_(shape),
      sign_cells_(SumCells::padded(geometry.neurons)),
      cells_(empty_cells()) {}

SumCells SumRing::empty_cells() const { return {std::size_t{2} * sign_cells_ * shape_.steps, shape_.unit}; }

void SumRing::clear() { cells_ = empty_cells(); }

void SumRing::locate(DeliveryBatch& batch, Step now) {
  HWY_DYNAMIC_DISPATCH(find_ring_cells)(geometry_, shape_.steps, sign_cells_, now, batch);
}

std::span<const SumCells::Spill> SumRing::add(DeliveryBatch& batch, Step now) {
  static_assert(DeliveryBatch::slack >= SumCells::slack);
  locate(batch, now);
  return cells_.add(batch.cells.data(), {batch.weights.data(), batch.size});
}

InputRows SumRing::rows(std::uint32_t first_neuron, double limit) {
  InputRows rows{
      .stride = std::size_t{2} * sign_cells_, .rows = shape_.steps, .limit = limit, .unit = shape_.unit};
  if (holds_doubles()) {
    rows.excitatory = cells_.doubles();
    rows.inhibitory = rows.excitatory + sign_cells_;
  } else {
    rows.excitatory_units = cells_.counts();
    rows.inhibitory_units = rows.excitatory_units + sign_cells_;
  }
  return rows.from(first_neuron);
}

void SumRing::add_to(double* sums, Step step, bool inhibitory, std::uint32_t first_neuron,
                     std::uint32_t neurons) const {
  cells_.add_to({sums, neurons}, cell_of(step, inhibitory, first_neuron), inhibitory);
}

void SumRing::move(Interval steps, std::uint32_t first_neuron, std::uint32_t neurons, const InputRows& into) {
  for (Step step = steps.first; step <= steps.last; ++step) {
    for (const bool inhibitory : {false, true}) {
      double* sums = (inhibitory ? into.inhibitory : into.excitatory) + step % into.rows * into.stride;
      add_to(sums, step, inhibitory, first_neuron, neurons);
      cells_.zero(cell_of(step, inhibitory, first_neuron), neurons);
    }
  }
}

}  // namespace spikemux::sim
#endif
