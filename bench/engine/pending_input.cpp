// Times one worker's way from rows of synapses to its neurons' input, in both forms of pending input.
//
//   bench_pending_input MODEL WORKERS RATE_HZ
//
// It builds the share of one of WORKERS workers, and fires random sources. Run a copy on every core to
// include the contest for the last-level cache.
#include <fmt/core.h>

#include <numeric>
#include <random>
#include <utility>

#include "simulator/engine/pending_input.hpp"
#include "simulator/engine/transmitter.hpp"
#include "simulator/model/model_file.hpp"
#include "support/local_network.hpp"

namespace spikemux::sim {
namespace {

using Clock = std::chrono::steady_clock;
constexpr Step steps = 6000;

struct Result {
  double deliver_ns = 0;
  double take_ns = 0;
  double checksum = 0;
};

/// Reads and zeroes a tile's input, as its neurons would.
double consume(const InputRows& rows) {
  double sums[8] = {};
  for (std::size_t cell = 0; cell < rows.stride * rows.rows; cell += std::size(sums)) {
    for (std::size_t i = 0; i < std::size(sums); ++i) sums[i] += std::exchange(rows.excitatory[cell + i], 0);
  }
  return std::accumulate(std::begin(sums), std::end(sums), 0.0);
}

Result measure(Network& network, PendingInput::Form form, double rate_hz) {
  const Model& model = network.model();
  const InputGeometry& geometry = network.geometry();
  std::vector<std::vector<Row>> rows(model.synapse_types.size());
  for (SynapseType type = 0; type < rows.size(); ++type) {
    if (has_trace(model.synapse_types[type])) throw InputError("this benchmark is for static synapses");
    network.exchange().for_each_row(0, type, [&](const Row& row) { rows[type].push_back(row); });
  }
  PendingInput input(geometry, network.grid(), form);
  Transmitter transmitter(network, 0, nullptr, false);
  std::mt19937 random(1);
  std::vector<RowSpike> spikes;
  Duration delivering{};
  Duration taking{};
  double deliveries = 0;
  double checksum = 0;
  for (Step first = 1; first < steps; first += geometry.window_steps) {
    const Interval window{first, first + geometry.window_steps - 1};
    TimePoint start = Clock::now();
    for (std::uint32_t tile = 0; tile < geometry.tiles; ++tile) checksum += consume(input.take(window, tile));
    taking += Clock::now() - start;
    for (SynapseType type = 0; type < rows.size(); ++type) {
      spikes.resize(std::lround(static_cast<double>(rows[type].size()) * rate_hz * model.step_ms / 1000 *
                                window.steps()));
      for (RowSpike& spike : spikes) {
        spike = {rows[type][random() % rows[type].size()],
                 static_cast<Step>(first + random() % window.steps())};
        deliveries += spike.count;
      }
      start = Clock::now();
      transmitter.transmit(type, spikes, [&](const DeliveryBatch& batch) { input.add(batch); });
      delivering += Clock::now() - start;
    }
  }
  return {to_seconds(delivering) * 1e9 / deliveries, to_seconds(taking) * 1e9 / deliveries, checksum};
}

int run(const Model& model, Rank parts, double rate_hz) {
  test::LocalNetwork others(test::make_machines(parts));
  const auto transport = others.attach(0);
  const auto scheduler = make_system_scheduler();
  const auto workers = make_thread_pool(1);
  Communicator communicator(*transport, *scheduler, {});
  Network network(model, communicator, *workers, {});
  const Result summed = measure(network, PendingInput::Form::summed, rate_hz);
  const Result queued = measure(network, PendingInput::Form::queued, rate_hz);
  fmt::print(
      "ring {:.1f} MB; ns per delivery, to deliver + to take: summed {:.2f} + {:.2f}, queued {:.2f} + "
      "{:.2f}\n",
      static_cast<double>(network.geometry().ring_cells()) * sizeof(double) / 1e6, summed.deliver_ns,
      summed.take_ns, queued.deliver_ns, queued.take_ns);
  if (summed.checksum != queued.checksum) throw Error("the two forms gave different input");
  return 0;
}

}  // namespace
}  // namespace spikemux::sim

int main(int argc, char** argv) try {
  if (argc != 4) throw spikemux::InputError("usage: bench_pending_input MODEL WORKERS RATE_HZ");
  return spikemux::sim::run(spikemux::sim::load_model(argv[1]), std::stoul(argv[2]), std::stod(argv[3]));
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
