// One worker's input that has been delivered but has not yet arrived.
#pragma once

#include <vector>

#include "simulator/dynamics/input_grid.hpp"
#include "simulator/dynamics/neuron_group.hpp"
#include "simulator/engine/delivery_batch.hpp"
#include "spikemux/large_array.hpp"
#include "spikemux/prefetch.hpp"

namespace spikemux::sim {

struct Delivery {
  Cell cell;
  float weight;
};

class PendingInput {
 public:
  enum class Form {
    /// A delivery is added to its cell at once. Best while the ring stays in the cache.
    summed,
    /// It is appended to its block's queue, and added just before the block's neurons are updated, in
    /// scratch space that stays in the cache. The ring only takes what a burst leaves no room for.
    queued,
    /// As summed, with a coarse and a fine sum for each cell.
    wide
  };

  static Form form_for(const InputGeometry& geometry, const InputGrid& grid);
  /// The most memory that it takes while `deliveries` are pending.
  static double predict_bytes(const InputGeometry& geometry, Form form, double deliveries);

  PendingInput(const InputGeometry& geometry, const InputGrid& grid, Form form);

  void add(const DeliveryBatch& batch);
  void add(Delivery delivery) {
    if (form_ == Form::summed) {
      ring_[delivery.cell] += delivery.weight;
    } else if (form_ == Form::queued) {
      append(tails_.data(), delivery.cell / geometry_.block_cells(), delivery);
    } else {
      const double coarse = grid_.coarse_part(delivery.weight);
      ring_[delivery.cell] += coarse;
      fine_[delivery.cell] += delivery.weight - coarse;
    }
  }

  /// The sums of a tile for `steps`, which lie in one window. The caller zeroes those rows.
  InputRows take(Interval steps, std::uint32_t tile);

  /// Moves all queues into the ring, as save() needs.
  void settle();
  /// One neuron's input after `step`.
  void save(Step step, std::uint32_t index, ByteWriter& out) const;
  /// Onto cleared input.
  void load(Step step, std::uint32_t index, ByteReader& in);
  void clear();

  std::size_t bytes() const;

 private:
  static constexpr std::size_t chunk_bytes = 4096;
  static constexpr std::size_t chunk_size = chunk_bytes / sizeof(Delivery);
  static constexpr std::uint32_t no_chunk = ~0U;

  static std::size_t chunk_limit(const InputGeometry& geometry);
  void append(Delivery** tails, std::uint32_t block, Delivery delivery) {
    Delivery* tail = tails[block];
    if (reinterpret_cast<std::uintptr_t>(tail) % chunk_bytes == 0) [[unlikely]] {
      tail = extend(block);
    }
    *tail = delivery;
    tails[block] = tail + 1;
    prefetch_to_write(tail + 32);
  }
  Delivery* extend(std::uint32_t block);
  void drain(std::uint32_t block, double* sums);
  void drain_into_ring(std::uint32_t block);
  double* ring_block(std::uint32_t block) { return &ring_[std::size_t{block} * geometry_.block_cells()]; }

  const InputGeometry& geometry_;
  const InputGrid& grid_;
  Form form_;
  LargeArray<double> ring_;
  LargeArray<double> fine_;

  // A queue is a list of aligned chunks, newest first, so a full one shows in the bits of its tail.
  LargeArray<Delivery> chunks_;
  std::vector<Delivery*> tails_;       // by block; null if its queue is empty
  std::vector<std::uint32_t> next_;    // by chunk: the older one in its queue, or the next free one
  std::uint32_t free_ = no_chunk;      // most recently used first, since that one is still in the cache
  std::vector<std::uint8_t> in_ring_;  // by block: whether the ring holds some of its input
  LargeArray<double> scratch_;
};

}  // namespace spikemux::sim
