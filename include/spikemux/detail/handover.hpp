// How a delivery gets from the worker that read its synapse to the one that owns its target.
//
// Each pair of workers has a lane in each direction: a ring with one writer and one reader. Whenever a worker
// has filled a part of some lane, it posts how far it got in all of them, and applies what others have posted
// to it. So it waits only for room in a full lane, and at the end. A burst takes more laps, and no more
// memory.
#pragma once

#include <array>
#include <cstddef>
#include <exception>
#include <new>
#include <span>
#include <type_traits>
#include <utility>
#include <vector>

#include "spikemux/large_array.hpp"
#include "spikemux/prefetch.hpp"
#include "spikemux/workers.hpp"

namespace spikemux::detail {

class Handover {
 public:
  /// The part of a lane that its sender may fill before it calls make_room.
  struct Room {
    void* next = nullptr;
    void* end = nullptr;
  };

  /// Calls a visitor for the items from `first` up to `end`.
  struct Consumer {
    using Call = void (*)(void* visitor, const void* first, const void* end);
    void* visitor;
    Call prefetch;
    Call apply;
    std::size_t item_bytes;
  };

  Handover(Worker workers, std::uint64_t synapses);
  ~Handover();

  /// Before the workers start on an interval.
  void prepare();
  /// Returns the worker's room by owner, each enough for an item.
  Room* begin(Worker worker, const Consumer& consumer);
  /// The worker has filled its room for `owner`. Returns once there is more.
  void make_room(Worker worker, Worker owner);
  /// For a worker with nothing to read at present: posts all that it has sent, and applies what has come.
  void serve(Worker worker);
  /// Applies items until all workers have called this. After an `error`, of the caller or of its consumer, it
  /// applies nothing more, but still keeps the others going and only then throws.
  void finish(Worker worker, std::exception_ptr error);
  [[noreturn]] void refuse_owner(Worker owner) const;

  Worker workers() const { return workers_; }
  std::size_t bytes() const;
  /// What bytes() comes to with 8-byte items, if no interval has more than so many deliveries.
  static double bytes_for(Worker workers, double synapses, double deliveries);

 private:
  class Station;

  Worker workers_;
  std::vector<Station> stations_;  // by worker
  double deliveries_;              // that the lanes should take in one lap
  LargeArray<std::byte> lanes_;
  Barrier resizing_;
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
  DirectOut(const DirectOut&) = delete;
  DirectOut& operator=(const DirectOut&) = delete;

  void send(Worker /*owner*/, const Item& item) {
    if constexpr (Prefetching<Visitor>) {
      *next_ = item;
      if (++next_ == filling_ + batch_size) [[unlikely]] {
        turn();
      }
    } else {
      visitor_.apply(item);
    }
  }

  /// Once, at the end.
  void flush() {
    if constexpr (Prefetching<Visitor>) {
      turn();
      turn();
    }
  }

 private:
  static constexpr std::size_t batch_size = Prefetching<Visitor> ? 64 : 0;

  /// Prefetches for the new batch, all at once so that the page look-ups overlap, and applies the one before.
  void turn() {
    const std::span<const Item> filled(filling_, next_);
    for (const Item& item : filled) visitor_.prefetch(item);
    for (const Item& item : std::exchange(fetched_, filled)) visitor_.apply(item);
    next_ = filling_ = items_.data() + (filling_ == items_.data() ? batch_size : 0);
  }

  Visitor& visitor_;
  std::array<Item, 2 * batch_size> items_;
  Item* filling_ = items_.data();
  Item* next_ = filling_;
  std::span<const Item> fetched_;
};

/// What a visitor's read() sends to when another worker may own the target.
template <class Visitor>
class LaneOut {
  using Item = typename Visitor::Item;
  static_assert(std::is_trivially_copyable_v<Item> && alignof(Item) <= 64);

 public:
  static constexpr bool hands_over = true;

  LaneOut(Handover& handover, Worker worker, Visitor& visitor)
      : rooms_(handover.begin(worker, {&visitor, prefetch_all, apply_all, sizeof(Item)})),
        workers_(handover.workers()),
        handover_(handover),
        worker_(worker) {}

  void send(Worker owner, const Item& item) {
    if (owner >= workers_) [[unlikely]] {
      handover_.refuse_owner(owner);
    }
    Handover::Room& room = rooms_[owner];
    Item* const next = new (room.next) Item(item) + 1;
    room.next = next;
    // The lane's lines may still be in another core's cache.
    prefetch_to_write(reinterpret_cast<const std::byte*>(next) + 128);
    if (next == room.end) [[unlikely]] {
      handover_.make_room(worker_, owner);
    }
  }

 private:
  static std::span<const Item> items(const void* first, const void* end) {
    return {static_cast<const Item*>(first), static_cast<const Item*>(end)};
  }
  static void prefetch_all(void* visitor, const void* first, const void* end) {
    if constexpr (Prefetching<Visitor>) {
      for (const Item& item : items(first, end)) static_cast<Visitor*>(visitor)->prefetch(item);
    }
  }
  static void apply_all(void* its_visitor, const void* first, const void* end) {
    Visitor& visitor = *static_cast<Visitor*>(its_visitor);
    if constexpr (requires { visitor.apply_all(items(first, end)); }) {
      visitor.apply_all(items(first, end));
    } else {
      for (const Item& item : items(first, end)) visitor.apply(item);
    }
  }

  Handover::Room* rooms_;
  std::size_t workers_;
  Handover& handover_;
  Worker worker_;
};

}  // namespace spikemux::detail
