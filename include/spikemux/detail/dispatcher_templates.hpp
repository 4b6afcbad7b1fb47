// The loops of Dispatcher::deliver, into which the host's callback is inlined. Included by dispatcher.hpp.
#pragma once

#include <cstring>

#include "spikemux/dispatcher.hpp"

namespace spikemux {

template <class Receive>
class Dispatcher::Visitor {
 public:
  using Item = Delivery;

  Visitor(const Dispatcher& dispatcher, Receive& receive)
      : types_(dispatcher.types_.data()), receive_(receive) {}

  template <class Out>
  void read(SynapseType type, std::span<const RowSpike> rows, Out& out) {
    const TypeInfo& info = types_[type];
    if constexpr (Out::hands_over) {
      SlotArray(info.owners.data()).for_each(rows, [&](const RowSpike row) {
        for (Slot slot = row.first; slot < row.first + row.count; ++slot) {
          out.send(info.owner_of(slot), {slot, row.step, type});
        }
      });
    } else {
      info.storage.for_each(rows, [&](const RowSpike row) {
        for (Slot slot = row.first; slot < row.first + row.count; ++slot) receive_(type, slot, row.step);
      });
    }
  }

  void prefetch(const Delivery& delivery) const { types_[delivery.type].storage.prefetch(delivery.slot); }
  void apply(const Delivery& delivery) { receive_(delivery.type, delivery.slot, delivery.step); }

 private:
  const TypeInfo* types_;
  Receive& receive_;
};

template <class Receive>
void Dispatcher::walk_own(std::span<const Pass> passes, Receive& receive) const {
  for (std::size_t i = 0; i < passes.size(); ++i) {
    if (i + rows_ahead < passes.size()) {
      types_[passes[i + rows_ahead].type].storage.prefetch(passes[i + rows_ahead].row.first);
    }
    const Pass pass = passes[i];
    for (Slot slot = pass.row.first; slot < pass.row.first + pass.row.count; ++slot) {
      for (std::uint32_t n = 0; n < pass.repeats; ++n) receive(pass.type, slot, pass.step);
    }
  }
}

template <class Receive>
void Dispatcher::walk_shared(Worker worker, std::span<const Pass> passes,
                             detail::DirectOut<Visitor<Receive>>& out) const {
  for (std::size_t i = 0; i < passes.size(); ++i) {
    if (i + 2 * rows_ahead < passes.size()) {
      prefetch(types_[passes[i + 2 * rows_ahead].type].owners.data() + passes[i + 2 * rows_ahead].row.first);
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
      for (std::uint32_t n = 0; n < pass.repeats; ++n) out.send(worker, {slot, pass.step, pass.type});
    }
  }
}

template <class Receive>
void Dispatcher::deliver(Worker worker, Receive&& receive) {
  check_all_placed();
  Visitor<Receive> visitor(*this, receive);
  if (order_ == Order::any) return exchange_.deliver(worker, visitor);

  collect(worker);
  if (!shared_rows_) return walk_own(passes_[worker].list, receive);
  detail::DirectOut<Visitor<Receive>> out(visitor);
  for (const Passes& part : passes_) walk_shared(worker, part.list, out);
  out.flush();
}

}  // namespace spikemux
