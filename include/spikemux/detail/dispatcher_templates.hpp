// The loops of Dispatcher::deliver, into which the host's callback is inlined. Included by dispatcher.hpp.
#pragma once

#include <cstring>

#include "spikemux/dispatcher.hpp"

namespace spikemux {

/// Holds scattered deliveries back, in order, while their synapses are fetched.
template <class Receive>
class Dispatcher::Pipeline {
 public:
  Pipeline(const Dispatcher& dispatcher, Receive& receive)
      : types_(dispatcher.types_.data()), receive_(receive) {}

  void push(const Delivery& delivery) {
    types_[delivery.type].storage.prefetch(delivery.slot);
    Delivery& place = waiting_[pushed_ % depth];
    if (pushed_++ >= depth) pass_on(place);
    place = delivery;
  }

  void flush() {
    for (std::size_t i = pushed_ - std::min(pushed_, depth); i < pushed_; ++i) pass_on(waiting_[i % depth]);
  }

 private:
  static constexpr std::size_t depth = 64;

  void pass_on(const Delivery& delivery) { receive_(delivery.type, delivery.slot, delivery.step); }

  const TypeInfo* types_;
  Receive& receive_;
  std::size_t pushed_ = 0;
  std::array<Delivery, depth> waiting_;
};

template <class Receive>
class Dispatcher::AnyOrder {
 public:
  using Item = Delivery;

  AnyOrder(const Dispatcher& dispatcher, Receive& receive, Pipeline<Receive>& pipeline)
      : dispatcher_(dispatcher), receive_(receive), pipeline_(pipeline) {}

  template <class Out>
  void read(SynapseType type, std::span<const RowSpike> rows, Out& out) {
    const TypeInfo& info = dispatcher_.types_[type];
    const Storage storage = Out::hands_over ? info.owner_storage() : info.storage;
    for (const Row& row : rows.first(std::min(rows.size(), rows_ahead))) storage.prefetch(row);
    for (std::size_t i = 0; i < rows.size(); ++i) {
      if (i + rows_ahead < rows.size()) storage.prefetch(rows[i + rows_ahead]);
      const RowSpike row = rows[i];
      for (Slot slot = row.first; slot < row.first + row.count; ++slot) {
        if constexpr (Out::hands_over) {
          out.send(info.owner_of(slot), {slot, row.step, type});
        } else {
          receive_(type, slot, row.step);
        }
      }
    }
  }

  void apply(const Delivery& delivery) { pipeline_.push(delivery); }

 private:
  const Dispatcher& dispatcher_;
  Receive& receive_;
  Pipeline<Receive>& pipeline_;
};

template <class Receive>
void Dispatcher::walk_own(std::span<const Pass> passes, Receive& receive) const {
  for (std::size_t i = 0; i < passes.size(); ++i) {
    if (i + rows_ahead < passes.size()) {
      types_[passes[i + rows_ahead].type].storage.prefetch(passes[i + rows_ahead].row);
    }
    const Pass pass = passes[i];
    for (Slot slot = pass.row.first; slot < pass.row.first + pass.row.count; ++slot) {
      for (std::uint32_t n = 0; n < pass.repeats; ++n) receive(pass.type, slot, pass.step);
    }
  }
}

template <class Receive>
void Dispatcher::walk_shared(Worker worker, std::span<const Pass> passes, Pipeline<Receive>& pipeline) const {
  for (std::size_t i = 0; i < passes.size(); ++i) {
    if (i + 2 * rows_ahead < passes.size()) {
      types_[passes[i + 2 * rows_ahead].type].owner_storage().prefetch(passes[i + 2 * rows_ahead].row);
    }
    const Pass& pass = passes[i];
    const TypeInfo& info = types_[pass.type];
    const Owner* const end = info.owners.data() + pass.row.first + pass.row.count;
    const auto find = [&](const Owner* from) {
      return static_cast<const Owner*>(std::memchr(from, static_cast<Owner>(worker), end - from));
    };
    for (const Owner* at = find(end - pass.row.count); at != nullptr; at = find(at + 1)) {
      const Slot slot = at - info.owners.data();
      if (info.owner_of(slot) != worker) continue;
      for (std::uint32_t n = 0; n < pass.repeats; ++n) pipeline.push({slot, pass.step, pass.type});
    }
  }
}

template <class Receive>
void Dispatcher::deliver(Worker worker, Receive&& receive) {
  Pipeline<Receive> pipeline(*this, receive);
  if (order_ == Order::any) {
    AnyOrder<Receive> visitor(*this, receive, pipeline);
    exchange_.deliver(worker, visitor);
  } else {
    collect(worker);
    if (!shared_rows_) return walk_own(passes_[worker].list, receive);
    for (const Passes& part : passes_) walk_shared(worker, part.list, pipeline);
  }
  pipeline.flush();
}

}  // namespace spikemux
