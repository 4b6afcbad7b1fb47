// The loops of Dispatcher::deliver, into which the application's callbacks are inlined. Included by
// dispatcher.hpp.
#pragma once

#include <bit>
#include <cstring>
#include <type_traits>

#include "spikemux/dispatcher.hpp"

namespace spikemux {

/// Reads one type's owners.
class Dispatcher::Owners {
 public:
  /// The arrays go on for so many bytes past the last slot.
  static constexpr std::size_t slack = 64;

  explicit Owners(const TypeInfo& info) : low_(info.owners.data()), high_(info.owners_high.data()) {}

  SlotArray array() const { return SlotArray(low_); }
  Worker of(Slot slot) const { return low_[slot] + (high_ != nullptr ? high_[slot] * 256 : 0); }

  /// Calls `use(slot)` for those of a row's slots that are `worker`'s.
  template <class Use>
  void for_each_of(Worker worker, const Row& row, Use&& use) const {
    for (Slot first = row.first, end = first + row.count; first < end; first += 64) {
      std::uint64_t own =
          matches(low_ + first, worker % 256) & ~std::uint64_t{0} >> (64 - std::min<Slot>(end - first, 64));
      if (high_ != nullptr) own &= matches(high_ + first, worker / 256);
      for (; own != 0; own &= own - 1) use(first + std::countr_zero(own));
    }
  }

 private:
  /// One bit for each of 64 bytes.
  static std::uint64_t matches(const std::uint8_t* bytes, std::uint8_t value) {
    using Bytes16 = std::uint8_t __attribute__((vector_size(16)));
    constexpr Bytes16 bit_of_byte{1, 2, 4, 8, 16, 32, 64, 128, 1, 2, 4, 8, 16, 32, 64, 128};
    constexpr std::uint64_t sum_bytes = 0x0101010101010101;
    std::uint64_t mask = 0;
    for (unsigned at = 0; at < 64; at += 16) {
      Bytes16 part;
      std::memcpy(&part, bytes + at, sizeof part);
      const auto halves = std::bit_cast<std::array<std::uint64_t, 2>>((part == value) & bit_of_byte);
      mask |= (halves[0] * sum_bytes >> 56 | halves[1] * sum_bytes >> 56 << 8) << at;
    }
    return mask;
  }

  const std::uint8_t* low_;
  const std::uint8_t* high_;
};

/// The owner's half of a visitor.
template <class Apply, class Locate, class ItsItem>
class Dispatcher::Stage {
 public:
  using Item = ItsItem;

  Stage(Apply& apply, Locate& locate) : apply_(apply), locate_(locate) {}

  void prefetch(const Item& item) const requires(!std::is_same_v<Locate, Unlocated>) {
    spikemux::prefetch(locate_(item));
  }
  void apply(const Item& item) const { apply_(item); }

 private:
  Apply& apply_;
  Locate& locate_;
};

template <class Transmit, class Apply, class Locate>
class Dispatcher::Visitor : public Stage<Apply, Locate, ItemOf<Transmit>> {
 public:
  Visitor(const Dispatcher& dispatcher, Transmit& transmit, Apply& apply, Locate& locate)
      : Stage<Apply, Locate, ItemOf<Transmit>>(apply, locate),
        types_(dispatcher.types_.data()),
        transmit_(transmit) {}

  template <class Out>
  void read(SynapseType type, std::span<const RowSpike> rows, Out& out) {
    const Owners owners(types_[type]);
    SlotArray array = types_[type].storage;
    if constexpr (std::is_same_v<ItemOf<Transmit>, Delivery>) {
      array = owners.array();  // only the owner will read the synapse
    } else if constexpr (Out::hands_over) {
      for (const Row& row : rows) owners.array().prefetch_ends(row);
    }
    for_each_prefetched(rows, array, [&](const RowSpike row) {
      for (Slot slot = row.first; slot < row.first + row.count; ++slot) {
        out.send(Out::hands_over ? owners.of(slot) : 0, transmit_(type, slot, row.step));
      }
    });
  }

 private:
  const TypeInfo* types_;
  Transmit& transmit_;
};

template <class Receive>
void Dispatcher::walk_own(std::span<const Pass> passes, Receive& receive) const {
  const auto synapses_of = [&](const Pass& pass) { return types_[pass.type].storage; };
  for_each_prefetched(passes, synapses_of, [&](const Pass pass) {
    for (Slot slot = pass.first; slot < pass.first + pass.count; ++slot) {
      for (std::uint32_t n = 0; n < pass.repeats; ++n) receive(pass.type, slot, pass.step);
    }
  });
}

template <class Receive>
void Dispatcher::walk_shared(Worker worker, Receive& receive) const {
  auto apply = [&](const Delivery& delivery) { receive(delivery.type, delivery.slot, delivery.step); };
  auto locate = locate_synapse();
  Stage<decltype(apply), decltype(locate), Delivery> stage(apply, locate);
  detail::DirectOut out(stage);
  const auto owners_of = [&](const Pass& pass) { return Owners(types_[pass.type]).array(); };
  for (const Passes& part : passes_) {
    for_each_prefetched<Pass>(part.list, owners_of, [&](const Pass pass) {
      Owners(types_[pass.type]).for_each_of(worker, pass, [&](Slot slot) {
        for (std::uint32_t n = 0; n < pass.repeats; ++n) out.send(worker, {slot, pass.step, pass.type});
      });
    });
  }
  out.flush();
}

template <class Receive>
void Dispatcher::deliver_in_order(Worker worker, Receive&& receive) {
  collect(worker);
  if (shared_rows_) return walk_shared(worker, receive);
  walk_own(passes_[worker].list, receive);
}

template <class Transmit, class Apply, class Locate>
void Dispatcher::deliver_split(Worker worker, Transmit&& transmit, Apply&& apply, Locate&& locate) {
  check_all_placed();
  Visitor<std::remove_reference_t<Transmit>, std::remove_reference_t<Apply>, std::remove_reference_t<Locate>>
      visitor(*this, transmit, apply, locate);
  if (order_ == Order::any) {
    exchange_.deliver(worker, visitor);
    return;
  }

  detail::DirectOut out(visitor);
  deliver_in_order(
      worker, [&](SynapseType type, Slot slot, Step step) { out.send(worker, transmit(type, slot, step)); });
  out.flush();
}

template <class Receive>
void Dispatcher::deliver(Worker worker, Receive&& receive) {
  if (shared_rows_ && order_ == Order::any) {
    return deliver_split(
        worker,
        [](SynapseType type, Slot slot, Step step) {
          return Delivery{slot, step, type};
        },
        [&](const Delivery& delivery) { receive(delivery.type, delivery.slot, delivery.step); },
        locate_synapse());
  }
  // Here the owner reads the rows itself, so nothing is left to hand over.
  struct Nothing {};
  const auto receive_now = [&](SynapseType type, Slot slot, Step step) {
    receive(type, slot, step);
    return Nothing{};
  };
  deliver_split(worker, receive_now, [](Nothing) {});
}

}  // namespace spikemux
