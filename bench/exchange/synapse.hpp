// The benchmark host's static synapses, and the input that they add to.
#pragma once

#include <algorithm>

#include "spikemux/large_array.hpp"
#include "spikemux/prefetch.hpp"
#include "spikemux/row.hpp"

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

/// Calls `use(row, its synapses)` for each row, and fetches some lines ahead.
template <class Use>
void stream_rows(const Synapse* synapses, std::span<const RowSpike> rows, Use&& use) {
  constexpr std::size_t lines_ahead = 64;
  constexpr std::size_t per_line = 64 / sizeof(Synapse);
  const auto lines_of = [&](const Row& row) {
    return std::min((row.first % per_line + row.count + per_line - 1) / per_line, lines_ahead);
  };
  std::size_t fetched_rows = 0;
  std::size_t lines_in_flight = 0;
  for (const RowSpike& row : rows) {
    for (; fetched_rows < rows.size() && lines_in_flight < lines_ahead + lines_of(row); ++fetched_rows) {
      const Row& ahead = rows[fetched_rows];
      for (std::size_t line = 0; line < lines_of(ahead); ++line)
        prefetch(synapses + ahead.first + line * per_line);
      lines_in_flight += lines_of(ahead);
    }
    lines_in_flight -= lines_of(row);
    use(row, std::span(synapses + row.first, row.count));
  }
}

}  // namespace spikemux::bench
