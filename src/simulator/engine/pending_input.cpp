#include "simulator/engine/pending_input.hpp"

#include <algorithm>
#include <utility>

#include "simulator/engine/double_weights.hpp"

namespace spikemux::sim {
namespace {

/// A queue may take this many times the memory of its block. Beyond that, its writers add it up.
constexpr std::size_t queue_allowance = 6;
/// The share of all synapses that pass a spike in a step: 6 Hz at 0.1 ms. It only sizes the chunks.
constexpr double usual_activity = 6e-4;
constexpr std::size_t bytes_ahead_at_once = 128 << 10;

std::size_t plane_bytes(const InputGeometry& geometry) { return geometry.block_cells() * sizeof(double); }

QueueShape shape_for(const InputGeometry& geometry, Worker workers, double synapses) {
  const Worker writers = geometry.shares_work ? workers : 1;
  const double per_step = usual_activity * synapses;
  return {.workers = workers,
          .queues = geometry.is_direct ? 0 : geometry.queues(),
          .items_per_lane = per_step * geometry.window_steps / geometry.tiles / writers,
          .items_per_worker = per_step * geometry.min_delay / workers,
          .long_lane_bytes = queue_allowance * plane_bytes(geometry) / writers};
}

/// `read(use)` is to call use(item) for queued deliveries.
template <class Read>
void add_queued(SumBlock& block, Read read) {
  block.add_all([&](auto add) {
    read([add](const std::byte* item) { add(QueuedDelivery::cell(item), QueuedDelivery::weight(item)); });
  });
}

}  // namespace

double PendingInput::predict_bytes(const InputGeometry& geometry, const InputGrid& grid, Worker workers,
                                   double synapses, double queued) {
  const auto block = static_cast<double>(SumBlock::used_planes(grid) * plane_bytes(geometry));
  if (geometry.is_direct) return workers * static_cast<double>(large_array_footprint(block));
  const QueueShape shape = shape_for(geometry, workers, synapses);
  const double lanes = static_cast<double>(geometry.queues()) * (geometry.shares_work ? workers : 1);
  const double wanted = queued * QueuedDelivery::bytes / lanes;
  const auto allowed = static_cast<double>(shape.long_lane_bytes);
  const double blocks = wanted > allowed                                  ? geometry.queues()
                        : geometry.min_delay % geometry.window_steps != 0 ? geometry.tiles
                                                                          : workers;
  return blocks * block +
         lanes * Queues::predict_lane_bytes(shape, QueuedDelivery::bytes, std::min(wanted, allowed));
}

PendingInput::PendingInput(const InputGeometry& geometry, const InputGrid& grid, Worker workers,
                           double synapses)
    : geometry_(geometry),
      grid_(grid),
      queues_(shape_for(geometry, workers, synapses)),
      tiles_(geometry.tiles),
      workers_(workers) {
  for (Tile& tile : tiles_) tile.blocks.resize(geometry.windows);
}

void PendingInput::restart_at(Step step) {
  now_ = step;
  queues_.clear();
  for (Tile& tile : tiles_) {
    for (std::unique_ptr<SumBlock>& block : tile.blocks) {
      if (block) block_bytes_ -= std::exchange(block, nullptr)->bytes();
    }
  }
}

std::unique_ptr<SumBlock> PendingInput::zero_block(Worker worker) {
  if (workers_[worker].spare) return std::move(workers_[worker].spare);
  std::unique_lock lock(spare_mutex_);
  if (spare_blocks_.empty()) {
    block_bytes_ += SumBlock::used_planes(grid_) * plane_bytes(geometry_);
    lock.unlock();
    return std::make_unique<SumBlock>(geometry_, grid_);
  }
  std::unique_ptr<SumBlock> block = std::move(spare_blocks_.back());
  spare_blocks_.pop_back();
  return block;
}

void PendingInput::keep_spare(Worker worker, std::unique_ptr<SumBlock> block) {
  std::swap(block, workers_[worker].spare);
  if (!block) return;
  const std::lock_guard lock(spare_mutex_);
  spare_blocks_.push_back(std::move(block));
}

SumBlock& PendingInput::block_of(Worker worker, std::uint32_t queue) {
  std::unique_ptr<SumBlock>& block = slot_of(queue);
  if (!block) block = zero_block(worker);
  return *block;
}

void PendingInput::add(Worker worker, DeliveryBatch& batch) {
  batch.locate(geometry_, now_);
  if (geometry_.is_direct) return add_directly(worker, batch);
  deliver_as_floats(batch, [&] {
    batch.pack_items();
    enqueue(worker, batch);
  });
}

void PendingInput::add_directly(Worker worker, DeliveryBatch& batch) {
  SumBlock& ring = block_of(worker, worker);
  const Cell* cells = batch.cells.data();
  if (!batch.doubles.empty()) return ring.add_doubles(batch.doubles, cells);
  ring.add_all([=, sums = ring.sum(0), size = batch.size, weights = batch.weights.data()](auto add) {
#pragma GCC unroll 8
    for (std::size_t i = 0; i < size; ++i) {
      prefetch_to_write(sums + cells[i + DeliveryBatch::slack / 2]);
      add(cells[i], weights[i]);
    }
  });
}

void PendingInput::enqueue(Worker worker, const DeliveryBatch& batch) {
  const Queues::Writer writer(queues_, worker);
  const std::uint32_t* queues = batch.queues.data();
  const QueuedDelivery* items = batch.items.data();
#pragma GCC unroll 4
  for (std::size_t i = 0, size = batch.size; i < size; ++i) writer.append(queues[i], items[i]);
  for (const std::uint32_t queue : queues_.take_long_queues(worker)) add_full_chunks(worker, queue, SIZE_MAX);
}

void PendingInput::add_full_chunks(Worker worker, std::uint32_t queue, std::size_t most_bytes) {
  const std::lock_guard lock(tiles_[queue % geometry_.tiles].mutex);
  add_queued(block_of(worker, queue), [&](auto use) { queues_.drain_full(worker, queue, most_bytes, use); });
}

bool PendingInput::add_ahead(Worker worker) {
  if (geometry_.is_direct) return false;
  PerWorker& own = workers_[worker];
  for (; own.tile_ahead < geometry_.first_tile(1); ++own.tile_ahead, own.is_adding_ahead = false) {
    const std::uint32_t queue = geometry_.queue_of(now_ + 1, geometry_.first_tile(worker) + own.tile_ahead);
    // The block will have left the cache by the update, so it must save that more than its own bytes.
    if (queues_.full_bytes(queue) <= (own.is_adding_ahead ? 0 : plane_bytes(geometry_))) continue;
    own.is_adding_ahead = true;
    add_full_chunks(worker, queue, bytes_ahead_at_once);
    return true;
  }
  return false;
}

void PendingInput::begin_taking(Worker worker) {
  workers_[worker].tile_ahead = 0;
  workers_[worker].is_adding_ahead = false;
  queues_.share_spare_chunks(worker);
}

InputRows PendingInput::take(Worker worker, std::uint32_t tile, Interval steps,
                             std::span<const SourceId> neurons) {
  const std::uint32_t queue = geometry_.queue_of(steps.first, tile);
  SumBlock& block = block_of(worker, queue);
  if (!geometry_.is_direct) add_queued(block, [&](auto use) { queues_.drain(worker, queue, use); });
  return block.take(steps, neurons);
}

void PendingInput::end_taking(Worker worker, std::uint32_t tile, Interval steps) {
  if (geometry_.is_direct || steps.last % geometry_.window_steps != 0) return;
  keep_spare(worker, std::move(slot_of(geometry_.queue_of(steps.last, tile))));
}

void PendingInput::peek(Worker worker, std::uint32_t tile, Step step,
                        const std::function<void(const SumBlock&)>& visit) {
  const std::uint32_t queue = geometry_.queue_of(step, tile);
  const SumBlock* block = slot_of(queue).get();
  if (geometry_.is_direct || queues_.is_empty(queue)) return block != nullptr ? visit(*block) : void();
  std::unique_ptr<SumBlock> copy = zero_block(worker);
  if (block != nullptr) copy->copy_from(*block);
  add_queued(*copy, [&](auto use) { queues_.peek(worker, queue, use); });
  visit(*copy);
  copy->clear();
  keep_spare(worker, std::move(copy));
}

void PendingInput::add_sum(Worker worker, std::uint32_t position, Step arrival, bool inhibitory,
                           std::size_t plane, double sum) {
  const std::uint32_t queue = geometry_.queue_of(arrival, position >> geometry_.tile_bits);
  const Cell cell = geometry_.row_of(arrival, inhibitory) + position % geometry_.tile_size();
  // As up to three deliveries where that is exact, so that long delays need no blocks.
  while (!geometry_.is_direct && plane == 0 && std::isnormal(leading_part(sum))) {
    Queues::Writer(queues_, worker).append(queue, QueuedDelivery{leading_part(sum), cell});
    sum -= leading_part(sum);
  }
  if (sum != 0) block_of(worker, queue).add_sum(cell, plane, sum);
}

std::size_t PendingInput::bytes() const { return queues_.bytes() + block_bytes_; }

}  // namespace spikemux::sim
