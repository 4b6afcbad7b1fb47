#include "simulator/engine/input_geometry.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <limits>

#include "spikemux/errors.hpp"

namespace spikemux::sim {
namespace {

constexpr Step longest_window = 64;
constexpr std::uint32_t cells_per_block = 32768;  // 256 KiB; with padding, still fewer than the queues' 2^16
constexpr std::uint32_t cells_per_line = 8;

unsigned bits_for(std::uint32_t values) { return std::bit_width(std::max(values, 1U) - 1); }

std::uint32_t divide_up(std::uint32_t a, std::uint32_t b) { return (a + b - 1) / b; }

Step window_for(Step interval_steps) {
  Step window = std::min(interval_steps, longest_window);
  while (interval_steps % window != 0) --window;
  return window;
}

}  // namespace

InputGeometry::InputGeometry(std::uint32_t neurons_per_worker, Worker owners, Step interval_steps,
                             Step longest_delay)
    : neurons(neurons_per_worker),
      min_delay(interval_steps),
      max_delay(std::max(longest_delay, interval_steps)),
      window_steps(window_for(interval_steps)),
      windows(divide_up(max_delay, window_steps)),
      tile_bits(std::min(bits_for(neurons_per_worker), bits_for(cells_per_block / 2 / window_steps + 1) - 1)),
      tiles(divide_up(neurons_per_worker, tile_size())),
      // The extra line may be read past the end, and keeps the rows of a block out of each other's cache
      // sets.
      sign_cells((divide_up(std::min(neurons_per_worker, tile_size()), cells_per_line) + 1) * cells_per_line),
      index_bits(bits_for(neurons_per_worker)),
      owner_shift(index_bits + bits_for(max_delay - min_delay + 1)),
      owner_bits(bits_for(owners)) {
  if (owner_shift >= 32 || owner_shift + owner_bits > 32 || ring_cells() > std::numeric_limits<Cell>::max()) {
    throw InputError(
        fmt::format("{} neurons for each worker with delays of up to {} steps are too many: "
                    "use more processes",
                    neurons_per_worker, max_delay));
  }
}

}  // namespace spikemux::sim
