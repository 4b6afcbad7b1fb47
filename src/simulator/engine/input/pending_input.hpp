// A process's input that has been delivered but has not yet arrived.
//
// A delivery waits in its block's queue, and is added just before the tile's update, into sums that never
// leave that worker's cache. A block takes memory of its own only if it is needed earlier: to bound a
// burst, or to fill a wait. On the direct way there are no queues.
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "simulator/engine/input/kept_sharing.hpp"
#include "simulator/engine/input/sum_block.hpp"
#include "spikemux/shared_queues.hpp"

namespace spikemux::sim {

/// The amount is in the low bits and the cell above them, in the six bytes that go into a queue.
struct QueuedDelivery {
  static constexpr std::size_t bytes = 6;
  /// Counts leave their top bit to the cell.
  static constexpr unsigned amount_bits(bool counts) { return counts ? 31 : 32; }

  std::uint64_t bits;
};

/// Calls with a Worker may come from all workers at once, but none may add to a window that another takes.
class PendingInput {
 public:
  using Queues = SharedQueues<QueuedDelivery::bytes>;

  /// The most memory that it takes while `queued` deliveries are pending.
  static double predict_bytes(const InputGeometry& geometry, const InputGrid& grid, Worker workers,
                              double synapses, double queued);

  /// What add_next_input() may take beyond that.
  static double predict_next_input_bytes(const InputGeometry& geometry, const InputGrid& grid);

  /// `synapses` are the process's.
  PendingInput(const InputGeometry& geometry, const InputGrid& grid, Workers& workers, double synapses);

  /// The last step whose input the worker has taken. All that it adds arrives later.
  Step now(Worker worker) const { return workers_[worker].now; }
  /// That of all, once all have updated. The reading of rows may begin earlier, and must not ask for it.
  Step now() const { return now(0); }
  void advance_to(Worker worker, Step step) { workers_[worker].now = step; }
  /// Drops all input, and goes to `step`.
  void restart_at(Step step);

  const InputGeometry& geometry() const { return geometry_; }
  const InputGrid& grid() const { return grid_; }
  /// Gives the tile a ring, to which this worker alone may add.
  void make_ring(Worker worker, std::uint32_t tile);
  /// Null unless the worker may add to it, up to step `last`.
  SumBlock* ring_for(Worker worker, std::uint32_t tile, std::uint64_t last);
  const InputGeometry& ring_geometry() const { return ring_geometry_; }
  /// Off the direct way. Call bound_queues() after every few hundred deliveries.
  Queues::Writer writer(Worker worker) { return {queues_, worker}; }
  /// Before a weight is queued that is not coarse: see SumBlock::add_all.
  void expect_fine_weights(Worker worker) {
    const Step until = now(worker) + geometry_.max_delay + geometry_.window_steps;
    Step known = fine_until_.load(std::memory_order_relaxed);
    while (known < until && !fine_until_.compare_exchange_weak(known, until)) continue;
  }
  void bound_queues(Worker worker) {
    for (const std::uint32_t queue : queues_.take_long_queues(worker)) add_if_long(worker, queue);
  }
  /// Off the direct way, for digits that are too small for a queue's float32.
  void add_unqueued(Worker worker, std::uint32_t position, Step arrival, double digits);
  /// In place of queueing them, for rows that are sorted by delay and lead to this tile alone. False if a
  /// burst has left no room.
  bool keep_rows(std::uint32_t tile, const SynapseStore& store, Interval delays,
                 std::span<const RowSpike> rows);
  /// Gives those up, since peek() shows only what is queued.
  std::vector<KeptRows> take_kept_rows(std::uint32_t tile) { return std::exchange(tiles_[tile].kept, {}); }
  /// If the worker has one tile, whose block stays in its cache: adds most of what is queued for the next
  /// update. With more tiles that costs more than it takes off the critical path.
  void add_ahead(Worker worker);
  /// The same for its tiles that have rings.
  void fill_rings(Worker worker);
  /// Once all workers have updated: adds what a tile without a ring has so far for the next update.
  void add_next_input(Worker worker, std::uint32_t tile);

