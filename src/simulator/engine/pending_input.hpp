// One worker's input that has been delivered but has not yet arrived.
//
// A delivery is added to the ring of sums if that reaches its step. Any other is appended to its block's
// queue, and added just before the block's neurons are updated, in scratch space that stays in the cache.
// Queues that a burst leaves no room for are folded into blocks of sums, which until then take no memory.
#pragma once

#include <vector>

#include "simulator/dynamics/input_grid.hpp"
#include "simulator/dynamics/neuron_group.hpp"
#include "simulator/engine/block_queues.hpp"
#include "simulator/engine/sum_ring.hpp"

namespace spikemux::sim {

class PendingInput {
 public:
  /// The most memory that it takes while `queued` deliveries are pending beyond the ring.
  static double predict_bytes(const InputGeometry& geometry, const InputGrid& grid, RingShape ring,
                              double queued);

  PendingInput(const InputGeometry& geometry, const InputGrid& grid, RingShape ring);

  /// The last step whose input has been taken. All that is added arrives later.
  Step now() const { return now_; }
  void advance_to(Step step) { now_ = step; }

  /// None of the batch's input arrives after `last_arrival`.
  void add(DeliveryBatch& batch, Step last_arrival);
  void queue(Step arrival, std::uint32_t index, float weight);

  /// For a delivery that changes workers: the reader locates it, and its target's worker adds it. The ring
  /// must be of doubles and reach the longest delay, if there is one.
  void locate(DeliveryBatch& batch);
  void prefetch(Delivery delivery) const {
    if (ring_.steps() > 0) ring_.prefetch(delivery);
  }
  void add(std::span<const Delivery> deliveries);

  /// The sums of a tile for `steps`, which lie in one window. The caller zeroes those rows. `neurons` are
  /// all of the worker's.
  InputRows take(Interval steps, std::uint32_t tile, std::span<const SourceId> neurons);

  /// Replaces `neurons` by the input of each of a tile's.
  void save(std::uint32_t tile, std::vector<Bytes>& neurons);
  static void save_nothing(ByteWriter& out) { out.varint(0); }
  /// Adds what save() gave for one neuron.
  void load(std::uint32_t index, ByteReader& in);
  /// Drops all input, and goes to `step`.
  void restart_at(Step step);

  std::size_t bytes() const;

 private:
  /// A block's sums.
  struct Sums {
    double* cells;
    std::size_t plane_stride;

    double* plane(std::size_t number) const { return cells + number * plane_stride; }
  };
  enum class Folded : std::uint8_t { never, once, now };

  void add_floats(DeliveryBatch& batch, Step last_arrival);
  Sums folded_block(std::uint32_t block);
  Sums scratch();
  void add_queue(std::uint32_t block, Sums sums) const;
  void make_room(std::size_t deliveries) {
    if (!queues_.has_room(deliveries)) [[unlikely]]
      fold_queues();
  }
  void queue(Delivery delivery) {
    make_room(1);
    queues_.append(delivery.cell / geometry_.block_cells(), delivery);
  }
  void fold_queues();
  /// The queued and folded input, in scratch space or in the folded block.
  Sums sum_queued(Interval steps, std::uint32_t block);
  void put_back_other_rows(Interval steps, std::uint32_t block);
  void add_sum(Cell cell, std::size_t plane, double sum);

  const InputGeometry& geometry_;
  const InputGrid& grid_;
  Step now_ = 0;
  SumRing ring_;
  std::size_t planes_;
  unsigned ahead_shift_;        // in a stored key
  LargeArray<double> folded_;   // plane by plane
  LargeArray<double> scratch_;  // the same for one block; all zero between uses
  BlockQueues queues_;
  std::vector<Folded> folded_state_;  // by block
};

}  // namespace spikemux::sim
