// The simple way to take deliveries: one call for each, on the worker that owns the target.
//
// Make a Dispatcher after Exchange::assign_slots(), and call its place() and deliver() instead of the
// exchange's. All other calls go to the exchange as usual.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <span>
#include <vector>

#include "spikemux/exchange.hpp"
#include "spikemux/large_array.hpp"
#include "spikemux/row_prefetch.hpp"

namespace spikemux {

enum class Order {
  any,  ///< Only that each synapse gets its spikes in step order.
  /// Each target gets its deliveries by step, then source, then type, then in the order of place(). If the
  /// host places each target's connections in one fixed order, no layout changes its floating-point sums.
  canonical,
};

class Dispatcher {
 public:
  explicit Dispatcher(Exchange& exchange, Order order = Order::any);

  /// As Exchange::place.
  void place(Thread thread, SynapseType type, std::span<const SourceId> sources, std::span<Slot> slots);

  /// Optional, and faster: says where the synapses of `type` lie, by slot, so that
  /// they are in the cache when they are needed.
  template <class Synapse>
  void prefetch_from(SynapseType type, const Synapse* synapses) {
    type_at(type).storage = SlotArray(synapses);
  }

  /// As Exchange::deliver. Calls `receive(type, slot, step)`, with the step at which the source fired.
  template <class Receive>
  void deliver(Worker worker, Receive&& receive);

  /// Beside the exchange's tables and buffers.
  std::size_t bytes() const;

 private:
  /// A slot's worker, modulo 256. Kept only where any worker may read a row.
  using Owner = std::uint8_t;
  struct TypeInfo {
    SlotArray storage;
    LargeArray<Owner> owners;
    LargeArray<Owner> owners_high;  ///< The rest of it, if there are more than 256 workers.

    Worker owner_of(Slot slot) const {
      return owners[slot] + (owners_high.bytes() > 0 ? owners_high[slot] * 256 : 0);
    }
  };

  struct Delivery {
    Slot slot;
    Step step;
    SynapseType type;
  };

  /// `repeats` equal spikes through one row.
  struct Pass {
    Row row;
    Step step;
    SynapseType type;
    std::uint32_t repeats;
  };
  struct alignas(64) Passes {
    std::vector<Pass> list;
  };

  static constexpr std::size_t rows_ahead = 8;

  template <class Receive>
  class Visitor;
  class Collector;

  TypeInfo& type_at(SynapseType type);
  void check_all_placed() const;
  /// Leaves the interval's passes in `passes_`, in canonical order: each worker's own, or if rows are shared,
  /// consecutive parts of them all.
  void collect(Worker worker);
  template <class Receive>
  void walk_own(std::span<const Pass> passes, Receive& receive) const;
  template <class Receive>
  void walk_shared(Worker worker, std::span<const Pass> passes,
                   detail::DirectOut<Visitor<Receive>>& out) const;

  Exchange& exchange_;
  Order order_;
  bool shared_rows_;
  std::vector<TypeInfo> types_;
  std::vector<Passes> passes_;  // by worker
  std::atomic<Slot> unplaced_{0};
  Barrier sorted_;
};

/// For a host that keeps its connections in an order of its own. It names each with a handle, such as an
/// index, which takes memory for every synapse and is handed back in place of the slot.
template <Plain Handle = std::uint32_t>
class OwnOrderDispatcher {
 public:
  explicit OwnOrderDispatcher(Exchange& exchange, Order order = Order::any) : dispatcher_(exchange, order) {
    for (SynapseType type = 0; type < exchange.options().synapse_types; ++type) {
      dispatcher_.prefetch_from(type, handles_.emplace_back(exchange.slot_count(type)).data());
    }
  }

  void place(Thread thread, SynapseType type, std::span<const SourceId> sources,
             std::span<const Handle> handles) {
    if (handles.size() != sources.size()) throw UsageError("place() needs one handle for each source");
    std::array<Slot, 1024> slots;
    for (std::size_t first = 0; first < sources.size(); first += slots.size()) {
      const std::size_t count = std::min(slots.size(), sources.size() - first);
      dispatcher_.place(thread, type, sources.subspan(first, count), std::span(slots).first(count));
      for (std::size_t i = 0; i < count; ++i) handles_[type][slots[i]] = handles[first + i];
    }
  }

  /// Calls `receive(type, handle, step)`.
  template <class Receive>
  void deliver(Worker worker, Receive&& receive) {
    dispatcher_.deliver(
        worker, [&](SynapseType type, Slot slot, Step step) { receive(type, handles_[type][slot], step); });
  }

  /// The same, and faster: some dozen deliveries ahead, it prefetches the address that `locate(type, handle)`
  /// gives.
  template <class Receive, class Locate>
  void deliver(Worker worker, Receive&& receive, Locate&& locate) {
    struct Stage {
      struct Item {
        Handle handle;
        SynapseType type;
        Step step;
      };
      void prefetch(const Item& item) { spikemux::prefetch(locate(item.type, item.handle)); }
      void apply(const Item& item) { receive(item.type, item.handle, item.step); }

      Receive& receive;
      Locate& locate;
    } stage{receive, locate};
    detail::DirectOut<Stage> out(stage);
    deliver(worker, [&](SynapseType type, const Handle& handle, Step step) {
      out.send(worker, {handle, type, step});
    });
    out.flush();
  }

  std::size_t bytes() const {
    std::size_t total = dispatcher_.bytes();
    for (const LargeArray<Handle>& handles : handles_) total += handles.bytes();
    return total;
  }

 private:
  Dispatcher dispatcher_;
  std::vector<LargeArray<Handle>> handles_;  // by type, then slot
};

}  // namespace spikemux

#include "spikemux/detail/dispatcher_templates.hpp"
