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

  /// Applies the items from `first` up to `end` to `applier`.
  struct Consumer {
    void* applier;
    void (*apply)(void* applier, const void* first, const void* end);
    std::size_t item_bytes;
  };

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

/// Applies items in the order given. If the visitor can prefetch for them, it holds them back meanwhile.
template <class Visitor>
class Applier {
  using Item = typename Visitor::Item;
  static constexpr bool prefetches = requires(Visitor & visitor, const Item& item) {
    visitor.prefetch(item);
  };

 public:
  explicit Applier(Visitor& visitor) : visitor_(visitor) {}

  void push(const Item& item) {
    if constexpr (prefetches) {
      visitor_.prefetch(item);
      Item& oldest = waiting_[pushed_ % depth];
      if (pushed_++ >= depth) visitor_.apply(oldest);
      oldest = item;
    } else {
      visitor_.apply(item);
    }
  }

  /// Once, at the end.
  void flush() {
    if constexpr (prefetches) {
      for (std::size_t i = pushed_ - std::min(pushed_, depth); i < pushed_; ++i)
        visitor_.apply(waiting_[i % depth]);
    }
  }

 private:
  static constexpr std::size_t depth = prefetches ? 128 : 0;

  Visitor& visitor_;
  std::size_t pushed_ = 0;
  std::array<Item, depth> waiting_;
};

/// What a visitor's read() sends to when the reading worker owns every target.
template <class Visitor>
class DirectOut {
 public:
  static constexpr bool hands_over = false;

  explicit DirectOut(Applier<Visitor>& applier) : applier_(applier) {}
  void send(Worker /*owner*/, const typename Visitor::Item& item) { applier_.push(item); }

 private:
  Applier<Visitor>& applier_;
};

/// What a visitor's read() sends to when another worker may own the target.
template <class Visitor>
class LaneOut {
  using Item = typename Visitor::Item;
  static_assert(std::is_trivially_copyable_v<Item> && alignof(Item) <= 64);

 public:
  static constexpr bool hands_over = true;

  LaneOut(Handover& handover, Worker worker, Applier<Visitor>& applier)
      : lanes_(handover.begin(worker, {&applier, apply, sizeof(Item)})),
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
  static void apply(void* applier, const void* first, const void* end) {
    for (const auto* item = static_cast<const Item*>(first); item != end; ++item) {
      static_cast<Applier<Visitor>*>(applier)->push(*item);
    }
  }

  Handover::Lane* lanes_;
  std::size_t workers_;
  Handover& handover_;
  Worker worker_;
};

}  // namespace spikemux::detail
