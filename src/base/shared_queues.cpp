#include "spikemux/shared_queues.hpp"

#include <atomic>

namespace spikemux::detail {
namespace {

/// From the pool, whose lock all workers share.
constexpr std::size_t chunks_at_once = 8;
constexpr std::size_t chunks_at_once_in_burst = 256;
constexpr double small_chunk = 1 << 10;
/// A lane with one item holds a whole chunk. So chunks are smaller still where that would pass this for all
/// lanes.
constexpr double bytes_of_first_chunks = 128e6;
constexpr double smallest_chunk = 112;
constexpr double largest_chunk = 16 << 10;
/// Small chunks leave little memory unused, and are refilled while their lines are in the cache.
constexpr double chunks_per_lane = 4;
/// Up to so much a worker and interval, chunks are still in its cache when it refills them.
constexpr double cached_bytes = 1 << 20;
/// From a chunk's last item to its link: a wide store may reach so far.
constexpr std::size_t link_gap = 8;

std::size_t capacity_for(const QueueShape& shape, std::size_t item_bytes) {
  const double wanted = shape.items_per_lane * static_cast<double>(item_bytes) / chunks_per_lane;
  const double lanes = std::max(1.0, static_cast<double>(shape.workers) * shape.queues);
  const double least = std::clamp(bytes_of_first_chunks / lanes, smallest_chunk, small_chunk);
  return (static_cast<std::size_t>(std::clamp(wanted, least, largest_chunk)) / item_bytes + 1) * item_bytes;
}

/// An odd number of lines, so that the chunks' starts spread over all sets of a cache.
/// Where memory is short, prefetches may reach into the next chunk.
std::size_t chunk_bytes(std::size_t capacity, std::size_t write_lead) {
  const std::size_t bytes =
      capacity + (static_cast<double>(capacity) < small_chunk / 4 ? line_bytes : write_lead);
  return ((bytes + line_bytes - 1) / line_bytes | 1) * line_bytes;
}

std::byte* link_after(const std::byte* end) {
  std::byte* next = nullptr;
  std::memcpy(&next, end + link_gap, sizeof next);
  return next;
}

template <class Lane>
std::uint32_t full_chunks_of(Lane& lane) {
  const std::uint32_t drained = std::atomic_ref(lane.drained).load(std::memory_order_acquire);
  return std::atomic_ref(lane.filled).load(std::memory_order_acquire) - drained;
}

}  // namespace

QueueChunks::QueueChunks(const QueueShape& shape, std::size_t item_bytes)
    : capacity_(capacity_for(shape, item_bytes)),
      long_lane_chunks_(
          static_cast<std::uint32_t>(std::clamp<std::size_t>(shape.long_lane_bytes / capacity_, 4, 1 << 30))),
      stays_cached_(shape.items_per_worker * static_cast<double>(item_bytes) <= cached_bytes),
      lanes_(shape.workers),
      workers_(shape.workers),
      pool_(chunk_bytes(capacity_, write_lead)) {
  for (LargeArray<Lane>& lanes : lanes_) lanes = LargeArray<Lane>(shape.queues, RaggedEnd::own_pages);
}

double QueueChunks::predict_lane_bytes(const QueueShape& shape, std::size_t item_bytes, double bytes) {
  const std::size_t capacity = capacity_for(shape, item_bytes);
  const double chunks = bytes / static_cast<double>(capacity) + std::min(0.5, bytes / 2 / item_bytes);
  return std::max(chunks, std::min(1.0, bytes / item_bytes)) *
         static_cast<double>(chunk_bytes(capacity, write_lead));
}

std::byte* QueueChunks::extend(Worker worker, std::uint32_t queue) {
  PerWorker& own = workers_[worker];
  if (own.spare.empty())
    pool_.take(std::clamp(own.counts_intervals ? own.used / 8 : 0, chunks_at_once, chunks_at_once_in_burst),
               own.spare);
  ++own.used;
  std::byte* chunk = own.spare.back();
  own.spare.pop_back();
  for (std::size_t at = 0; !own.spare.empty() && at < write_lead; at += line_bytes)
    prefetch_to_write(own.spare.back() + at);

  Lane& lane = lanes_[worker][queue];
  if (lane.end == nullptr) {
    lane.first = chunk;
  } else {
    std::memcpy(lane.end + link_gap, &chunk, sizeof chunk);
    own.unpublished.push_back(queue);
  }
  lane.end = chunk + capacity_;
  return chunk;
}

void QueueChunks::publish(Worker worker) {
  PerWorker& own = workers_[worker];
  for (const std::uint32_t queue : own.unpublished) {
    Lane& lane = lanes_[worker][queue];
    std::atomic_ref(lane.filled).store(lane.filled + 1, std::memory_order_release);
    if (full_chunks_of(lane) % long_lane_chunks_ == 0) own.long_queues.push_back(queue);
  }
  own.unpublished.clear();
}

bool QueueChunks::is_empty(std::uint32_t queue) const {
  return std::ranges::none_of(lanes_,
                              [&](const LargeArray<Lane>& lanes) { return lanes[queue].end != nullptr; });
}

std::size_t QueueChunks::full_bytes(std::uint32_t queue) const {
  std::size_t chunks = 0;
  // C++20 has no atomic_ref to a constant.
  for (const LargeArray<Lane>& lanes : lanes_) chunks += full_chunks_of(const_cast<Lane&>(lanes[queue]));
  return chunks * capacity_;
}

void QueueChunks::walk_full_chunks(PerWorker& own, std::uint32_t queue) {
  own.collected.clear();
  own.walks.clear();
  for (LargeArray<Lane>& lanes : lanes_) prefetch(&lanes[queue]);
  for (LargeArray<Lane>& lanes : lanes_) {
    const std::uint32_t full = full_chunks_of(lanes[queue]);
    own.walks.push_back({full > 0 ? lanes[queue].first : nullptr, full, &lanes[queue]});
  }
  // The lanes are walked side by side, since each link is a cache miss.
  for (std::uint32_t depth = 0, more = 1; std::exchange(more, 0) != 0; ++depth) {
    for (Walk& walk : own.walks) {
      if (depth >= walk.full_chunks) continue;
      own.collected.emplace_back(walk.chunk, capacity_);
      walk.chunk = link_after(walk.chunk + capacity_);
      more = 1;
    }
  }
}

std::span<const QueueChunks::Items> QueueChunks::collect_copy(Worker reader, std::uint32_t queue) {
  PerWorker& own = workers_[reader];
  walk_full_chunks(own, queue);
  for (const Walk& walk : own.walks) {
    if (walk.lane->end != nullptr) own.collected.emplace_back(walk.lane->end - capacity_, walk.lane->next);
  }
  return own.collected;
}

std::span<const QueueChunks::Items> QueueChunks::collect_all(Worker reader, std::uint32_t queue) {
  PerWorker& own = workers_[reader];
  share_surplus(own, own.used_before);
  for (const Items items : collect_copy(reader, queue)) own.spare.push_back(items.data());
  // A lane that stays empty stays in all its readers' caches.
  for (const Walk& walk : own.walks) {
    if (walk.lane->end != nullptr) *walk.lane = {};
  }
  return own.collected;
}

std::span<const QueueChunks::Items> QueueChunks::collect_full(Worker reader, std::uint32_t queue) {
  PerWorker& own = workers_[reader];
  share_surplus(own, own.used_before);
  walk_full_chunks(own, queue);
  for (const Items items : own.collected) own.spare.push_back(items.data());
  for (const auto [chunk, full_chunks, lane] : own.walks) {
    if (full_chunks == 0) continue;
    lane->first = chunk;
    std::atomic_ref(lane->drained).store(lane->drained + full_chunks, std::memory_order_release);
  }
  return own.collected;
}

void QueueChunks::share_spare_chunks(Worker worker) {
  PerWorker& own = workers_[worker];
  own.counts_intervals = true;
  own.used_before = std::exchange(own.used, 0);
  share_surplus(own, own.used_before / 4);
}

/// One worker may drain far more than it appends.
void QueueChunks::share_surplus(PerWorker& own, std::size_t kept) {
  kept += 2 * chunks_at_once;
  if (own.spare.size() <= 2 * kept) return;
  const std::span coldest(own.spare.data(), own.spare.size() - kept);
  pool_.give(coldest);
  own.spare.erase(own.spare.begin(), own.spare.begin() + std::ssize(coldest));
}

void QueueChunks::reserve(Worker worker, std::size_t bytes) {
  std::vector<std::byte*>& spare = workers_[worker].spare;
  pool_.take(bytes / capacity_, spare);
  for (std::byte* chunk : spare) std::fill_n(chunk, capacity_, std::byte{});
}

void QueueChunks::clear() {
  for (std::uint32_t queue = 0; queue < lanes_[0].size(); ++queue) collect_all(0, queue);
  for (PerWorker& worker : workers_) {
    pool_.give(std::exchange(worker.spare, {}));
    worker.unpublished.clear();
    worker.long_queues.clear();
  }
}

}  // namespace spikemux::detail
