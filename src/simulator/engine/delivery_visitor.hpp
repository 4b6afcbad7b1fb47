// What the exchange calls to deliver: reads rows of synapses, and adds to the pending input.
#pragma once

#include "simulator/engine/pending_input.hpp"
#include "simulator/engine/row_prefetcher.hpp"
#include "simulator/engine/transmitter.hpp"

namespace spikemux::sim {

template <PendingInput::Form form>
class DeliveryVisitor {
 public:
  using Item = Delivery;

  DeliveryVisitor(Network& network, Transmitter& transmitter, PendingInput& input)
      : network_(network), transmitter_(transmitter), adder_(input) {}

  template <class Out>
  void read(SynapseType type, std::span<const RowSpike> rows, Out& out) {
    if (transmitter_.needed_for(type)) {
      read_transmitted(type, rows, out);
    } else {
      read_records(network_.stores()[type], rows, out);
    }
  }

  void apply(const Delivery& delivery) { adder_.add(delivery); }

 private:
  /// Short enough that prefetches are spread evenly over the work.
  static constexpr std::uint32_t slots_per_prefetch = 64;
  static constexpr std::uint32_t prefetch_lead_slots = 320;

  /// Returns send(cells, address, weight), which holds copies of all that it needs.
  template <class Out>
  auto sender(Out& out) const {
    if constexpr (Out::hands_over) {
      const InputGeometry& geometry = network_.geometry();
      return [&out, shift = geometry.owner_shift, mask = ~0U >> (32 - 8 * geometry.address_bytes)](
                 const CellTable::View& cells, std::uint32_t address, float weight) {
        out.send((address & mask) >> shift, Delivery{cells.cell(address, weight), weight});
      };
    } else {
      return [adder = adder_](const CellTable::View& cells, std::uint32_t address, float weight) {
        adder.add({cells.cell(address, weight), weight});
      };
    }
  }

  template <class Out>
  void read_records(const SynapseStore& store, std::span<const RowSpike> rows, Out& out) {
    const auto send = sender(out);
    const std::size_t record_bytes = store.record_bytes();
    RowPrefetcher prefetcher(rows, store.record(0), record_bytes, prefetch_lead_slots);
    for (const RowSpike& row : rows) {
      const CellTable::View cells = network_.cells().sent_at(row.step);
      const std::byte* record = store.record(row.first);
      for (std::uint32_t left = row.count; left > 0;) {
        const std::uint32_t count = std::min(left, slots_per_prefetch);
        left -= count;
        prefetcher.advance(count);
        for (const std::byte* end = record + count * record_bytes; record != end; record += record_bytes) {
          send(cells, SynapseStore::address_after_weight(record), SynapseStore::weight_in(record));
        }
      }
    }
  }

  template <class Out>
  void read_transmitted(SynapseType type, std::span<const RowSpike> rows, Out& out) {
    const auto send = sender(out);
    SynapseStore& store = network_.stores()[type];
    const std::span<const RowSpike> none;
    RowPrefetcher records(rows, store.record(0), store.record_bytes(), Transmitter::batch_synapses);
    RowPrefetcher learned(learns(store.type()) ? rows : none, store.learned(0), sizeof(double),
                          Transmitter::batch_synapses);
    if (has_trace(store.type())) {
      for (const RowSpike& row : rows) prefetch(&store.traces()[row.id]);
    }
    while (!rows.empty()) {
      const std::span<const RowSpike> batch = transmitter_.transmit(type, rows);
      const std::uint32_t* address = transmitter_.addresses();
      const float* weight = transmitter_.weights();
      for (const RowSpike& row : batch) {
        const CellTable::View cells = network_.cells().sent_at(row.step);
        for (std::uint32_t left = row.count; left > 0;) {
          const std::uint32_t count = std::min(left, slots_per_prefetch);
          left -= count;
          records.advance(count);
          learned.advance(count);
          for (const float* end = weight + count; weight != end; ++weight) send(cells, *address++, *weight);
        }
      }
    }
  }

  Network& network_;
  Transmitter& transmitter_;
  PendingInput::Adder<form> adder_;
};

}  // namespace spikemux::sim
