// How a delivery gets from the worker that read its synapse to the one that owns its target.
//
// Each worker has a lane to each other. In a round, all fill their lanes, post how far they got, and apply
// what the others post to them. Lanes then swap their direction: a worker writes where it has just read, so
// it waits for no reader, and the lines are in its cache. An interval takes one or a few rounds. A full lane
// ends a round early, so a burst takes more rounds, and no more memory.
#pragma once

#include <array>
#include <cstddef>
#include <exception>
#include <functional>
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

  /// Why a worker that has slept so long for another should give up, if it should. All calls then throw that.
  using FindFailure = std::function<std::exception_ptr(Duration slept)>;

  Handover(Worker workers, std::uint64_t synapses, FindFailure find_failure);
  ~Handover();

  /// Once all workers have finished the last interval. Returns the worker's room by owner, each enough for an
  /// item.
  Room* begin(Worker worker, const Consumer& consumer);
  /// The worker has filled its room for `owner`. Returns once there is more.
  void make_room(Worker worker, Worker owner);
  /// Ends the round for a worker that has read all of the first `parts` of the spikes. Returns whether all
  /// did, so that none will wait for it until more come.
  bool pause(Worker worker, std::uint32_t parts);
  /// Applies items until all workers have called this. After an `error`, of the caller or of its consumer, it
  /// applies nothing more, but still keeps the others going and only then throws.
  void finish(Worker worker, std::exception_ptr error);
  /// After finish(): waits until all workers have called this.
  void meet(Worker worker);
  [[noreturn]] void refuse_owner(Worker owner) const;

  Worker workers() const { return workers_; }
  std::size_t bytes() const;
  /// What bytes() comes to with 8-byte items.
  static double bytes_for(Worker workers, double synapses);

 private:
  class Station;

  Worker workers_;
  std::uint64_t synapses_;
  FindFailure find_failure_;
  FirstFailure failure_;
  std::vector<Station> stations_;  // by worker
  LargeArray<std::byte> lanes_;
  alignas(64) std::atomic<std::uint64_t> full_round_ = 0;  // the last in which some lane got full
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
