#include "simulator/engine/layout/input_geometry.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <bit>
#include <cmath>

#include "spikemux/errors.hpp"
#include "spikemux/prefetch.hpp"

namespace spikemux::sim {
namespace {

unsigned bits_for(std::uint32_t values) { return std::bit_width(std::max(values, 1U) - 1); }

std::uint32_t divide_up(std::uint32_t a, std::uint32_t b) { return (a + b - 1) / b; }

unsigned delay_bits(const InputGeometry::Process& process) {
  return bits_for(std::max(process.longest_delay, process.interval_steps) - process.interval_steps + 1);
}

bool fits_address(unsigned target_bits, const InputGeometry::Process& process) {
  return target_bits < 32 && target_bits + delay_bits(process) <= 32;
}

bool fits_block(Step window_steps, std::uint32_t neurons, const InputGrid& grid,
                const DeliveryLimits& limits) {
  const std::size_t cells =
      std::min(limits.block_bytes, InputGeometry::largest_block_bytes) / InputGeometry::cell_bytes(grid);
  return std::size_t{2} * window_steps * padded_row(neurons) <= cells;
}

/// Short windows would make many short queues of long delays, and long ones many small tiles. A block whose
/// window spans several intervals must outlast them, and stays in the cache only if it is its worker's only
/// one.
Step window_for(const InputGeometry::Process& process, const InputGrid& grid, const DeliveryLimits& limits) {
  constexpr Step best = 15;
  const Step interval = process.interval_steps;
  if (interval > best) return divide_up(interval, divide_up(interval, 2 * best));
  Step window = best / interval * interval;
  while (window > interval && !fits_block(window, 1U << bits_for(process.neurons_per_worker), grid, limits))
    window -= interval;
  return window;
}

/// Only a block that is one tile can have a ring or keep rows, which is worth some sums beyond the cache.
DeliveryLimits limits_of_tiles(const InputGeometry::Process& process, DeliveryLimits limits) {
  if (process.block_neurons > 1) limits.block_bytes *= 2;
  return limits;
}

unsigned tile_bits_for(Step window_steps, const InputGrid& grid, const DeliveryLimits& limits) {
  unsigned bits = 3;
  while (fits_block(window_steps, 2U << bits, grid, limits)) ++bits;
  return bits;
}

}  // namespace

std::size_t half_of_second_level_cache() {
  static const long bytes = sysconf(_SC_LEVEL2_CACHE_SIZE);
  return bytes > 0 ? static_cast<std::size_t>(bytes) / 2 : InputGeometry::largest_block_bytes;
}

PortCounts::PortCounts(const Model& model) : most(ports_of(model)) {
  for (const Population& population : model.populations)
    mean += (population.ports - 1.0) * population.neurons.size / static_cast<double>(model.neurons());
}

bool InputGeometry::Process::ring_fits(const InputGrid& grid, const DeliveryLimits& limits) const {
  const std::size_t plane_bytes =
      2 * cell_bytes(grid) * padded_row(neurons_per_worker) * std::max(longest_delay, interval_steps);
  // Every port's ring takes memory, but only the cells of the neurons that have the port take cache.
  constexpr std::size_t allowance_in_memory = 20;
  const std::size_t planes = ports.most * (grid.has_doubles() ? grid.planes() : 1);
  if (planes * plane_bytes > allowance_in_memory * limits.ring_bytes) return false;
  // Through a queue a double travels as three parts, so a ring far beyond the caches still beats that.
  return grid.has_doubles() ||
         ports.mean * static_cast<double>(plane_bytes) <= static_cast<double>(limits.ring_bytes);
}

double InputGeometry::Process::open_queues(double delay_steps, const InputGrid& grid,
                                           const DeliveryLimits& limits) const {
  const Step window = window_for(*this, grid, limits);
  const double tiles = divide_up(neurons_per_worker, 1U << tile_bits_for(window, grid, limits));
  return ports.mean * tiles * workers * std::ceil(delay_steps / window);
}

bool InputGeometry::Process::may_share_rows() const {
  return fits_address(bits_for(workers) + bits_for(neurons_per_worker), *this);
}

InputGeometry::InputGeometry(const Process& process, Sharing sharing, const InputGrid& grid,
                             const DeliveryLimits& limits)
    : shares_work((sharing == Sharing::by_source || process.block_neurons > 1) && process.workers > 1),
      shares_rows(shares_work && process.block_neurons == 1),
      is_direct(!shares_work && process.block_neurons == 1 && process.ring_fits(grid, limits)),
      min_delay(process.interval_steps),
      max_delay(std::max(process.longest_delay, min_delay)),
      window_steps(is_direct ? max_delay : window_for(process, grid, limits)),
      // The present step may lie anywhere in its window.
      window_bits(is_direct ? 0 : bits_for(divide_up(max_delay + window_steps - 1, window_steps))),
      index_bits(bits_for(process.neurons_per_worker)),
      target_bits(process.block_neurons > 1 ? std::min(index_bits, bits_for(process.block_neurons))
                                            : index_bits + (shares_rows ? bits_for(process.workers) : 0)),
      tile_bits(is_direct ? index_bits
                          : std::min({index_bits, target_bits,
                                      tile_bits_for(window_steps, grid, limits_of_tiles(process, limits))})),
      tiles(first_tile(process.workers)),
      used_tiles(process.workers * std::max(1U, divide_up(process.neurons_per_worker, tile_size()))),
      sign_cells(padded_row(std::min(
          process.block_neurons > 1 ? process.block_neurons : process.neurons_per_worker, tile_size()))) {
  if (!fits_address(target_bits, process)) {
    throw InputError(
        fmt::format("{} neurons for each worker with delays of up to {} steps are too many: "
                    "use more processes",
                    process.neurons_per_worker, max_delay));
  }
  if (process.block_neurons == 1 || tile_bits < target_bits) return;
  const Step steps =
      divide_up(std::clamp(process.near_delay, min_delay, max_delay), window_steps) * window_steps;
  const double bytes = process.ports.most * 2.0 * steps * sign_cells *
                       divide_up(process.neurons_per_worker, tile_size()) *
                       static_cast<double>(cell_bytes(grid) * grid.usual_planes());
  if (bytes <= std::max(static_cast<double>(limits.block_ring_bytes()),
                        process.ring_allowance * process.neurons_per_worker))
    ring_steps = steps;
}

InputGeometry InputGeometry::of_ring() const {
  InputGeometry ring = *this;
  if (ring_steps > 0) ring.window_steps = ring_steps;
  return ring;
}

}  // namespace spikemux::sim
