// Where pending input lives, and how a synapse's few address bytes lead there.
//
// A worker's neurons are cut into tiles and time into windows. The sums of one tile and window are a block,
// which fits the processor's second-level cache:
//
//   block   = [step in window][excitatory, inhibitory][neuron in tile]
//   ring    = [window][tile] blocks, for as many windows as the longest delay spans
//   address = | owning worker | delay - shortest delay | neuron's index: tile, neuron in tile |
#pragma once

#include <algorithm>
#include <cstdint>

#include "spikemux/types.hpp"

namespace spikemux::sim {

/// A position in a worker's ring of sums.
using Cell = std::uint32_t;

struct InputGeometry {
  /// `owners` is 1 where synapses are read only by their target's worker. Throws InputError if an address
  /// or a cell would need more than 32 bits.
  InputGeometry(std::uint32_t neurons_per_worker, Worker owners, Step interval_steps, Step longest_delay);

  std::uint32_t neurons;  ///< The most that a worker has.
  Step min_delay;
  Step max_delay;
  Step window_steps;  ///< Divides the interval.
  std::uint32_t windows;
  unsigned tile_bits;
  std::uint32_t tiles;
  std::uint32_t sign_cells;  ///< From a neuron's excitatory cell to its inhibitory one.
  unsigned index_bits;
  unsigned owner_shift;
  unsigned owner_bits;

  std::uint32_t tile_size() const { return 1U << tile_bits; }
  std::uint32_t block_cells() const { return 2 * sign_cells * window_steps; }
  std::uint32_t blocks() const { return windows * tiles; }
  std::uint64_t ring_cells() const { return std::uint64_t{block_cells()} * windows * tiles; }
  Step ring_steps() const { return windows * window_steps; }

  /// From `first` to the end of its window, or to `last` if that is earlier.
  Interval part_of_window(Step first, Step last) const {
    return {first, std::min(last, ((first - 1) / window_steps + 1) * window_steps)};
  }
  std::uint32_t block_of(Step arrival, std::uint32_t tile) const {
    return (arrival - 1) / window_steps % windows * tiles + tile;
  }
  /// The excitatory cell.
  Cell cell_of(Step arrival, std::uint32_t index) const {
    return block_of(arrival, index >> tile_bits) * block_cells() + arrival % window_steps * 2 * sign_cells +
           index % tile_size();
  }

  std::uint32_t address(Worker owner, Step delay, std::uint32_t index) const {
    return owner << owner_shift | (delay - min_delay) << index_bits | index;
  }
  Worker owner(std::uint32_t address) const { return address >> owner_shift; }
  std::uint32_t index(std::uint32_t address) const { return address & ((1U << index_bits) - 1); }
  Step delay(std::uint32_t address) const {
    return min_delay + ((address & ((1U << owner_shift) - 1)) >> index_bits);
  }
};

}  // namespace spikemux::sim
