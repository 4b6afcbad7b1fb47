#include "simulator/engine/delivery/deliverer.hpp"

#include <algorithm>
#include <utility>

#include "simulator/engine/input/input_writer.hpp"

namespace spikemux::sim {
namespace {

constexpr std::size_t deliveries_between_relays = 32768;

/// Turns the deliveries that have arrived by step `now` into ones that add nothing.
void drop_arrived(DeliveryBatch& batch, Step now) {
  for (std::size_t i = 0; i < batch.size; ++i) {
    if (batch.sent[i] + batch.delays[i] > now) continue;
    batch.delays[i] = now + 1 - batch.sent[i];
    batch.weights[i] = 0;
    if (!batch.doubles.empty()) batch.doubles[i] = 0;
  }
}

}  // namespace

Deliverer::Deliverer(Network& network, Neurons& neurons, PendingInput& input, Worker worker,
                     const EngineOptions& options)
    : network_(network),
      neurons_(neurons),
      input_(input),
      worker_(worker),
      audit_(options.audit),
      transmitter_(network, worker, neurons.history(), options.audit),
      late_rows_(options.delivery.late_rows) {}

void Deliverer::read(SynapseType type, std::span<const RowSpike> rows) {
  if (!network_.row_types().is_late(type) || !late_rows_.has_room(rows.size())) return read_now(type, rows);
  late_rows_.keep({type, input_.now(), rows});
}

void Deliverer::read_now(SynapseType type, std::span<const RowSpike> rows) {
  if (!audit_ && network_.has_plain_weights(type))
    return add_rows(input_, worker_, network_.stores()[type], rows);
  transmitter_.transmit(type, rows, [this](DeliveryBatch& batch) { add_batch(input_, worker_, batch); });
}

bool Deliverer::catch_up() {
  if (due_.rows.empty()) due_ = late_rows_.take_due(max_step);
  if (due_.rows.empty()) {
    input_.add_ahead(worker_);
    return false;
  }
  std::size_t rows = 0;
  for (std::size_t synapses = 0; rows < due_.rows.size() && synapses < deliveries_between_relays;)
    synapses += due_.rows[rows++].count;
  read_now(due_.type, std::exchange(due_.rows, due_.rows.subspan(rows)).first(rows));
  return true;
}

bool Deliverer::work_ahead() { return neurons_.draw_ahead(worker_); }

void Deliverer::clear() {
  late_rows_.clear();
  due_ = {};
  transmitter_.set_digest(0);
}

void Deliverer::pass_again(std::span<const Volley> volleys) {
  if (volleys.empty()) return;
  const Digest digest = transmitter_.digest();
  constexpr std::size_t rows_at_once = 256;
  std::vector<RowSpike> rows;
  for (SynapseType type = 0; type < network_.stores().size(); ++type) {
    const auto pass_rows = [&] {
      transmitter_.transmit(type, rows, [&](DeliveryBatch& batch) {
        drop_arrived(batch, input_.now());
        add_batch(input_, worker_, batch);
      });
      rows.clear();
    };
    auto next = volleys.begin();
    network_.for_own_rows(worker_, type, [&](const Row& row) {
      if (next != volleys.end() && next->source < row.source)
        next = std::ranges::lower_bound(next, volleys.end(), row.source, {}, &Volley::source);
      for (auto volley = next; volley != volleys.end() && volley->source == row.source; ++volley) {
        for (std::uint32_t spike = 0; spike < volley->count; ++spike) {
          rows.push_back({row, volley->step});
          if (rows.size() == rows_at_once) pass_rows();
        }
      }
    });
    pass_rows();
  }
  transmitter_.set_digest(digest);
}

}  // namespace spikemux::sim
