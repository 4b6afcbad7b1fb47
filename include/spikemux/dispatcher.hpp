// The simple way to take deliveries: one call for each, on the worker that owns the target.
//
// Make a Dispatcher after Exchange::assign_slots(), and call its place() and deliver() instead of the
// exchange's. All other calls go to the exchange as usual.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <span>
#include <type_traits>
#include <vector>

#include "spikemux/exchange.hpp"
#include "spikemux/large_array.hpp"
#include "spikemux/row_prefetch.hpp"

namespace spikemux {

enum class Order {
  any,  ///< Only that each synapse gets its spikes in step order.
  /// Each target gets its deliveries by step, then source, then type, then in the order of place(). If the
  /// application places each target's connections in one fixed order, no layout changes its floating-point
  /// sums.
  canonical,
};

class Dispatcher {
  struct Unlocated {};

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

  /// The same in two calls, and far faster where rows are short. `transmit(type, slot, step)` may run on any
  /// worker. It may read and change that synapse, and returns what the target needs: a trivially copyable
  /// item, best of 8 bytes. The target's worker then calls `apply(item)`, in the dispatcher's order. If
  /// given, `locate(item)` names an address to prefetch for that.
  template <class Transmit, class Apply, class Locate = Unlocated>
  void deliver_split(Worker worker, Transmit&& transmit, Apply&& apply, Locate&& locate = {});

  /// Beside the exchange's tables and buffers.
  std::size_t bytes() const;

 private:
  struct TypeInfo {
    SlotArray storage;
    /// A slot's worker, modulo 256. Kept only where any worker may read a row.
    LargeArray<std::uint8_t> owners;
    LargeArray<std::uint8_t> owners_high;  ///< The rest of it, if there are more than 256 workers.
  };
  class Owners;

  struct Delivery {
    Slot slot;
    Step step;
    SynapseType type;
  };

  /// `repeats` equal spikes through one row.
  struct Pass : RowSpike {
    SynapseType type;
    std::uint32_t repeats;
  };
  struct alignas(64) Passes {
    std::vector<Pass> list;
  };

  template <class Transmit>
  using ItemOf = std::decay_t<std::invoke_result_t<Transmit&, SynapseType, Slot, Step>>;
  template <class Apply, class Locate, class Item>
  class Stage;
  template <class Transmit, class Apply, class Locate>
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
  void walk_shared(Worker worker, Receive& receive) const;
  template <class Receive>
  void deliver_in_order(Worker worker, Receive&& receive);
  auto locate_synapse() const {
    return [types = types_.data()](const Delivery& delivery) {
      return types[delivery.type].storage.at(delivery.slot);
    };
  }

  Exchange& exchange_;
  Order order_;
  bool shared_rows_;
  std::vector<TypeInfo> types_;
  std::vector<Passes> passes_;  // by worker
  std::atomic<Slot> unplaced_{0};
};

/// For an application that keeps its connections in an order of its own. It names each with a handle, such as
/// an index, which takes memory for every synapse and is handed back in place of the slot.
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
    dispatcher_.deliver_split(worker, look_up(), pass_to(receive));
  }

  /// The same, and faster: some dozen deliveries ahead, it prefetches the address that `locate(type, handle)`
  /// gives.
  template <class Receive, class Locate>
  void deliver(Worker worker, Receive&& receive, Locate&& locate) {
    dispatcher_.deliver_split(worker, look_up(), pass_to(receive), [&](const Delivery& delivery) {
      return locate(delivery.type, delivery.handle);
    });
  }

  std::size_t bytes() const {
    std::size_t total = dispatcher_.bytes();
    for (const LargeArray<Handle>& handles : handles_) total += handles.bytes();
    return total;
  }

 private:
  struct Delivery {
    Handle handle;
    SynapseType type;
    Step step;
  };

  auto look_up() const {
    return [handles = handles_.data()](SynapseType type, Slot slot, Step step) {
      return Delivery{handles[type][slot], type, step};
    };
  }
  template <class Receive>
  static auto pass_to(Receive& receive) {
    return [&receive](const Delivery& delivery) { receive(delivery.type, delivery.handle, delivery.step); };
  }

  Dispatcher dispatcher_;
  std::vector<LargeArray<Handle>> handles_;  // by type, then slot
};

}  // namespace spikemux

#include "spikemux/detail/dispatcher_templates.hpp"
