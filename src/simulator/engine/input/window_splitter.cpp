#include "simulator/engine/input/window_splitter.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/engine/input/window_splitter.cpp"
#include <hwy/foreach_target.h>

#include "simulator/dynamics/vectors/packing-inl.hpp"
#include "simulator/engine/input/item_packer-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {
namespace {

constexpr std::size_t lanes = hn::MaxLanes(ints);
constexpr std::size_t most_deliveries = 2560;
/// Beyond so many, the halvings take more instructions than single appends.
constexpr std::size_t most_windows = lanes < 8 ? lanes : 16;
/// Each window costs a few mispredicted branches.
constexpr std::size_t fewest_per_window = 48;

/// Cells count from the first window's.
struct Deliveries {
  const std::int32_t* cells;
  const std::int32_t* amounts;
  std::size_t size;
};

struct alignas(line_bytes) Columns {
  Deliveries part(std::size_t first, std::size_t end) const {
    return {&cells[first], &amounts[first], end - first};
  }

  std::array<std::int32_t, most_deliveries + 3 * most_lanes> cells;
  std::array<std::int32_t, most_deliveries + 3 * most_lanes> amounts;
};

class Splitter {
 public:
  Splitter(PendingInput& input, Worker worker, std::uint32_t tile, Step first_step)
      : input_(input), geometry_(input.geometry()), worker_(worker), tile_(tile), first_step_(first_step) {}

  /// For deliveries of the windows from `first` to `last`.
  // NOLINTNEXTLINE(misc-no-recursion): most_windows bounds the depth.
  HWY_NOINLINE void queue(const Deliveries all, std::uint32_t first, std::uint32_t last) const {
    if (all.size == 0) return;
    if (first == last) return append(all, first);
    const std::uint32_t middle = (first + last + 1) / 2;
    const auto bound = hn::Set(ints, middle * geometry_.block_cells());
    // The early ones grow from the front, and the late ones from the back.
    Columns halves;
    const std::size_t end = all.size + lanes;
    std::size_t front = 0, back = end;
    const auto split = [&](std::size_t at, std::size_t used) SPIKEMUX_INLINE_LAMBDA {
      const auto cell = hn::LoadU(ints, all.cells + at);
      const auto amount = hn::LoadU(ints, all.amounts + at);
      const auto is_early = hn::Lt(cell, bound);
      const ChosenInts early(ints, used == lanes ? is_early : hn::And(is_early, hn::FirstN(ints, used)));
      early.store(cell, &halves.cells[front]);
      early.store(amount, &halves.amounts[front]);
      early.store_others(cell, used, &halves.cells[back]);
      early.store_others(amount, used, &halves.amounts[back]);
      front += early.count();
      back -= used - early.count();
    };
    const std::size_t whole = all.size / lanes * lanes;
    if (whole < all.size) split(whole, all.size - whole);
#pragma GCC unroll 2
    for (std::size_t at = 0; at < whole; at += lanes) split(at, lanes);
    queue(halves.part(0, front), first, middle - 1);
    queue(halves.part(back, end), middle, last);
  }

 private:
  HWY_NOINLINE void append(const Deliveries all, std::uint32_t window) const {
    constexpr ItemPacker::Items items;
    const int amount_bits = QueuedDelivery::amount_bits(input_.grid().unit() > 0);
    const std::uint64_t earlier_cells = std::uint64_t{window} * geometry_.block_cells() << amount_bits;
    const auto write = [=](std::byte* out, std::size_t first, std::size_t end) HWY_ATTR {
      const ItemPacker pack{};
      const auto widened = [=](const std::int32_t* numbers) SPIKEMUX_INLINE_LAMBDA {
        return hn::PromoteTo(items, hn::LoadU(hn::Rebind<std::uint32_t, ItemPacker::Items>(),
                                              reinterpret_cast<const std::uint32_t*>(numbers)));
      };
      // Copies that the stores cannot alias.
      const Deliveries from = all;
      const int shift = amount_bits;
      const auto earlier = hn::Set(items, earlier_cells);
#pragma GCC unroll 2
      for (std::size_t i = first; i < end; i += hn::Lanes(items)) {
        const auto cell = hn::ShiftLeftSame(widened(from.cells + i), shift) - earlier;
        pack.store(hn::Or(cell, widened(from.amounts + i)), out);
        out += hn::Lanes(items) * QueuedDelivery::bytes;
      }
    };
    const Step step = first_step_ + window * geometry_.window_steps;
    input_.writer(worker_).append_all(geometry_.queue_of(step, tile_), all.size, write);
  }

  PendingInput& input_;
  const InputGeometry& geometry_;
  Worker worker_;
  std::uint32_t tile_;
  Step first_step_;  // of the first window
};

}  // namespace

bool split_batch(PendingInput& input, Worker worker, const DeliveryBatch& batch) {
  const InputGeometry& geometry = input.geometry();
  const std::size_t size = batch.size;
  const std::uint32_t* positions = batch.positions.data();
  const std::uint32_t tile = positions[0] >> geometry.tile_bits;
  if (size < fewest_per_window || size > most_deliveries || positions[size - 1] >> geometry.tile_bits != tile)
    return false;

  const Step first_step = input.now(worker) / geometry.window_steps * geometry.window_steps + 1;
  const TargetCells target_cells(geometry);
  const float per_unit = per_unit_of(input.grid());
  const WordVector row_cells = all(2 * geometry.sign_cells), first_position = all(positions[0]);
  WordVector differences = all(0), earliest = all(~0U), latest = all(0);
  Columns whole;
  const auto locate = [&, delays = batch.delays.data(), sent = batch.sent.data(),
                       weights = batch.weights.data()](std::size_t at) SPIKEMUX_INLINE_LAMBDA {
    const WordVector position = hn::LoadU(words, positions + at);
    const WordVector row = hn::LoadU(words, sent + at) + hn::LoadU(words, delays + at) - all(first_step);
    const auto weight = hn::LoadU(floats, weights + at);
    differences = hn::Or(differences, hn::Xor(position, first_position));
    earliest = hn::Min(earliest, row);
    latest = hn::Max(latest, row);
    hn::StoreU(hn::BitCast(ints, row * row_cells + target_cells(position, weight)), ints, &whole.cells[at]);
    hn::StoreU(hn::BitCast(ints, amounts_of(weight, per_unit)), ints, &whole.amounts[at]);
  };
  for (std::size_t at = 0; at + lanes < size; at += lanes) locate(at);
  locate(size - lanes);

  const std::uint32_t first = hn::GetLane(hn::MinOfLanes(words, earliest)) / geometry.window_steps;
  const std::uint32_t last = hn::GetLane(hn::MaxOfLanes(words, latest)) / geometry.window_steps;
  if (hn::GetLane(hn::MaxOfLanes(words, differences)) >= geometry.tile_size() ||
      last - first >= std::min(most_windows, size / fewest_per_window) ||
      last >= INT32_MAX / geometry.block_cells())
    return false;
  if (!are_coarse(input.grid(), whole.amounts.data(), size)) input.expect_fine_weights(worker);
  Splitter(input, worker, tile, first_step).queue(whole.part(0, size), first, last);
  input.bound_queues(worker);
  return true;
}

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {

HWY_EXPORT(split_batch);

bool queue_by_window(PendingInput& input, Worker worker, const DeliveryBatch& batch) {
  return HWY_DYNAMIC_DISPATCH(split_batch)(input, worker, batch);
}

}  // namespace spikemux::sim
#endif
