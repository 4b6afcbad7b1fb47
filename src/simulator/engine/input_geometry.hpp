// Where a process's pending input lives.
//
// Neurons are cut into tiles and time into windows. The sums of one tile and window are a block, which fits
// a core's second-level cache, and what is on its way to a block waits in that block's queue.
//
//   position = | worker | index among that worker's neurons |  =  | tile | neuron in tile |
//   block    = [step % window_steps][excitatory, inhibitory][neuron in tile]
//   queue    = window % windows * tiles + tile
//
// On the direct way a worker has one tile, and one window spans the longest delay. That block is a ring, to
// which the worker adds at once.
#pragma once

#include <algorithm>
#include <cstdint>

#include "simulator/dynamics/input_grid.hpp"
#include "simulator/engine/engine.hpp"

namespace spikemux::sim {

/// A sum's place in its block.
using Cell = std::uint32_t;

struct InputGeometry {
  /// What the geometry follows from.
  struct Process {
    std::uint32_t neurons_per_worker;  ///< The most that one has.
    Worker workers;
    Step interval_steps;
    Step longest_delay;

    bool ring_fits(const InputGrid& grid, const DeliveryLimits& limits) const;
    /// Whether a synapse's 32 address bits hold its delay and any target of the process.
    bool may_share_rows() const;
  };

  /// Throws InputError if an address would need more than 32 bits.
  InputGeometry(const Process& process, Sharing sharing, const InputGrid& grid, const DeliveryLimits& limits);

  /// Any worker reads any row and updates any tile. Otherwise each has rows and tiles of its own.
  bool shares_work;
  bool is_direct;
  Step min_delay;
  Step max_delay;
  Step window_steps;
  std::uint32_t windows;
  unsigned index_bits;
  unsigned target_bits;  ///< Of a synapse's address: a position if work is shared, else an index.
  unsigned tile_bits;
  std::uint32_t tiles;       ///< Some may be empty.
  std::uint32_t sign_cells;  ///< From a neuron's excitatory cell to its inhibitory one.

  std::uint32_t tile_size() const { return 1U << tile_bits; }
  std::uint32_t block_cells() const { return 2 * sign_cells * window_steps; }
  std::uint32_t queues() const { return windows * tiles; }
  std::uint32_t first_tile(Worker worker) const { return worker << (index_bits - tile_bits); }
  /// What a reader adds to the targets in its rows to get positions.
  std::uint32_t first_target(Worker reader) const { return shares_work ? 0 : reader << index_bits; }

  /// From `first` to the end of its window, or to `last` if that is earlier.
  Interval part_of_window(Step first, Step last) const {
    return {first, is_direct ? last : std::min(last, ((first - 1) / window_steps + 1) * window_steps)};
  }
  std::uint32_t queue_of(Step arrival, std::uint32_t tile) const {
    return (arrival - 1) / window_steps % windows * tiles + tile;
  }
  /// That of the tile's first neuron.
  Cell row_of(Step arrival, bool inhibitory) const {
    return (arrival % window_steps * 2 + (inhibitory ? 1 : 0)) * sign_cells;
  }
};

}  // namespace spikemux::sim
