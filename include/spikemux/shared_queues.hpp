// Queues of small items, to which all workers append and which any one of them empties.
//
// They free deliveries from cores: an application gives each small tile of targets and each span of arrival
// times a queue. Whichever worker reads a row appends its deliveries, and whichever worker claims a tile adds
// them up in its own cache.
//
// A queue has a lane for each worker, so appending takes no atomic instruction. A lane is a list of chunks.
// Whoever empties a chunk fills it next, while its lines are still in that core's cache.
#pragma once

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>
#include <vector>

#include "spikemux/block_pool.hpp"
#include "spikemux/prefetch.hpp"
#include "spikemux/types.hpp"

namespace spikemux {

/// Only speed and memory depend on the estimates.
struct QueueShape {
  Worker workers = 1;
  std::uint32_t queues = 0;
  double items_per_lane = 0;    ///< Estimate: what one worker appends to a queue before that is emptied.
  double items_per_worker = 0;  ///< Estimate: what one worker appends to all queues in an interval.
  std::size_t long_lane_bytes = 1 << 20;  ///< See take_long_queues().
};

namespace detail {

class QueueChunks {
 public:
  /// The queues in which the worker's lane has grown past QueueShape::long_lane_bytes since the last call.
  /// Use drain_full() on them to bound the memory of a burst.
  std::vector<std::uint32_t> take_long_queues(Worker worker) {
    return std::exchange(workers_[worker].long_queues, {});
  }
  /// While nobody appends to it.
  bool is_empty(std::uint32_t queue) const;
  /// What drain_full() would find.
  std::size_t full_bytes(std::uint32_t queue) const;
  /// Optional, on each worker once an interval, before that drains. The worker then keeps as many chunks as
  /// it needs, which spares it a shared lock.
  void share_spare_chunks(Worker worker);
  /// Has the memory for so many bytes of the worker's items mapped now, so that no interval waits for that.
  void reserve(Worker worker, std::size_t bytes);
  /// Empties all queues, while no worker uses them.
  void clear();

  /// The most so far.
  std::size_t bytes() const { return pool_.bytes() + lanes_.size() * lanes_[0].size() * sizeof(Lane); }
  /// What the queues take while they are empty.
  static double predict_empty_bytes(const QueueShape& shape) {
    return static_cast<double>(shape.workers) * shape.queues * sizeof(Lane);
  }
  /// What a lane with so many bytes of items takes on average.
  static double predict_lane_bytes(const QueueShape& shape, std::size_t item_bytes, double bytes);

 protected:
  /// Appending asks for lines up to so far ahead, which most chunks therefore have to spare.
  static constexpr std::size_t write_lead = 192;
  static constexpr std::size_t read_lead = 3072;

  /// A full chunk's items are followed by the address of the next.
  struct alignas(32) Lane {
    std::byte* next;  ///< Null, like `end`, if there is no chunk.
    std::byte* end;
    std::byte* first;
    std::uint32_t filled;   ///< Counts chunks. The writer publishes them by it.
    std::uint32_t drained;  ///< Of those.
  };
  using Items = std::span<std::byte>;

  QueueChunks(const QueueShape& shape, std::size_t item_bytes);

  Lane* lanes_of(Worker worker) { return lanes_[worker].data(); }
  /// Gives the lane a new chunk, and returns its start.
  std::byte* extend(Worker worker, std::uint32_t queue);
  /// Lets others drain the chunks that extend() has left behind. All their items must have been written.
  void publish(Worker worker);
  /// For peek(), drain() and drain_full(). The items are valid until the reader appends or collects again.
  std::span<const Items> collect_copy(Worker reader, std::uint32_t queue);
  std::span<const Items> collect_all(Worker reader, std::uint32_t queue);
  std::span<const Items> collect_full(Worker reader, std::uint32_t queue);
  bool stays_cached() const { return stays_cached_; }