  /// Once an interval, before the worker's first take().
  void begin_taking(Worker worker) {
    // Only a load leaves any. By the worker's next bound_queues(), another might be taking one of them.
    queues_.take_long_queues(worker);
    queues_.share_spare_chunks(worker);
  }
  /// The sums of a tile for `steps`, which lie in one window. The caller zeroes those rows ...
  InputRows take(Worker worker, std::uint32_t tile, Interval steps, std::span<const SourceId> neurons,
                 bool with_rests = false);
  /// ... and then calls this.
  void end_taking(Worker worker, std::uint32_t tile, Interval steps);
  /// For a worker that has no tile left: helps with those that others are taking.
  void help_taking(Worker worker);

  /// Calls visit(steps) with the steps of each window in which input may still arrive.
  template <class Visit>
  void for_pending_windows(Worker worker, const Visit& visit) const {
    const Step last = now(worker) + geometry_.max_delay;
    for (Interval steps{0, now(worker)}; steps.last < last;)
      visit(steps = geometry_.part_of_window(steps.last + 1, last));
  }
  /// Shows a tile's sums for the window of `step`, unless it has none, and changes nothing.
  void peek(Worker worker, std::uint32_t tile, Step step, const std::function<void(SumBlock&)>& visit);
  /// Adds one of those sums again. Called by the tile's worker.
  void add_sum(Worker worker, std::uint32_t position, Step arrival, bool inhibitory, std::size_t plane,
               double sum);

  std::size_t bytes() const;

 private:
  struct alignas(64) Tile {
    BriefMutex mutex;                               // for adding before the update
    std::vector<std::unique_ptr<SumBlock>> blocks;  // by window; most are null
    std::vector<KeptRows> kept;
    bool borrows_block = false;    // for one take() alone
    bool has_taken_input = false;  // in its present window's queue, after such a take()
  };
  struct Ring {
    std::unique_ptr<SumBlock> sums;
    Worker worker = 0;
  };
  struct alignas(64) PerWorker {
    std::unique_ptr<SumBlock> spare;  // zero, and in its cache
    Step now = 0;
  };

  std::unique_ptr<SumBlock>& slot_of(std::uint32_t queue) {
    return tiles_[queue >> geometry_.window_bits].blocks[queue % geometry_.windows()];
  }
  bool ends_window(Interval steps) const { return steps.last % geometry_.window_steps == 0; }
  SumBlock& block_of(Worker worker, std::uint32_t queue);
  std::unique_ptr<SumBlock> zero_block(Worker worker);
  void keep_spare(Worker worker, std::unique_ptr<SumBlock> block);
  /// From `step` to the end of its window.
  Interval rest_of_window(Step step) const {
    return geometry_.part_of_window(step, max_step + geometry_.max_delay);
  }
  Cell window_in_ring(Step step) const {
    return ring_geometry_.row_of(step, false) - geometry_.row_of(step, false);
  }
  /// Of a queue to which nobody is appending. Otherwise a fine weight may come after the answer.
  bool has_only_coarse(Worker worker) const {
    return now(worker) >= fine_until_.load(std::memory_order_relaxed);
  }
  /// `read(use)` is to give `use` to the reading of a queue, whose window begins at cell `first`.
  template <class Read>
  static void add_queued(bool are_coarse, SumBlock& block, Read read, Cell first = 0);
  void move_to_ring(Worker worker, std::uint32_t tile, Step step);
  void add_if_long(Worker worker, std::uint32_t queue);
  void add_full_chunks(Worker worker, std::uint32_t queue);

  const InputGeometry& geometry_;
  InputGeometry ring_geometry_;
  const InputGrid& grid_;
  Queues queues_;
  std::vector<Tile> tiles_;
  std::vector<Ring> rings_;  // by tile
  std::vector<PerWorker> workers_;
  std::deque<KeptSharing> sharings_;  // by worker
  alignas(64) std::atomic<Step> fine_until_ = 0;

  BriefMutex spare_mutex_;
  std::vector<std::unique_ptr<SumBlock>> spare_blocks_;
  BlockPool block_memory_;
  BlockPool ring_memory_;
};

}  // namespace spikemux::sim
