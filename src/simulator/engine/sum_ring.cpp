#include "simulator/engine/sum_ring.hpp"

#include <cmath>
#include <utility>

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

/// An amount is 0 where the weight is no whole number of units, or too many. Returns whether none is.
bool count_units(DeliveryBatch& batch, float per_unit, std::uint32_t* amounts) {
  const hn::CappedTag<float, 16> floats;
  const hn::RebindToSigned<decltype(floats)> ints;
  const hn::RebindToUnsigned<decltype(floats)> words;
  float* weights = batch.weights.data();
  const std::size_t size = batch.size;
  auto missed = hn::Zero(floats);
  for (std::size_t i = 0; i < size; i += hn::Lanes(floats)) {
    const auto weight = hn::IfThenElseZero(hn::FirstN(floats, size - i), hn::LoadU(floats, weights + i));
    const auto units = hn::Mul(hn::Abs(weight), hn::Set(floats, per_unit));
    const auto whole = hn::ConvertTo(ints, hn::Min(units, hn::Set(floats, 0x1p30F)));
    const auto exact = hn::Eq(hn::ConvertTo(floats, whole), units);
    hn::StoreU(hn::BitCast(words, hn::IfThenElseZero(hn::RebindMask(ints, exact), whole)), words,
               amounts + i);
    missed = hn::Or(missed, hn::IfThenZeroElse(exact, hn::Set(floats, 1)));
  }
  return hn::AllTrue(floats, hn::Eq(missed, hn::Zero(floats)));
}

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {

HWY_EXPORT(find_ring_cells);
HWY_EXPORT(count_units);

namespace {

/// Calls add(sum, i) for the cell of each of a batch's synapses.
template <class Sum, class Add>
void for_each_cell(Sum* sums, const DeliveryBatch& batch, bool prefetches, Add add) {
  const Cell* cells = batch.cells.data();
  const std::size_t size = batch.size;
  if (!prefetches) {
#pragma GCC unroll 8
    for (std::size_t i = 0; i < size; ++i) add(sums[cells[i]], i);
    return;
  }
  constexpr std::size_t ahead = DeliveryBatch::slack / 2;
#pragma GCC unroll 8
  for (std::size_t i = 0; i < size; ++i) {
    prefetch_to_write(sums + cells[i + ahead]);
    add(sums[cells[i]], i);
  }
}

}  // namespace

SumRing::SumRing(const InputGeometry& geometry, RingShape shape)
    : geometry_(geometry), shape_(shape), sign_cells_(RingShape::sign_cells(geometry.neurons)) {
  clear();
}

void SumRing::clear() {
  const std::size_t cells = shape_.bytes(geometry_.neurons) / shape_.cell_bytes();
  counts_ = LargeArray<std::uint32_t>(holds_doubles() ? 0 : cells);
  doubles_ = LargeArray<double>(holds_doubles() ? cells : 0);
}

void SumRing::locate(DeliveryBatch& batch, Step now) {
  HWY_DYNAMIC_DISPATCH(find_ring_cells)(geometry_, shape_.steps, sign_cells_, now, batch);
}

std::span<const SumRing::Spill> SumRing::add(DeliveryBatch& batch, Step now) {
  locate(batch, now);
  const auto size = static_cast<std::uint32_t>(batch.size);
  const float* weights = batch.weights.data();
  if (holds_doubles()) {
    for_each_cell(doubles_.data(), batch, shape_.prefetches,
                  [weights](double& sum, std::size_t i) { sum += weights[i]; });
    return {};
  }

  spills_.clear();
  amounts_.resize(batch.cells.size());
  const std::uint32_t* amounts = amounts_.data();
  if (!HWY_DYNAMIC_DISPATCH(count_units)(batch, static_cast<float>(1 / shape_.unit), amounts_.data())) {
    for (std::uint32_t i = 0; i < size; ++i) {
      if (amounts[i] == 0 && weights[i] != 0) spills_.push_back({i, weights[i]});
    }
  }
  const auto carry = [&](std::size_t i) __attribute__((noinline, cold)) {
    const auto weight = static_cast<float>(shape_.unit * 0x1p32);
    spills_.push_back({static_cast<std::uint32_t>(i), std::copysign(weight, batch.weights[i])});
  };
  for_each_cell(counts_.data(), batch, shape_.prefetches,
                [amounts, &carry](std::uint32_t& count, std::size_t i) {
                  const std::uint32_t amount = amounts[i];
                  if ((count += amount) < amount) [[unlikely]]
                    carry(i);
                });
  return spills_;
}

InputRows SumRing::rows(std::uint32_t first_neuron, double limit) {
  InputRows rows{
      .stride = std::size_t{2} * sign_cells_, .rows = shape_.steps, .limit = limit, .unit = shape_.unit};
  if (holds_doubles()) {
    rows.excitatory = doubles_.data();
    rows.inhibitory = rows.excitatory + sign_cells_;
  } else {
    rows.excitatory_units = counts_.data();
    rows.inhibitory_units = rows.excitatory_units + sign_cells_;
  }
  return rows.from(first_neuron);
}

void SumRing::add_to(double* sums, Step step, bool inhibitory, std::uint32_t first_neuron,
                     std::uint32_t neurons) const {
  const std::size_t cell = cell_of(step, inhibitory, first_neuron);
  for (std::uint32_t i = 0; i < neurons; ++i)
    sums[i] += holds_doubles() ? doubles_[cell + i] : signed_unit(inhibitory) * counts_[cell + i];
}

void SumRing::move(Interval steps, std::uint32_t first_neuron, std::uint32_t neurons, const InputRows& into) {
  for (Step step = steps.first; step <= steps.last; ++step) {
    for (const bool inhibitory : {false, true}) {
      const std::size_t cell = cell_of(step, inhibitory, first_neuron);
      double* sums = (inhibitory ? into.inhibitory : into.excitatory) + step % into.rows * into.stride;
      add_to(sums, step, inhibitory, first_neuron, neurons);
      if (holds_doubles()) {
        std::fill_n(&doubles_[cell], neurons, 0);
      } else {
        std::fill_n(&counts_[cell], neurons, 0);
      }
    }
  }
}

}  // namespace spikemux::sim
#endif
