// How a delivery gets from the worker that read its synapse to the one that owns its target.
//
// Every worker writes to a lane of its own for each owner. Once all workers have either filled a lane or
// run out of spikes, all empty the lanes addressed to them. An ordinary interval takes one such round and
// one barrier; a burst takes more rounds, and no more memory.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstddef>
#include <exception>
#include <new>
#include <span>
#include <type_traits>
#include <vector>

#include "spikemux/large_array.hpp"
#include "spikemux/prefetch.hpp"
#include "spikemux/workers.hpp"

namespace spikemux::detail {

class Handover {
 public:
  struct Lane {
    void* next = nullptr;
    void* end = nullptr;
  };

  /// Applies the items from `first` up to `end` to `visitor`.
  struct Consumer {
    void* visitor;
    void (*apply)(void* visitor, const void* first, const void* end);
    std::size_t item_bytes;
  };

  /// How far a consumer fetches ahead in a lane, whose lines come from another core.
  static constexpr std::size_t prefetched_lane_bytes = 1536;

  explicit Handover(Worker workers);

  /// Before the workers start on an interval.
  void prepare() { finished_.store(0, std::memory_order_relaxed); }
  /// Returns the worker's lanes, by owner, each with room for an item.
  Lane* begin(Worker worker, const Consumer& consumer);
  /// Waits for a round, since one of the worker's lanes is full.
  void make_room(Worker worker);
  /// Takes part in rounds until all workers have called this. After an `error`, of the caller or of its
  /// consumer, it applies nothing more, but still keeps the others going and only then throws.
  void finish(Worker worker, std::exception_ptr error);
  [[noreturn]] void refuse_owner(Worker owner) const;

  Worker workers() const { return static_cast<Worker>(senders_.size()); }
  std::size_t bytes() const;
  static std::size_t longest_lane(Worker workers);

 private:
  struct alignas(64) Sender {
    LargeArray<Lane> lanes;
    LargeArray<std::byte> memory;
    std::size_t lane_bytes = 0;
    alignas(64) Consumer consumer{};
    std::exception_ptr error;
  };

  bool round(Worker worker);
  void consume(Worker owner);
  void rewind(Sender& sender, std::size_t lane_bytes);

  std::vector<Sender> senders_;
  Barrier barrier_;
  alignas(64) std::atomic<Worker> finished_{0};
};

template <class Visitor>
concept Prefetching = requires(Visitor& visitor, const typename Visitor::Item& item) {
  visitor.prefetch(item);
};

/// What a visitor's read() sends to when the reading worker owns every target.
template <class Visitor>
class DirectOut {
  using Item = typename Visitor::Item;

 public:
  static constexpr bool hands_over = false;

  explicit DirectOut(Visitor& visitor) : visitor_(visitor) {}

  void send(Worker /*owner*/, const Item& item) {
    if constexpr (Prefetching<Visitor>) {
      visitor_.prefetch(item);
      Item& oldest = waiting_[sent_ % depth];
      if (sent_++ >= depth) visitor_.apply(oldest);
      oldest = item;
    } else {
      visitor_.apply(item);
    }
  }

  /// Once, at the end.
  void flush() {
    if constexpr (Prefetching<Visitor>) {
      for (std::size_t i = sent_ - std::min(sent_, depth); i < sent_; ++i)
        visitor_.apply(waiting_[i % depth]);
    }
  }

 private:
  static constexpr std::size_t depth = Prefetching<Visitor> ? 128 : 0;

  Visitor& visitor_;
  std::size_t sent_ = 0;
  std::array<Item, depth> waiting_;
};

/// What a visitor's read() sends to when another worker may own the target.
template <class Visitor>
class LaneOut {
  using Item = typename Visitor::Item;
  static_assert(std::is_trivially_copyable_v<Item> && alignof(Item) <= 64);

 public:
  static constexpr bool hands_over = true;

  LaneOut(Handover& handover, Worker worker, Visitor& visitor)
      : lanes_(handover.begin(worker, {&visitor, apply, sizeof(Item)})),
        workers_(handover.workers()),
        handover_(handover),
        worker_(worker) {}

  void send(Worker owner, const Item& item) {
    if (owner >= workers_) [[unlikely]] {
      handover_.refuse_owner(owner);
    }
    Handover::Lane& lane = lanes_[owner];
    Item* const next = new (lane.next) Item(item) + 1;
    lane.next = next;
    // The owner's cache holds the lane's lines since the last interval.
    prefetch_to_write(reinterpret_cast<const std::byte*>(next) + 128);
    if (next == lane.end) [[unlikely]] {
      handover_.make_room(worker_);
    }
  }

 private:
  static void apply(void* its_visitor, const void* first, const void* end) {
    constexpr std::size_t items_ahead = 64;
    Visitor& visitor = *static_cast<Visitor*>(its_visitor);
    const std::span items(static_cast<const Item*>(first), static_cast<const Item*>(end));
    if constexpr (Prefetching<Visitor>) {
      for (const Item& item : items.first(std::min(items_ahead, items.size()))) visitor.prefetch(item);
    }
    for (std::size_t i = 0; i < items.size(); ++i) {
      prefetch(reinterpret_cast<const std::byte*>(&items[i]) + Handover::prefetched_lane_bytes);
      if constexpr (Prefetching<Visitor>)
        visitor.prefetch(items[std::min(i + items_ahead, items.size() - 1)]);
      visitor.apply(items[i]);
    }
  }

  Handover::Lane* lanes_;
  std::size_t workers_;
  Handover& handover_;
  Worker worker_;
};

}  // namespace spikemux::detail
