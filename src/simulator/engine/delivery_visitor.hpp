// What the exchange calls to deliver: passes rows through their synapses, and adds to the pending input.
#pragma once

#include "simulator/engine/pending_input.hpp"
#include "simulator/engine/transmitter.hpp"

namespace spikemux::sim {

class DeliveryVisitor {
 public:
  using Item = Delivery;

  DeliveryVisitor(const InputGeometry& geometry, Transmitter& transmitter, PendingInput& input)
      : geometry_(geometry), transmitter_(transmitter), input_(input) {}

  template <class Out>
  void read(SynapseType type, std::span<const RowSpike> rows, Out& out) {
    transmitter_.transmit(type, rows, [&](const DeliveryBatch& batch) {
      if constexpr (Out::hands_over) {
        const unsigned owner_shift = geometry_.owner_shift;
        const std::uint32_t* addresses = batch.addresses.data();
        const Cell* cells = batch.cells.data();
        const float* weights = batch.weights.data();
        for (std::size_t i = 0, size = batch.size; i < size; ++i) {
          out.send(addresses[i] >> owner_shift, Delivery{cells[i], weights[i]});
        }
      } else {
        input_.add(batch);
      }
    });
  }

  void prefetch(const Delivery& delivery) const { input_.prefetch(delivery); }
  void apply(const Delivery& delivery) { input_.add(delivery); }
  void apply_all(std::span<const Delivery> deliveries) { input_.add(deliveries); }

 private:
  const InputGeometry& geometry_;
  Transmitter& transmitter_;
  PendingInput& input_;
};

}  // namespace spikemux::sim
