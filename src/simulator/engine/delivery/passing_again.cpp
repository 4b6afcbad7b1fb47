#include "simulator/engine/delivery/passing_again.hpp"

#include <algorithm>
#include <utility>

#include "simulator/engine/delivery/transmitter.hpp"
#include "simulator/engine/input/input_writer.hpp"

namespace spikemux::sim {
namespace {

constexpr std::size_t rows_at_once = 256;

/// The exchange looks up only new spikes, so this goes through all rows.
void pass_rows_of_exchange(Network& network, Worker worker, std::span<const Volley> volleys,
                           Transmitter& transmitter) {
  std::vector<RowSpike> rows;
  for (SynapseType type = 0; type < network.stores().size(); ++type) {
    if (!can_pass_again(network.stores()[type].type())) continue;
    const auto pass = [&] {
      transmitter.transmit_again(type, rows);
      rows.clear();
    };
    auto next = volleys.begin();
    SourceId last_source = 0;
    network.for_own_rows(worker, type, [&](const Row& row) {
      if (row.source < std::exchange(last_source, row.source)) next = volleys.begin();
      if (next != volleys.end() && next->source < row.source)
        next = std::ranges::lower_bound(next, volleys.end(), row.source, {}, &Volley::source);
      for (auto volley = next; volley != volleys.end() && volley->source == row.source; ++volley) {
        for (std::uint32_t spike = 0; spike < volley->count; ++spike) {
          rows.push_back({row, volley->step});
          if (rows.size() == rows_at_once) pass();
        }
      }
    });
    pass();
  }
}

/// Takes one of so many `parts` of each feed's volleys.
void pass_rows_of_block(Network& network, std::uint32_t block, std::size_t part, std::size_t parts,
                        std::span<const Volley> volleys, Step now, Transmitter& transmitter) {
  std::vector<Spike> spikes;
  std::vector<RowSpike> rows(rows_at_once);
  const RowIndex* next_index = network.blocks()->indices(block).data();
  for (const Feed& feed : network.blocks()->feeds(block)) {
    const RowIndex& index = *next_index++;
    if (!can_pass_again(network.stores()[feed.type].type())) continue;
    const auto pass = [&] {
      transmitter.transmit_again(feed.type, {rows.data(), index.look_up(spikes, 0, rows.data())});
      spikes.clear();
    };
    const std::span all(std::ranges::lower_bound(volleys, index.sources().first, {}, &Volley::source),
                        std::ranges::lower_bound(volleys, index.sources().end, {}, &Volley::source));
    for (const Volley& volley :
         all.first(all.size() * (part + 1) / parts).subspan(all.size() * part / parts)) {
      if (now - volley.step >= feed.max_delay) continue;
      for (std::uint32_t spike = 0; spike < volley.count; ++spike) {
        spikes.push_back({volley.step, volley.source});
        if (spikes.size() == rows_at_once) pass();
      }
    }
    pass();
  }
}

}  // namespace

void pass_again(Network& network, Worker worker, std::span<const Volley> volleys, PortInputs& input) {
  if (volleys.empty()) return;
  const Step now = input.now();
  Transmitter transmitter(network, worker, nullptr, false, [&](SynapseType type, DeliveryBatch& batch) {
    batch.drop_arrived(now);
    add_batch(input[network.row_types().port(type)], worker, batch);
  });
  if (network.blocks() == nullptr) return pass_rows_of_exchange(network, worker, volleys, transmitter);
  const Worker workers = network.share().workers();
  for (std::uint32_t block = worker; block < network.share().blocks(); block += workers)
    pass_rows_of_block(network, block, 0, 1, volleys, now, transmitter);
  pass_rows_of_block(network, network.blocks()->pool(), worker, workers, volleys, now, transmitter);
}

}  // namespace spikemux::sim
