#include "simulator/engine/delivery/deliverer.hpp"

#include <algorithm>
#include <utility>

#include "simulator/engine/input/input_writer.hpp"

namespace spikemux::sim {

Deliverer::Deliverer(Network& network, Neurons& neurons, PortInputs& input, LateRows& late_rows,
                     Worker worker, bool audit)
    : network_(network),
      neurons_(neurons),
      input_(input),
      worker_(worker),
      audit_(audit),
      transmitter_(
          network, worker, neurons.history(), audit,
          [this](SynapseType type, DeliveryBatch& batch) { add_batch(input_of(type), worker_, batch); }),
      late_rows_(late_rows) {}

void Deliverer::read(SynapseType type, std::span<const RowSpike> rows) {
  if (!network_.row_types().is_late(type) || !late_rows_.keep(worker_, type, rows)) read_now(type, rows);
}

void Deliverer::read_now(SynapseType type, std::span<const RowSpike> rows, const Arrival* arrivals,
                         Step longest_delay) {
  if (!audit_ && network_.has_plain_weights(type))
    return add_rows(input_of(type), worker_, network_.stores()[type], rows,
                    network_.first_target(worker_, type, rows), longest_delay);
  transmitter_.transmit(type, rows, arrivals);
}

bool Deliverer::keep_rows(SynapseType type, Interval delays, std::span<const RowSpike> rows) {
  const std::uint32_t tile = network_.first_target(worker_, type, rows) >> network_.geometry().tile_bits;
  return input_of(type).keep_rows(tile, network_.stores()[type], delays, rows);
}

bool Deliverer::catch_up() {
  const LateRows::Due due = late_rows_.claim(worker_);
  if (due.rows.empty()) {
    input_.add_ahead(worker_);
    return false;
  }
  read_now(due.type, due.rows);
  return true;
}

bool Deliverer::work_ahead() { return neurons_.draw_ahead(worker_); }

void Deliverer::clear() {
  late_rows_.clear(worker_);
  transmitter_.clear();
}

}  // namespace spikemux::sim
