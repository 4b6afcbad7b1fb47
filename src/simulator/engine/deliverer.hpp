// The exchange's visitor: passes one worker's rows through their synapses into the pending input.
//
// Where the plan says so, a new spike's row is read only as far as the next update needs. The rest waits in
// LaterRows, and catch_up() reads it while the next exchange is under way.
#pragma once

#include "simulator/engine/double_weights.hpp"
#include "simulator/engine/pending_input.hpp"
#include "simulator/engine/spikes_in_flight.hpp"
#include "simulator/engine/transmitter.hpp"
#include "spikemux/later_rows.hpp"

namespace spikemux::sim {

class Deliverer {
 public:
  using Item = Delivery;

  Deliverer(Network& network, Worker worker, Transmitter& transmitter, PendingInput& input);

  template <class Out>
  void read(SynapseType type, std::span<const RowSpike> rows, Out& out) {
    if constexpr (Out::hands_over) {
      transmitter_.transmit(type, rows, whenever, [&](DeliveryBatch& batch) {
        input_.locate(batch);
        const unsigned owner_shift = network_.geometry().owner_shift;
        const std::uint32_t* addresses = batch.addresses.data();
        const Cell* cells = batch.cells.data();
        const float* weights = batch.weights.data();
        deliver_as_floats(batch, [=, size = batch.size, &out] {
          for (std::size_t i = 0; i < size; ++i)
            out.send(addresses[i] >> owner_shift, Delivery{cells[i], weights[i]});
        });
      });
    } else {
      read_own(type, rows);
    }
  }
  void prefetch(const Delivery& delivery) const { input_.prefetch(delivery); }
  void apply(const Delivery& delivery) { input_.add({&delivery, 1}); }
  void apply_all(std::span<const Delivery> deliveries) { input_.add(deliveries); }
  template <class Out>
  bool catch_up(Out& /*out*/) {
    return read_due_rows();
  }

  /// Reads all that was kept for later.
  void finish_rows();
  /// Adds the input that these spikes, which are sorted by source, have still to bring this worker's neurons.
  /// It counts in no digest.
  void pass_again(std::span<const Volley> volleys);
  void clear() { later_.clear(); }

  std::size_t bytes() const { return later_.bytes(); }

 private:
  void read_own(SynapseType type, std::span<const RowSpike> rows);
  bool read_due_rows();
  /// Keeps what arrives after `arrivals` for later.
  void read_pieces(SynapseType type, std::span<const RowSpike> rows, Interval arrivals);
  /// Whether the rows have enough synapses for `arrivals` to be worth a visit of their own.
  bool repays_a_visit(SynapseType type, std::span<const RowSpike> rows, Interval arrivals) const;

  Network& network_;
  Worker worker_;
  Transmitter& transmitter_;
  PendingInput& input_;
  LaterRows later_;
};

}  // namespace spikemux::sim
