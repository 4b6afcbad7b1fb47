#include "simulator/engine/drawn/drawn_input.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/engine/drawn/drawn_input.cpp"
#include <hwy/foreach_target.h>

#include "simulator/dynamics/input/weight_rounding-inl.hpp"
#include "simulator/engine/input/cells-inl.hpp"
#include "simulator/wiring/by_source/words-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {
namespace {

using namespace by_source;  // NOLINT(google-build-using-namespace)

struct Staged {
  Column<Cell> cells;
  Column<Amount> amounts;
};

/// `amount_of(weight, cell)` returns the Amount, and moves the excitatory cell to that of the weight's sign.
template <class AmountOf>
HWY_NOINLINE void stage(const PendingInput& input, const Candidates& drawn, std::uint32_t first_position,
                        Step shortest_delay, ByteView ahead, Staged& out, AmountOf amount_of) {
  const InputGeometry& geometry = input.ring_geometry();
  const Lanes rows = each(geometry.window_steps), row_cells = each(2 * geometry.sign_cells);
  const Lanes first_row = each(input.now() % geometry.window_steps + shortest_delay - 1);
  const Lanes age_mask = each(drawn.coding.age_mask()), in_tile = each(geometry.tile_size() - 1);
  const std::uint32_t* const codes = drawn.codes;
  const std::size_t bytes_per_vector = ahead.size() / ((drawn.size + lanes - 1) / lanes);
  for (std::size_t i = 0, asked = 0, due = 0, size = drawn.size; i < size; i += lanes) {
    for (due += bytes_per_vector; asked < due; asked += 64) __builtin_prefetch(ahead.data() + asked, 0, 2);
    const Lanes target = hn::Load(du, &drawn.targets[i]);
    const Lanes unwrapped =
        first_row + whole_parts(hn::Load(df, &drawn.delays[i])) - (hn::LoadU(du, codes + i) & age_mask);
    const Lanes row = hn::Min(unwrapped, unwrapped - rows);  // the smaller has not wrapped around 0
    Lanes cell = row * row_cells + ((target + each(first_position)) & in_tile);
    const Lanes amount = amount_of(hn::Load(df, &drawn.weights[i]), cell);
    // The others add nothing, each lane to a cell of its own. That is faster than leaving them out.
    const auto is_void = hn::Eq(target, each(Candidates::no_target));
    hn::Store(hn::IfThenElse(is_void, places_from(0), cell), du, &out.cells[i]);
    hn::Store(hn::IfThenZeroElse(is_void, amount), du, &out.amounts[i]);
  }
}

void add_to_ring(const PendingInput& input, SumBlock& ring, const Candidates& drawn,
                 std::uint32_t first_position, Step shortest_delay, ByteView ahead) {
  const InputGrid& grid = input.grid();
  const float per_unit = per_unit_of(grid), quantum = static_cast<float>(grid.quantum());
  const std::uint32_t sign_cells = input.ring_geometry().sign_cells;
  const double smallest = std::max(drawn.weight_range.low, -drawn.weight_range.high);
  Staged staged;
  if (per_unit > 0 && smallest >= quantum) {
    // All have one sign, and to_grid() would only round them to whole units.
    const bool inhibits = drawn.weight_range.high < 0;
    stage(input, drawn, first_position, shortest_delay, ahead, staged,
          [offset = inhibits ? sign_cells : 0, factor = inhibits ? -per_unit : per_unit](
              Reals weight, Lanes& cell) SPIKEMUX_INLINE_LAMBDA {
            cell = cell + each(offset);
            return whole_parts(hn::Round(weight * hn::Set(df, factor)));
          });
  } else {
    stage(input, drawn, first_position, shortest_delay, ahead, staged,
          [=](Reals weight, Lanes& cell) SPIKEMUX_INLINE_LAMBDA {
            weight = to_grid(df, weight, quantum);
            cell = cell + (hn::BitCast(du, hn::BroadcastSignBit(hn::BitCast(di, weight))) & each(sign_cells));
            return amounts_of(weight, per_unit);
          });
  }
  const std::size_t size = drawn.size;
  ring.add_all(are_coarse(grid, staged.amounts.data(), size), size,
               [&](const auto* /*sums*/, auto add) HWY_ATTR {
                 for_each_place(staged.cells.data(), size,
                                [add, amounts = staged.amounts.data()](std::size_t cell, std::size_t i) {
                                  add(cell, amounts[i]);
                                });
               });
}

void list_deliveries(const PendingInput& input, const Candidates& drawn, std::uint32_t first_position,
                     Step shortest_delay, DeliveryBatch& batch) {
  batch.resize(drawn.synapses);
  const auto quantum = static_cast<float>(input.grid().quantum());
  const Lanes now = each(input.now()), age_mask = each(drawn.coding.age_mask());
  for (std::size_t i = 0, at = 0, size = batch.size; at < size; i += lanes) {
    const Lanes target = hn::Load(du, &drawn.targets[i]);
    const Selection synapses(hn::Ne(target, each(Candidates::no_target)));
    synapses.store(target + each(first_position), &batch.positions[at]);
    synapses.store(whole_parts(hn::Load(df, &drawn.delays[i])) + each(shortest_delay), &batch.delays[at]);
    synapses.store(now - (hn::LoadU(du, drawn.codes + i) & age_mask), &batch.sent[at]);
    const Lanes weight = hn::BitCast(du, to_grid(df, hn::Load(df, &drawn.weights[i]), quantum));
    hn::StoreU(hn::BitCast(df, synapses.pack(weight)), df, &batch.weights[at]);
    at += synapses.size();
  }
}

}  // namespace
}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {

HWY_EXPORT(add_to_ring);
HWY_EXPORT(list_deliveries);

void add_to_ring(const PendingInput& input, SumBlock& ring, const Candidates& drawn,
                 std::uint32_t first_position, Step shortest_delay, ByteView ahead) {
  HWY_DYNAMIC_DISPATCH(add_to_ring)(input, ring, drawn, first_position, shortest_delay, ahead);
}

void list_deliveries(const PendingInput& input, const Candidates& drawn, std::uint32_t first_position,
                     Step shortest_delay, DeliveryBatch& batch) {
  HWY_DYNAMIC_DISPATCH(list_deliveries)(input, drawn, first_position, shortest_delay, batch);
}

}  // namespace spikemux::sim
#endif