 private:
  struct Walk {
    std::byte* chunk;
    std::uint32_t full_chunks;
    Lane* lane;
  };
  struct alignas(page_bytes) PerWorker {
    std::vector<std::byte*> spare;
    std::size_t used = 0;  // chunks, in this interval and the one before
    std::size_t used_before = 0;
    bool counts_intervals = false;           // by calls of share_spare_chunks()
    std::vector<std::uint32_t> unpublished;  // a queue for each such chunk
    std::vector<std::uint32_t> long_queues;
    std::vector<Walk> walks;
    std::vector<Items> collected;
  };

  /// Leaves them in `collected`, and in `walks` the chunk that follows each lane's.
  void walk_full_chunks(PerWorker& own, std::uint32_t queue);
  void share_surplus(PerWorker& own, std::size_t kept);

  std::size_t capacity_;  // of a chunk, in bytes
  std::uint32_t long_lane_chunks_;
  bool stays_cached_;
  std::vector<LargeArray<Lane>> lanes_;  // by writer, then queue
  std::vector<PerWorker> workers_;
  alignas(64) BlockPool pool_;
};

}  // namespace detail

/// As the `use` of a queue's reader, this gets each SharedQueues::Batch in place of each item.
template <class Use>
struct InBatches {
  explicit InBatches(Use function) : use(std::move(function)) {}
  Use use;
};

/// One worker at a time may drain a queue. It gets each writer's items in the order of their appending.
template <std::size_t item_bytes>
class SharedQueues : public detail::QueueChunks {
 public:
  explicit SharedQueues(const QueueShape& shape) : QueueChunks(shape, item_bytes) {}

  /// A local copy stays in registers.
  class Writer {
   public:
    Writer(SharedQueues& queues, Worker worker)
        : queues_(queues), lanes_(queues.lanes_of(worker)), worker_(worker) {}

    /// Appends the first `item_bytes` of `item`. Six bytes in eight take one store in place of two.
    template <Plain Item>
    void append(std::uint32_t queue, const Item& item) const {
      write(take_place(queue, true), item);
    }
    /// The same for many, each to its element of `queues`.
    template <Plain Item>
    void append(const std::uint32_t* queues, std::span<const Item> items) const {
      // Loads wait for earlier stores whose addresses are not yet known, so some addresses come first.
      std::array<std::byte*, 8> places{};
      std::size_t first = 0;
      for (; first + places.size() <= items.size(); first += places.size()) {
#pragma GCC unroll 8
        for (std::size_t i = 0; i < places.size(); ++i) places[i] = take_place(queues[first + i], false);
#pragma GCC unroll 8
        for (std::size_t i = 0; i < places.size(); ++i) write(places[i], items[first + i]);
      }
      for (; first < items.size(); ++first) append(queues[first], items[first]);
      queues_.publish(worker_);
    }
    /// Appends many to one queue. write(at, first, end) is called for one part of them after another, and may
    /// write a cache line of any bytes after it.
    template <class Write>
    void append_all(std::uint32_t queue, std::size_t items, Write write) const {
      Lane& lane = lanes_[queue];
      for (std::size_t first = 0; first < items;) {
        std::byte* at = lane.next != lane.end ? lane.next : queues_.extend(worker_, queue);
        const std::size_t some = std::min<std::size_t>(items - first, (lane.end - at) / item_bytes);
        lane.next = at + some * item_bytes;
        write(at, first, first + some);
        first += some;
      }
      queues_.publish(worker_);
    }

    /// Room for one or more items in a row, and for a cache line of any bytes after them. Null if the lane's
    /// chunk has too little: then append() them.
    std::byte* make_room(std::uint32_t queue, std::size_t items) const {
      Lane& lane = lanes_[queue];
      std::byte* at = lane.next;
      if (static_cast<std::size_t>(lane.end - at) < items * item_bytes) [[unlikely]]
        return nullptr;
      if (at == nullptr) __builtin_unreachable();  // spares the caller a second test
      lane.next = at + items * item_bytes;
      prefetch_to_write(at + write_lead);
      return at;
    }

