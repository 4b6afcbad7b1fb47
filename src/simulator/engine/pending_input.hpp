// A process's input that has been delivered but has not yet arrived.
//
// A delivery waits in its block's queue, and is added just before the tile's update, into sums that never
// leave that worker's cache. A block takes memory of its own only if it is needed earlier: to bound a
// burst, or to fill a wait. On the direct way there are no queues.
#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "simulator/engine/delivery_batch.hpp"
#include "simulator/engine/sum_block.hpp"
#include "spikemux/shared_queues.hpp"

namespace spikemux::sim {

/// Calls with a Worker may come from all workers at once, but not those that add beside those that take.
class PendingInput {
 public:
  /// The most memory that it takes while `queued` deliveries are pending.
  static double predict_bytes(const InputGeometry& geometry, const InputGrid& grid, Worker workers,
                              double synapses, double queued);

  /// `synapses` are the process's.
  PendingInput(const InputGeometry& geometry, const InputGrid& grid, Worker workers, double synapses);

  /// The last step whose input has been taken. All that is added arrives later.
  Step now() const { return now_; }
  void advance_to(Step step) { now_ = step; }
  /// Drops all input, and goes to `step`.
  void restart_at(Step step);

  /// The batch's weights are what the targets are to add.
  void add(Worker worker, DeliveryBatch& batch);
  /// Adds up some 50 microseconds' worth of what the worker's tiles need next. False if that would not pay.
  bool add_ahead(Worker worker);

  /// Once an interval, before the worker's first take().
  void begin_taking(Worker worker);
  /// The sums of a tile for `steps`, which lie in one window. The caller zeroes those rows ...
  InputRows take(Worker worker, std::uint32_t tile, Interval steps, std::span<const SourceId> neurons);
  /// ... and then calls this.
  void end_taking(Worker worker, std::uint32_t tile, Interval steps);

  /// Shows a tile's sums for the window of `step`, unless it has none, and changes nothing.
  void peek(Worker worker, std::uint32_t tile, Step step, const std::function<void(const SumBlock&)>& visit);
  /// Adds one of those sums again. Called by the tile's worker.
  void add_sum(Worker worker, std::uint32_t position, Step arrival, bool inhibitory, std::size_t plane,
               double sum);

  std::size_t bytes() const;

 private:
  using Queues = SharedQueues<QueuedDelivery::bytes>;

  struct alignas(64) Tile {
    std::mutex mutex;                               // for adding before the update
    std::vector<std::unique_ptr<SumBlock>> blocks;  // by window; most are null
  };
  struct alignas(64) PerWorker {
    std::unique_ptr<SumBlock> spare;  // zero, and in its cache
    std::uint32_t tile_ahead = 0;     // among its own, for add_ahead()
    bool is_adding_ahead = false;     // to that tile
  };

  std::unique_ptr<SumBlock>& slot_of(std::uint32_t queue) {
    return tiles_[queue % geometry_.tiles].blocks[queue / geometry_.tiles];
  }
  SumBlock& block_of(Worker worker, std::uint32_t queue);
  std::unique_ptr<SumBlock> zero_block(Worker worker);
  void keep_spare(Worker worker, std::unique_ptr<SumBlock> block);
  void add_directly(Worker worker, DeliveryBatch& batch);
  void enqueue(Worker worker, const DeliveryBatch& batch);
  void add_full_chunks(Worker worker, std::uint32_t queue, std::size_t most_bytes);

  const InputGeometry& geometry_;
  const InputGrid& grid_;
  Queues queues_;
  std::vector<Tile> tiles_;
  std::vector<PerWorker> workers_;
  alignas(64) Step now_ = 0;

  alignas(64) std::mutex spare_mutex_;
  std::vector<std::unique_ptr<SumBlock>> spare_blocks_;
  std::size_t block_bytes_ = 0;  // of all that were made
};

}  // namespace spikemux::sim
