#include "simulator/engine/input/pending_input.hpp"

#include <algorithm>
#include <cfloat>
#include <utility>

namespace spikemux::sim {
namespace {

/// A queue may take this many times the memory of its block. Beyond that, its writers add it up.
constexpr std::size_t queue_allowance = 6;

/// Those that usually append to one queue.
Worker writers_of(const InputGeometry& geometry, Worker workers) {
  return geometry.shares_rows || geometry.has_pool ? workers : 1;
}

std::size_t long_lane_bytes(const InputGeometry& geometry, Worker writers) {
  return queue_allowance * geometry.block_cells() * sizeof(double) / writers;
}

QueueShape shape_for(const InputGeometry& geometry, Worker workers, double synapses) {
  const Worker writers = writers_of(geometry, workers);
  const double per_step = usual_activity * synapses;
  // A pool's lanes have left the caches when they are read, so each further chunk costs a miss.
  const double for_longer_chunks = geometry.has_pool ? 2 : 1;
  return {
      .workers = workers,
      .queues = geometry.is_direct ? 0 : geometry.queues(),
      .items_per_lane = for_longer_chunks * per_step * geometry.window_steps / geometry.used_tiles / writers,
      .items_per_worker = per_step * geometry.min_delay / workers,
      .long_lane_bytes = long_lane_bytes(geometry, writers)};
}

/// An update goes down a block's rows, and the processor's prefetcher runs on for about as many again. It
/// must not take another worker's sums out of that one's cache. Further planes are gap enough.
std::size_t bytes_with_gap(const InputGeometry& geometry, const InputGrid& grid) {
  constexpr Step longest_overrun = 16;
  const std::size_t bytes = SumBlock::bytes_for(geometry, grid);
  const Step steps = std::min({geometry.window_steps, geometry.min_delay, longest_overrun});
  return grid.planes() > 1 || steps == 1 ? bytes : bytes + bytes / geometry.window_steps * steps;
}

/// Many rings stay in no cache anyway.
std::size_t ring_bytes(const InputGeometry& geometry, const InputGrid& grid, Worker workers) {
  constexpr std::uint32_t few = 8;
  return geometry.used_tiles <= few * workers ? bytes_with_gap(geometry.of_ring(), grid)
                                              : SumBlock::bytes_for(geometry.of_ring(), grid);
}

}  // namespace

template <class Read>
void PendingInput::add_queued(bool are_coarse, SumBlock& block, Read read, Cell first) {
  read(InBatches([are_coarse, &block, first](const Queues::Batch& batch) {
    block.add_all(are_coarse, batch.size(), [&]<class Sum>(const Sum*, auto add) {
      constexpr unsigned amount_bits = QueuedDelivery::amount_bits(std::is_integral_v<Sum>);
      batch.for_each([add, first = std::size_t{first}](const std::byte* item) {
        std::uint32_t front = 0;
        std::conditional_t<amount_bits == 32, std::uint16_t, std::uint32_t> back = 0;
        std::memcpy(&front, item, sizeof front);
        std::memcpy(&back, item + QueuedDelivery::bytes - sizeof back, sizeof back);
        add(first + (back >> (amount_bits - 8 * (QueuedDelivery::bytes - sizeof back))),
            front & ~0U >> (32 - amount_bits));
      });
    });
  }));
}

double PendingInput::predict_bytes(const InputGeometry& geometry, const InputGrid& grid, Worker workers,
                                   double synapses, double queued) {
  const auto block = static_cast<double>(bytes_with_gap(geometry, grid));
  if (geometry.is_direct) return workers * block;
  const QueueShape shape = shape_for(geometry, workers, synapses);
  const double open_windows =
      std::min<double>(geometry.windows(), 1.0 * geometry.max_delay / geometry.window_steps + 1);
  const double lanes = geometry.used_tiles * open_windows * writers_of(geometry, workers);
  const double wanted = queued * QueuedDelivery::bytes / lanes;
  const auto allowed = static_cast<double>(shape.long_lane_bytes);
  const double blocks = wanted > allowed || grid.has_tiny_planes() ? geometry.used_tiles * geometry.windows()
                        : geometry.cuts_windows() && geometry.ring_steps == 0 ? geometry.used_tiles
                                                                              : workers;
  const std::size_t rings =
      geometry.ring_steps > 0 ? geometry.used_tiles * ring_bytes(geometry, grid, workers) : 0;
  return blocks * block + static_cast<double>(rings) + Queues::predict_empty_bytes(shape) +
         lanes * Queues::predict_lane_bytes(shape, QueuedDelivery::bytes, std::min(wanted, allowed));
}

double PendingInput::predict_next_input_bytes(const InputGeometry& geometry, const InputGrid& grid) {
  const bool are_counted = grid.has_tiny_planes() || geometry.cuts_windows();
  return are_counted ? 0 : static_cast<double>(geometry.used_tiles * bytes_with_gap(geometry, grid));
}

PendingInput::PendingInput(const InputGeometry& geometry, const InputGrid& grid, Workers& workers,
                           double synapses)
    : geometry_(geometry),
      ring_geometry_(geometry.of_ring()),
      grid_(grid),
      queues_(shape_for(geometry, workers.size(), synapses)),
      tiles_(geometry.tiles),
      rings_(geometry.tiles),
      workers_(workers.size()),
      block_memory_(bytes_with_gap(geometry, grid)),
      ring_memory_(ring_bytes(geometry, grid, workers.size())) {
  for (Tile& tile : tiles_) tile.blocks.resize(geometry.windows());
  for (Worker worker = 0; worker < workers.size(); ++worker) sharings_.emplace_back(geometry, grid);
  // A fresh page can take milliseconds in a virtual machine, for which all processes would wait.
  const double queued_steps = std::min((geometry.max_delay + 2.0 * geometry.min_delay) / 2, 64.0);
  const double queued = usual_activity * synapses / workers.size() * queued_steps;
  workers.run([&](Worker worker) {
    if (geometry.is_direct) return make_ring(worker, worker);
    queues_.reserve(worker, static_cast<std::size_t>(queued) * QueuedDelivery::bytes);
    keep_spare(worker, zero_block(worker));
  });
}

void PendingInput::make_ring(Worker worker, std::uint32_t tile) {
  std::vector<std::byte*> memory;
  ring_memory_.take(1, memory);
  rings_[tile] = {std::make_unique<SumBlock>(ring_geometry_, grid_, memory.front()), worker};
}

SumBlock* PendingInput::ring_for(Worker worker, std::uint32_t tile, std::uint64_t last) {
  const Ring& ring = rings_[tile];
  if (!ring.sums || ring.worker != worker || last > std::uint64_t{now(worker)} + ring_geometry_.window_steps)
    return nullptr;
  return ring.sums.get();
}

void PendingInput::restart_at(Step step) {
  for (PerWorker& own : workers_) own.now = step;
  fine_until_ = 0;
  queues_.clear();
  for (const Ring& ring : rings_) {
    if (ring.sums) ring.sums->clear();
  }
  for (Tile& tile : tiles_) {
    tile.has_taken_input = false;
    tile.kept.clear();
    for (std::unique_ptr<SumBlock>& block : tile.blocks) {
      if (!block) continue;
      block->clear();
      spare_blocks_.push_back(std::move(block));
    }
  }
}

std::unique_ptr<SumBlock> PendingInput::zero_block(Worker worker) {
  if (workers_[worker].spare) return std::move(workers_[worker].spare);
  std::unique_lock lock(spare_mutex_);
  if (spare_blocks_.empty()) {
    lock.unlock();
    std::vector<std::byte*> memory;
    block_memory_.take(1, memory);
    return std::make_unique<SumBlock>(geometry_, grid_, memory.front());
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

void PendingInput::add_full_chunks(Worker worker, std::uint32_t queue) {
  const std::lock_guard lock(tiles_[queue >> geometry_.window_bits].mutex);
  add_queued(false, block_of(worker, queue), [&](auto use) { queues_.drain_full(worker, queue, use); });
}

void PendingInput::add_if_long(Worker worker, std::uint32_t queue) {
  // A block's own worker may write more than all that read the pool.
  const auto workers = static_cast<Worker>(workers_.size());
  if (!geometry_.has_pool || queues_.full_bytes(queue) >= (workers - 1) * long_lane_bytes(geometry_, workers))
    add_full_chunks(worker, queue);
}

void PendingInput::add_unqueued(Worker worker, std::uint32_t position, Step arrival, double digits) {
  const std::uint32_t tile = position >> geometry_.tile_bits;
  const Cell cell = geometry_.row_of(arrival, digits < 0) + position % geometry_.tile_size();
  const std::lock_guard lock(tiles_[tile].mutex);
  block_of(worker, geometry_.queue_of(arrival, tile)).add_doubles({&digits, 1}, &cell);
}

bool PendingInput::keep_rows(std::uint32_t tile, const SynapseStore& store, Interval delays,
                             std::span<const RowSpike> rows) {
  const std::lock_guard lock(tiles_[tile].mutex);
  std::vector<KeptRows>& all = tiles_[tile].kept;
  const auto found = std::ranges::find_if(
      all, [&](const KeptRows& each) { return each.store == &store && each.delays == delays; });
  std::vector<KeptRows::Rest>& rests =
      (found != all.end() ? *found : all.emplace_back(KeptRows{&store, delays})).rests;
  if ((rests.size() + rows.size()) * sizeof(KeptRows::Rest) > geometry_.block_cells() * sizeof(double))
    return false;
  for (const RowSpike& row : rows)
    rests.push_back({store.record(row.first), row.count, row.step, row.step + delays.first});
  return true;
}

void PendingInput::add_ahead(Worker worker) {
  if (!geometry_.shares_rows || geometry_.first_tile(1) > 1) return;
  const std::uint32_t queue = geometry_.queue_of(now(worker) + 1, worker);
  if (queues_.full_bytes(queue) > 0) add_full_chunks(worker, queue);
}

void PendingInput::fill_rings(Worker worker) {
  const Step next = now(worker) + 1;
  for (std::uint32_t tile = 0; geometry_.ring_steps > 0 && tile < rings_.size(); ++tile) {
    SumBlock* ring = ring_for(worker, tile, next);
    if (ring == nullptr) continue;
    const std::lock_guard lock(tiles_[tile].mutex);
    add_queued(
        false, *ring, [&](auto use) { queues_.drain_full(worker, geometry_.queue_of(next, tile), use); },
        window_in_ring(next));
  }
}

void PendingInput::add_next_input(Worker worker, std::uint32_t tile) {
  const Interval steps = geometry_.part_of_window(now(worker) + 1, now(worker) + geometry_.min_delay);
  const std::uint32_t queue = geometry_.queue_of(steps.first, tile);
  const std::lock_guard lock(tiles_[tile].mutex);
  std::vector<KeptRows>& kept = tiles_[tile].kept;
  if (kept.empty() && queues_.full_bytes(queue) == 0) return;
  SumBlock& block = block_of(worker, queue);
  add_queued(false, block, [&](auto use) { queues_.drain_full(worker, queue, use); });
  for (KeptRows& rows : kept) rows.add_due(geometry_, grid_, steps, block);
}

void PendingInput::move_to_ring(Worker worker, std::uint32_t tile, Step step) {
  const std::uint32_t queue = geometry_.queue_of(step, tile);
  SumBlock& ring = *rings_[tile].sums;
  add_queued(
      has_only_coarse(worker), ring, [&](auto use) { queues_.drain(worker, queue, use); },
      window_in_ring(step));
  if (std::unique_ptr<SumBlock> block = std::move(slot_of(queue))) {
    ring.add_steps(*block, rest_of_window(step));
    block->clear();
    keep_spare(worker, std::move(block));
  }
}

InputRows PendingInput::take(Worker worker, std::uint32_t tile, Interval steps,
                             std::span<const SourceId> neurons, bool with_rests) {
  if (SumBlock* ring = rings_[tile].sums.get()) {
    if (!geometry_.is_direct) move_to_ring(worker, tile, steps.first);
    return ring->take(steps, neurons, with_rests);
  }
  const std::uint32_t queue = geometry_.queue_of(steps.first, tile);
  // A rare cut, as at the end of a run, must not leave every tile with a block. So its queue stays as it is.
  const bool borrows = !geometry_.cuts_windows() && !ends_window(steps) && !slot_of(queue);
  tiles_[tile].borrows_block = borrows;
  SumBlock& block = block_of(worker, queue);
  const auto add_queue = [&] {
    add_queued(has_only_coarse(worker), block, [&](auto use) {
      borrows ? queues_.peek(worker, queue, use) : queues_.drain(worker, queue, use);
    });
  };
  const std::lock_guard lock(tiles_[tile].mutex);  // Another worker may be keeping late rows.
  sharings_[worker].add_due(tiles_[tile].kept, steps, block, std::cref(add_queue));
  return block.take(steps, neurons, with_rests);
}

void PendingInput::help_taking(Worker worker) {
  if (!geometry_.shares_work || geometry_.shares_rows || !geometry_.may_keep_rows()) return;
  for (std::size_t distance = 1; distance < sharings_.size(); ++distance) {
    KeptSharing& other = sharings_[(worker + distance) % sharings_.size()];
    if (!other.wants_help()) continue;
    std::unique_ptr<SumBlock> scratch = zero_block(worker);
    other.help(*scratch);
    keep_spare(worker, std::move(scratch));
  }
}

void PendingInput::end_taking(Worker worker, std::uint32_t tile, Interval steps) {
  Tile& own = tiles_[tile];
  if (rings_[tile].sums || !(ends_window(steps) || own.borrows_block)) return;
  std::unique_ptr<SumBlock>& block = slot_of(geometry_.queue_of(steps.last, tile));
  if (std::exchange(own.has_taken_input, own.borrows_block) || own.borrows_block) block->clear();
  keep_spare(worker, std::move(block));
}

void PendingInput::peek(Worker worker, std::uint32_t tile, Step step,
                        const std::function<void(SumBlock&)>& visit) {
  const std::uint32_t queue = geometry_.queue_of(step, tile);
  SumBlock* block = slot_of(queue).get();
  SumBlock* ring = rings_[tile].sums.get();
  if (geometry_.is_direct) return visit(*ring);
  const Interval in_ring = geometry_.part_of_window(step, now(worker) + geometry_.ring_steps);
  if (in_ring.last < step && queues_.is_empty(queue)) return block != nullptr ? visit(*block) : void();
  std::unique_ptr<SumBlock> copy = zero_block(worker);
  if (block != nullptr) copy->copy_from(*block);
  if (ring != nullptr) copy->add_steps(*ring, in_ring);
  add_queued(has_only_coarse(worker), *copy, [&](auto use) { queues_.peek(worker, queue, use); });
  visit(*copy);
  copy->clear();
  keep_spare(worker, std::move(copy));
}

void PendingInput::add_sum(Worker worker, std::uint32_t position, Step arrival, bool inhibitory,
                           std::size_t plane, double sum) {
  const std::uint32_t queue = geometry_.queue_of(arrival, position >> geometry_.tile_bits);
  const Cell cell = geometry_.row_of(arrival, inhibitory) + position % geometry_.tile_size();
  if (geometry_.is_direct) return rings_[worker].sums->add_sum(cell, plane, sum);
  // Releases up to 0.5.0 could save such a sum. It must stop the run under any layout.
  if (!grid_.is_exact(plane, sum)) return block_of(worker, queue).add_sum(cell, plane, sum);
  // As a few deliveries where that is exact, so that long delays need no blocks.
  const double units = grid_.unit() > 0 ? std::abs(sum) / grid_.unit() : 0;
  const std::uint64_t in_cell = std::uint64_t{cell} << QueuedDelivery::amount_bits(grid_.unit() > 0);
  if (units > 0 && units < 0x1p31 && units == std::trunc(units))
    return writer(worker).append(queue, QueuedDelivery{in_cell | static_cast<Amount>(units)});
  while (grid_.unit() == 0 && std::abs(sum) >= FLT_MIN && std::isnormal(leading_part(sum))) {
    expect_fine_weights(worker);
    writer(worker).append(queue, QueuedDelivery{in_cell | std::bit_cast<Amount>(leading_part(sum))});
    sum -= leading_part(sum);
  }
  if (sum != 0) block_of(worker, queue).add_sum(cell, plane, sum);
}

std::size_t PendingInput::bytes() const {
  return queues_.bytes() + block_memory_.bytes() + ring_memory_.bytes();
}

}  // namespace spikemux::sim
