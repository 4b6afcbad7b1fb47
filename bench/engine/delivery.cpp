// Times one worker's way from rows of static synapses to its neurons' input, in the engine's two ways, and
// an application's through InputSums. All must give the same input.
//
//   bench_delivery MODEL WORKERS RATE_HZ [STEPS [WAY...]]
//
// It builds the share of one of WORKERS workers, and fires random sources. Run a copy on every core to
// include the contest for the last-level cache.
#include <fmt/format.h>

#include <random>
#include <utility>

#include "host_delivery.hpp"
#include "simulator/engine/input/input_writer.hpp"
#include "simulator/model/document/model_file.hpp"
#include "support/local_network.hpp"

namespace spikemux::sim {
namespace {

using Clock = std::chrono::steady_clock;

struct Way {
  std::string_view name;
  DeliveryLimits limits;
  bool by_host = false;
};

const std::array ways = {
    Way{"default", {}},
    Way{"host", {}, true},
    Way{"direct", {.ring_bytes = std::size_t{1} << 30}},
    Way{"queued", {.ring_bytes = 0}},
};

/// Each neuron's input counts with a factor of its own, so that the sum does not depend on the tiles.
Digest term(double sum, Step step, bool inhibitory, std::size_t neuron) {
  return (std::bit_cast<std::uint64_t>(sum) >> 8) * (2 * neuron + (inhibitory ? 1 : 3) * (2 * step + 1));
}

/// Reads and zeroes the input of the tile that begins with neuron `first`, as its update would.
Digest consume(const InputRows& rows, Interval steps, std::size_t first, std::size_t neurons) {
  Digest sum = 0;
  for (Step step = steps.first; step <= steps.last; ++step) {
    for (std::size_t i = 0, row = rows.offset_of(step); i < neurons; ++i) {
      sum += term(rows.take(row + i, false), step, false, first + i) +
             term(rows.take(row + i, true), step, true, first + i);
    }
  }
  return sum;
}

Digest take(PendingInput& input, const Network& network, Interval interval) {
  const InputGeometry& geometry = network.geometry();
  const std::span<const SourceId> all = network.share().neurons();
  Digest sum = 0;
  for (std::size_t first = 0; first < all.size(); first += geometry.tile_size()) {
    const auto neurons = all.subspan(first, std::min<std::size_t>(geometry.tile_size(), all.size() - first));
    const std::uint32_t tile = first >> geometry.tile_bits;
    for (Interval part{0, interval.first - 1}; part.last < interval.last;) {
      part = geometry.part_of_window(part.last + 1, interval.last);
      sum += consume(input.take(0, tile, part, neurons), part, first, neurons.size());
      input.end_taking(0, tile, part);
    }
  }
  input.advance_to(0, interval.last);
  return sum;
}

Digest take(InputSums& sums, const Network& network, Interval interval) {
  Digest sum = 0;
  sums.take(interval, [&, neurons = network.share().size()](std::span<const InputSums::Arrived> steps) {
    for (Step step = interval.first; const InputSums::Arrived arrived : steps) {
      for (std::size_t i = 0; i < neurons; ++i)
        sum += term(arrived.excitatory(i), step, false, i) + term(arrived.inhibitory(i), step, true, i);
      ++step;
    }
  });
  return sum;
}

/// Prints the times, and returns a digest of the input.
Digest measure(Network& network, Host* host, double rate_hz, Step steps) {
  const Model& model = network.model();
  const InputGeometry& geometry = network.geometry();
  std::vector<std::vector<Row>> rows(model.synapse_types.size());
  for (SynapseType type = 0; type < rows.size(); ++type) {
    if (has_trace(model.synapse_types[type]) || network.grid().has_doubles())
      throw InputError("this benchmark is for static synapses");
    network.exchange().for_each_row(0, type, [&](const Row& row) { rows[type].push_back(row); });
  }
  PendingInput input(geometry, network.grid(), network.exchange().workers(),
                     static_cast<double>(network.synapses()));
  std::mt19937 random(1);
  std::geometric_distribution<std::size_t> gap(rate_hz * model.step_ms / 1000 * model.interval_steps);
  std::vector<RowSpike> spikes;
  Duration taking{};
  Duration reading{};
  const auto time = [](Duration& total, const auto& work) {
    const TimePoint start = Clock::now();
    work();
    total += Clock::now() - start;
  };
  double deliveries = 0;
  Digest digest = 0;
  for (Step first = 1; first < steps; first += model.interval_steps) {
    const Interval interval{first, first + model.interval_steps - 1};
    time(taking, [&] {
      digest += host != nullptr ? take(host->sums(), network, interval) : take(input, network, interval);
    });
    for (SynapseType type = 0; type < rows.size(); ++type) {
      spikes.clear();
      for (std::size_t row = gap(random); row < rows[type].size(); row += 1 + gap(random)) {
        spikes.push_back({rows[type][row], static_cast<Step>(first + random() % interval.steps())});
        deliveries += spikes.back().count;
      }
      time(reading, [&] {
        constexpr std::size_t rows_per_batch = 256;  // as the exchange gives them
        for (std::size_t at = 0; at < spikes.size(); at += rows_per_batch) {
          const auto batch = std::span(spikes).subspan(at, std::min(rows_per_batch, spikes.size() - at));
          host != nullptr ? host->read(type, batch)
                          : add_rows(input, 0, network.stores()[type], batch, 0, geometry.max_delay);
        }
      });
    }
  }
  const auto ns = [&](Duration total) { return to_seconds(total) * 1e9 / deliveries; };
  fmt::print("{:.2f} ns a delivery = {:.2f} to read + {:.2f} to take; {:.2f} bytes, {}\n",
             ns(reading + taking), ns(reading), ns(taking),
             static_cast<double>(network.bytes()) / static_cast<double>(network.synapses()),
             geometry.is_direct ? "direct" : "queued");
  return digest;
}

void run(const Model& model, Rank parts, double rate_hz, Step steps,
         const std::vector<std::string_view>& only) {
  test::LocalNetwork others(test::make_machines(parts, 1));
  const auto transport = others.attach(0);
  const auto scheduler = make_system_scheduler();
  const auto workers = make_thread_pool(1);
  Communicator communicator(*transport, *scheduler, {});
  std::optional<Digest> expected;
  for (const Way& way : ways) {
    if (!only.empty() && std::ranges::find(only, way.name) == only.end()) continue;
    const TimePoint start = Clock::now();
    Network network(model, communicator, *workers, {.delivery = way.limits});
    fmt::print("{:<12} built in {:.2f} s; ", way.name, to_seconds(Clock::now() - start));
    const auto host = way.by_host ? std::make_unique<Host>(network) : nullptr;
    const Digest digest = measure(network, host.get(), rate_hz, steps);
    if (expected.value_or(digest) != digest) throw Error("that gave different input");
    expected = digest;
  }
}

}  // namespace
}  // namespace spikemux::sim

int main(int argc, char** argv) try {
  if (argc < 4) throw spikemux::InputError("usage: bench_delivery MODEL WORKERS RATE_HZ [STEPS [WAY...]]");
  spikemux::sim::run(spikemux::sim::load_model(argv[1]), std::stoul(argv[2]), std::stod(argv[3]),
                     argc > 4 ? std::stoul(argv[4]) : 3000, {argv + std::min(argc, 5), argv + argc});
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
