// Times one worker's way from rows of synapses to its neurons' input, in both forms of pending input, and
// with the scalar addressing that lost to the engine's vectors.
//
//   bench_pending_input MODEL WORKERS RATE_HZ
//
// It builds the share of one of WORKERS workers, and fires random sources. Run a copy on every core to
// include the contest for the last-level cache.
#include <fmt/format.h>

#include <cstring>
#include <random>
#include <utility>

#include "simulator/engine/paced_prefetcher.hpp"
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
  Digest checksum = 0;
};

/// Reads and zeroes a tile's input, as its neurons would. The digest depends on which cell holds a sum.
Digest consume(const InputRows& rows) {
  std::uint64_t sum = 0;
  for (std::size_t cell = 0; cell < rows.stride * rows.rows; ++cell)
    sum += std::bit_cast<std::uint64_t>(std::exchange(rows.excitatory[cell], 0)) ^ cell << 40;
  return sum;
}

/// Reads one record at a time, and finds its cell in two tables.
class ScalarAddressing {
 public:
  explicit ScalarAddressing(const InputGeometry& geometry) : geometry_(geometry) {
    for (Step arrival = 1; arrival <= geometry.ring_steps() + geometry.max_delay; ++arrival)
      by_arrival_.push_back(geometry.cell_of(arrival, 0));
    for (std::uint32_t index = 0; index < geometry.tiles * geometry.tile_size(); ++index)
      by_index_.push_back(geometry.cell_of(1, index) - geometry.cell_of(1, 0));
  }

  void deliver(const SynapseStore& store, std::span<const RowSpike> rows, PendingInput& input) const {
    constexpr std::size_t prefetch_lead = 512;
    const InputGeometry geometry = geometry_;
    PacedPrefetcher prefetcher(rows, store.record(0), store.record_bytes(), prefetch_lead);
    for (const RowSpike& row : rows) {
      prefetcher.advance(row.count);
      const Cell* by_delay = &by_arrival_[(row.step - 1) % geometry.ring_steps()];
      for (Slot slot = row.first; slot < row.first + row.count; ++slot) {
        struct {
          float weight;
          std::uint32_t address;  // with the next record's first bytes above it
        } record;
        std::memcpy(&record, store.record(slot), sizeof record);
        const Cell cell =
            by_delay[geometry.delay(record.address)] + by_index_[geometry.index(record.address)];
        input.add({cell + (std::signbit(record.weight) ? geometry.sign_cells : 0), record.weight});
      }
    }
  }

 private:
  const InputGeometry& geometry_;
  std::vector<Cell> by_arrival_;
  std::vector<Cell> by_index_;
};

Result measure(Network& network, PendingInput::Form form, bool scalar, double rate_hz) {
  const Model& model = network.model();
  const InputGeometry& geometry = network.geometry();
  std::vector<std::vector<Row>> rows(model.synapse_types.size());
  for (SynapseType type = 0; type < rows.size(); ++type) {
    if (has_trace(model.synapse_types[type])) throw InputError("this benchmark is for static synapses");
    network.exchange().for_each_row(0, type, [&](const Row& row) { rows[type].push_back(row); });
  }
  PendingInput input(geometry, network.grid(), form);
  Transmitter transmitter(network, 0, nullptr, false);
  const ScalarAddressing addressing(geometry);
  std::mt19937 random(1);
  std::vector<RowSpike> spikes;
  Duration delivering{};
  Duration taking{};
  double deliveries = 0;
  Digest checksum = 0;
  for (Step first = 1; first < steps; first += geometry.window_steps) {
    const Interval window{first, first + geometry.window_steps - 1};
    TimePoint start = Clock::now();
    for (std::uint32_t tile = 0; tile < geometry.tiles; ++tile)
      checksum = mix(checksum + consume(input.take(window, tile, {})));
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
      if (scalar) {
        addressing.deliver(network.stores()[type], spikes, input);
      } else {
        transmitter.transmit(type, spikes, [&](const DeliveryBatch& batch) { input.add(batch); });
      }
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
  fmt::print("ring {:.1f} MB; ns per delivery, to deliver + to take:\n",
             static_cast<double>(network.geometry().ring_cells()) * sizeof(double) / 1e6);
  std::optional<Digest> checksum;
  for (const bool scalar : {false, true}) {
    for (const PendingInput::Form form : {PendingInput::Form::summed, PendingInput::Form::queued}) {
      const Result result = measure(network, form, scalar, rate_hz);
      fmt::print("{}, {} addressing: {:.2f} + {:.2f}\n",
                 form == PendingInput::Form::summed ? "summed" : "queued", scalar ? "scalar" : "vector",
                 result.deliver_ns, result.take_ns);
      if (checksum.value_or(result.checksum) != result.checksum) throw Error("that gave different input");
      checksum = result.checksum;
    }
  }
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
