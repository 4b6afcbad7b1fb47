#include "simulator/engine/deliverer.hpp"

#include <algorithm>

namespace spikemux::sim {

Deliverer::Deliverer(Network& network, Worker worker, Transmitter& transmitter, PendingInput& input)
    : network_(network),
      worker_(worker),
      transmitter_(transmitter),
      input_(input),
      later_(network.plan().most_later_rows) {}

void Deliverer::read_own(SynapseType type, std::span<const RowSpike> rows) {
  const DeliveryPlan& plan = network_.plan();
  const Interval first_piece{input_.now() + 1, input_.now() + plan.first_piece_steps};
  read_pieces(type, rows, plan.by_pieces[type] && later_.has_room(rows.size()) ? first_piece : whenever);
}

bool Deliverer::read_due_rows() {
  const auto [type, read_through, rows] = later_.take_due(input_.now() + network_.geometry().min_delay);
  if (rows.empty()) return false;
  const Interval in_ring{read_through + 1, input_.now() + network_.plan().ring.steps};
  read_pieces(type, rows, repays_a_visit(type, rows, in_ring) ? in_ring : whenever);
  return true;
}

bool Deliverer::repays_a_visit(SynapseType type, std::span<const RowSpike> rows, Interval arrivals) const {
  if (arrivals.last < arrivals.first) return false;
  constexpr std::size_t sampled_rows = 16;
  const DelayShares& delays = network_.stores()[type].delays();
  double beyond_shortest = 0;
  for (std::size_t i = 0; i < rows.size(); i += rows.size() / sampled_rows + 1)
    beyond_shortest +=
        rows[i].count * double{delays.share(rows[i].step, arrivals)} - network_.plan().shortest_piece;
  return beyond_shortest >= 0;
}

void Deliverer::read_pieces(SynapseType type, std::span<const RowSpike> rows, Interval arrivals) {
  Step last_sent = 0;
  for (const RowSpike& row : rows) last_sent = std::max(last_sent, row.step);
  const Step latest = last_sent + network_.stores()[type].format().max_delay;
  const Step last_arrival = std::min(latest, arrivals.last);
  const std::span<const RowSpike> rests =
      transmitter_.transmit(type, rows, latest <= arrivals.last ? whenever : arrivals,
                            [this, last_arrival](DeliveryBatch& batch) { input_.add(batch, last_arrival); });
  later_.keep({type, arrivals.last, rests});
}

void Deliverer::finish_rows() {
  for (LaterRows::Batch due = later_.take_due(whenever.last); !due.rows.empty();
       due = later_.take_due(whenever.last)) {
    read_pieces(due.type, due.rows, whenever);
  }
}

void Deliverer::pass_again(std::span<const Volley> volleys) {
  if (volleys.empty()) return;
  const InputGeometry& geometry = network_.geometry();
  const Worker owner = network_.hands_over() ? worker_ : 0;
  const Digest digest = transmitter_.digest();
  const auto add_pending = [&](DeliveryBatch& batch) {
    deliver_as_floats(batch, [&] {
      for (std::size_t i = 0; i < batch.size; ++i) {
        const std::uint32_t address = batch.addresses[i];
        const Step arrival = batch.sent[i] + geometry.delay(address);
        if (arrival > input_.now() && geometry.owner(address) == owner)
          input_.queue(arrival, geometry.index(address), batch.weights[i]);
      }
    });
  };
  constexpr std::size_t rows_at_once = 256;
  std::vector<RowSpike> rows;
  for (SynapseType type = 0; type < network_.stores().size(); ++type) {
    const auto pass_rows = [&] {
      transmitter_.transmit(type, rows, whenever, add_pending);
      rows.clear();
    };
    auto next = volleys.begin();
    network_.exchange().for_each_row(worker_, type, [&](const Row& row) {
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
