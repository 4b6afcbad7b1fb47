// The benchmark application's static synapses, and the input that they add to.
#pragma once

#include "spikemux/large_array.hpp"
#include "spikemux/row_prefetch.hpp"

namespace spikemux::bench {

struct Synapse {
  std::int32_t weight;
  std::uint16_t target;  ///< Among its worker's.
  std::uint8_t delay;
  std::uint8_t owner;
};

struct Input {
  std::uint32_t cell;
  std::int32_t weight;
};

inline constexpr Step ring_steps = 64;

/// One worker's pending input: a 64-bit sum for each step and target. All workers' rings have one width.
struct Ring {
  std::int64_t* cells;
  std::size_t width;

  Input input_of(Synapse synapse, Step step) const {
    return {static_cast<std::uint32_t>((step + synapse.delay) % ring_steps * width + synapse.target),
            synapse.weight};
  }
  void add(Input input) const { cells[input.cell] += input.weight; }
};

/// Calls `use(row, its synapses)` for each row.
template <class Use>
void stream_rows(const Synapse* synapses, std::span<const RowSpike> rows, Use&& use) {
  for_each_prefetched(rows, SlotArray(synapses),
                      [&](const RowSpike& row) { use(row, std::span(synapses + row.first, row.count)); });
}

}  // namespace spikemux::bench
