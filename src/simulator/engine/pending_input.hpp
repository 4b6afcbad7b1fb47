// One worker's input that has been delivered but has not yet arrived.
#pragma once

#include <vector>

#include "simulator/dynamics/input_grid.hpp"
#include "simulator/dynamics/neuron_group.hpp"
#include "simulator/engine/block_queues.hpp"
#include "simulator/engine/delivery_batch.hpp"

namespace spikemux::sim {

class PendingInput {
 public:
  enum class Form {
    /// A delivery is added to its cell in the ring at once. Best while the ring stays in the cache.
    summed,
    /// It is appended to its block's queue, and added just before the block's neurons are updated, in
    /// scratch space that stays in the cache. The ring takes only what a burst leaves no room for, and
    /// until then no memory. A grid of several planes needs this form.
    queued
  };

  static Form form_for(const InputGeometry& geometry, const InputGrid& grid);
  /// The most memory that it takes while `deliveries` are pending.
  static double predict_bytes(const InputGeometry& geometry, const InputGrid& grid, double deliveries);

  PendingInput(const InputGeometry& geometry, const InputGrid& grid, Form form);

  void add(const DeliveryBatch& batch);
  void add(std::span<const Delivery> deliveries);
  void prefetch(Delivery delivery) const {
    if (form_ == Form::summed) prefetch_to_write(ring_.data() + delivery.cell);
  }
  void add(Delivery delivery) {
    if (form_ == Form::summed) {
      ring_[delivery.cell] += delivery.weight;
    } else {
      make_room(1);
      queues_.append(delivery.cell / geometry_.block_cells(), delivery);
    }
  }

  /// The sums of a tile for `steps`, which lie in one window. The caller zeroes those rows. `neurons` are
  /// all of the worker's.
  InputRows take(Interval steps, std::uint32_t tile, std::span<const SourceId> neurons);

  /// Replaces `neurons` by the input after `step` of each of a tile's.
  void save(Step step, std::uint32_t tile, std::vector<Bytes>& neurons);
  /// Adds what save() gave for one neuron.
  void load(Step step, std::uint32_t index, ByteReader& in);
  void clear();

  std::size_t bytes() const;

 private:
  /// A block's sums.
  struct Sums {
    double* cells;
    std::size_t plane_stride;

    double* plane(std::size_t number) const { return cells + number * plane_stride; }
  };
  enum class InRing : std::uint8_t { never, once, now };

  Sums ring_block(std::uint32_t block);
  Sums scratch();
  void add_queue(std::uint32_t block, Sums sums) const;
  void make_room(std::size_t deliveries) {
    if (!queues_.has_room(deliveries)) [[unlikely]]
      fold_queues();
  }
  void fold_queues();
  void put_back_other_rows(Interval steps, std::uint32_t block);
  void add_sum(Cell cell, std::size_t plane, double sum);

  const InputGeometry& geometry_;
  const InputGrid& grid_;
  Form form_;
  std::size_t planes_;
  unsigned ahead_shift_;        // in a stored key
  LargeArray<double> ring_;     // plane by plane
  LargeArray<double> scratch_;  // the same for one block; all zero between uses
  BlockQueues queues_;
  std::vector<InRing> in_ring_;  // by block
};

}  // namespace spikemux::sim
