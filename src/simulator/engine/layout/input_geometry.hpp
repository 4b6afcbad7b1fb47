// Where a process's pending input lives.
//
// Neurons are cut into tiles and time into windows. The sums of one tile and window are a block, which fits
// a core's second-level cache, and what is on its way to a block waits in that block's queue.
//
//   position = | worker | index among that worker's neurons |  =  | tile | neuron in tile |
//   block    = [step in window][excitatory, inhibitory][neuron in tile]
//   queue    = | tile | window % windows |
//
// Each port of the neurons has such blocks and queues of its own: see PortInputs.
//
// On the direct way a worker has one tile, and one window spans the longest delay. That block is a ring, to
// which the worker adds at once.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

#include "simulator/dynamics/input/input_grid.hpp"
#include "simulator/engine/engine.hpp"

namespace spikemux::sim {

/// The share of all synapses that pass a spike in a step: 6 Hz at 0.1 ms. Only speed depends on it.
inline constexpr double usual_activity = 6e-4;

/// A sum's place in its block.
using Cell = std::uint32_t;

/// Of a model's neurons.
struct PortCounts {
  PortCounts() = default;
  explicit PortCounts(const Model& model);

  Port most = 1;
  double mean = 1;
};

struct InputGeometry {
  /// A queued delivery names a cell of eight bytes in 16 bits, and one of four in 17.
  static constexpr std::size_t largest_block_bytes = 512 << 10;
  static std::size_t cell_bytes(const InputGrid& grid) {
    return grid.unit() > 0 ? sizeof(std::uint32_t) : sizeof(double);
  }

  /// What the geometry follows from.
  struct Process {
    std::uint32_t neurons_per_worker;  ///< The most that one has.
    Worker workers;
    Step interval_steps;
    Step longest_delay;
    PortCounts ports = {};
    std::uint32_t block_neurons = 1;  ///< See Placement::block_size().
    Step near_delay = 0;              ///< Most synapses have no longer one.
    double ring_allowance = 0;  ///< The bytes for each neuron that blocks' rings may take beyond the caches.

    bool ring_fits(const InputGrid& grid, const DeliveryLimits& limits) const;
    /// How many of the process's queues hold deliveries, if delays reach so far.
    double open_queues(double delay_steps, const InputGrid& grid, const DeliveryLimits& limits) const;
    /// Whether a synapse's 32 address bits hold its delay and any target of the process.
    bool may_share_rows() const;
  };

  /// Throws InputError if an address would need more than 32 bits.
  InputGeometry(const Process& process, Sharing sharing, const InputGrid& grid, const DeliveryLimits& limits);

  /// Any worker reads any row and updates any tile. Otherwise each has rows and tiles of its own.
  bool shares_work;
  /// A row holds all of the process's targets. Otherwise it holds a worker's or a block's.
  bool shares_rows;
  bool is_direct;
  Step min_delay;
  Step max_delay;
  Step window_steps;
  unsigned window_bits;
  unsigned index_bits;
  unsigned target_bits;  ///< Of a synapse's address: a position, or an index among a worker's or a block's.
  unsigned tile_bits;
  std::uint32_t tiles;       ///< Some may be empty.
  std::uint32_t used_tiles;  ///< At most.
  std::uint32_t sign_cells;  ///< From a neuron's excitatory cell to its inhibitory one.

  /// If not 0, each tile has a ring of sums for so many steps beside its queues. They are whole windows.
  Step ring_steps = 0;
  /// Whether some of its blocks' feeds are pooled. Set once they are known.
  bool has_pool = false;

  /// The layout of such a ring, or of that of the direct way.
  InputGeometry of_ring() const;
  bool fits_ring(Step longest_delay) const { return std::min(longest_delay, max_delay) <= ring_steps; }
  /// For a placement with blocks: see KeptRows.
  bool may_keep_rows() const { return ring_steps == 0 && tile_bits == target_bits; }
  /// The same, for a process with so many synapses: see PendingInput::add_next_input().
  bool adds_ahead(double synapses, const DeliveryLimits& limits) const {
    return ring_steps == 0 && usual_activity * synapses * window_steps >=
                                  limits.deliveries_to_add_ahead * used_tiles * block_cells();
  }
  std::uint32_t tile_size() const { return 1U << tile_bits; }
  unsigned position_bits() const { return tile_bits + std::bit_width(tiles - 1); }
  std::uint32_t block_cells() const { return 2 * sign_cells * window_steps; }
  /// Whether whole intervals end inside windows.
  bool cuts_windows() const { return min_delay % window_steps != 0; }
  std::uint32_t windows() const { return 1U << window_bits; }
  std::uint32_t queues() const { return tiles << window_bits; }
  std::uint32_t first_tile(Worker worker) const { return worker << (index_bits - tile_bits); }
  /// What a reader adds to the targets in its rows to get positions, unless those are a block's.
  std::uint32_t first_target(Worker reader) const { return shares_rows ? 0 : reader << index_bits; }

  /// From `first` to the end of its window, or to `last` if that is earlier.
  Interval part_of_window(Step first, Step last) const {
    return {first, is_direct ? last : std::min(last, ((first - 1) / window_steps + 1) * window_steps)};
  }
  std::uint32_t queue_of(Step arrival, std::uint32_t tile) const {
    return tile << window_bits | (arrival - 1) / window_steps % windows();
  }
  /// That of the tile's first neuron.
  Cell row_of(Step arrival, bool inhibitory) const {
    return ((arrival - 1) % window_steps * 2 + (inhibitory ? 1 : 0)) * sign_cells;
  }
};

}  // namespace spikemux::sim