   private:
    std::byte* take_place(std::uint32_t queue, bool all_are_written) const {
      Lane& lane = lanes_[queue];
      std::byte* at = lane.next;
      if (at == lane.end) [[unlikely]] {
        at = queues_.extend(worker_, queue);
        if (all_are_written) queues_.publish(worker_);
      }
      lane.next = at + item_bytes;
      return at;
    }
    template <class Item>
    static void write(std::byte* at, const Item& item) {
      static_assert(sizeof item >= item_bytes && sizeof item < item_bytes + 8);
      std::memcpy(at, &item, sizeof item);
      prefetch_to_write(at + 64);
    }

    SharedQueues& queues_;
    Lane* lanes_;
    Worker worker_;
  };

  /// Some consecutive items, which a reader may go through more than once.
  class Batch {
    static constexpr std::size_t group = std::max<std::size_t>(1, 64 / item_bytes);

   public:
    static constexpr std::size_t most_items = 48 * group;

    std::size_t size() const { return bytes() / item_bytes; }

    /// Gives `use` each item's address. The prefetches keep their lead from one chunk into the next.
    template <class Use>
    [[gnu::always_inline]] void for_each(Use&& use) const {
      const Batch own = *this;  // The stores cannot alias a copy.
      const std::byte *at = rest_.data(), *const end = at + bytes();
      for (; static_cast<std::size_t>(end - at) >= group * item_bytes; at += group * item_bytes) {
        const auto left = static_cast<std::size_t>(own.rest_.data() + own.rest_.size() - at);
        own.fetch(left > read_lead ? at + read_lead
                                   : own.next_.data() + std::min(read_lead - left, own.next_.size()));
#pragma GCC unroll 16
        for (std::size_t i = 0; i < group; ++i) use(at + i * item_bytes);
      }
      for (; at != end; at += item_bytes) use(at);
    }

   private:
    friend SharedQueues;

    std::size_t bytes() const { return std::min(rest_.size(), most_items * item_bytes); }
    void fetch(const void* line) const { stays_cached_ ? prefetch_to_write(line) : prefetch_once(line); }

    Items rest_;  // of its chunk, from its first item on
    Items next_;
    bool stays_cached_ = false;
  };

  /// Empties a queue to which nobody is appending. `use` gets each item's address, and must not append.
  template <class Use>
  void drain(Worker reader, std::uint32_t queue, Use use) {
    read(collect_all(reader, queue), use);
  }
  /// The same for its full chunks, while others may append.
  template <class Use>
  void drain_full(Worker reader, std::uint32_t queue, Use use) {
    read(collect_full(reader, queue), use);
  }
  /// As drain(), but leaves the items where they are.
  template <class Use>
  void peek(Worker reader, std::uint32_t queue, Use use) {
    read(collect_copy(reader, queue), use);
  }

 private:
  template <class Use>
  void read(std::span<const Items> chunks, Use use) const {
    read(chunks, InBatches([use](const Batch& batch) mutable { batch.for_each(use); }));
  }

  template <class Use>
  [[gnu::noinline]] void read(std::span<const Items> chunks, InBatches<Use> reader) const {
    Batch batch;
    batch.stays_cached_ = stays_cached();
    const auto fetch_front = [&](Items items, std::size_t bytes) {
      for (std::size_t at = 0; at < std::min(bytes, items.size()); at += 64) batch.fetch(items.data() + at);
    };
    if (!chunks.empty()) fetch_front(chunks.front(), read_lead);
    for (std::size_t chunk = 0; chunk < chunks.size(); ++chunk) {
      batch.rest_ = chunks[chunk];
      batch.next_ = chunk + 1 < chunks.size() ? chunks[chunk + 1] : Items();
      fetch_front(batch.next_, read_lead - std::min(read_lead, batch.rest_.size()));
      for (; !batch.rest_.empty(); batch.rest_ = batch.rest_.subspan(batch.bytes())) reader.use(batch);
    }
  }
};

}  // namespace spikemux
