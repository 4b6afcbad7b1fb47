// Times one worker's way from rows of static synapses to its neurons' input, in the engine's own way and in
// those that lost to it, and a host's through InputSums. All must give the same input.
//
//   bench_delivery MODEL WORKERS RATE_HZ [STEPS [WAY...]]
//
// It builds the share of one of WORKERS workers, and fires random sources. Run a copy on every core to
// include the contest for the last-level cache.
#include <fmt/format.h>

#include <random>
#include <utility>

#include "host_delivery.hpp"
#include "simulator/engine/deliverer.hpp"
#include "simulator/model/model_file.hpp"
#include "support/local_network.hpp"

namespace spikemux::sim {
namespace {

using Clock = std::chrono::steady_clock;

struct Way {
  std::string_view name;
  DeliveryLimits limits;
  bool by_host = false;
};

constexpr double never = std::numeric_limits<double>::infinity();
constexpr std::array ways = {
    Way{"default", {}},
    Way{"host", {}, true},
    Way{"two-pieces", {.fewest_synapses_per_neuron = 0}},
    Way{"many-pieces", {.fewest_synapses_per_neuron = 0, .long_piece = 0}},
    Way{"rest-queued", {.fewest_synapses_per_neuron = 0, .long_piece = 0, .shortest_piece = never}},
    Way{"all-queued", {.cached_ring_bytes = 0, .largest_ring_bytes = 0}},
    Way{"whole-summed", {.cached_ring_bytes = std::size_t{1} << 30, .shortest_cut_row = never}},
    Way{"whole-queued", {.cached_ring_bytes = 0, .largest_ring_bytes = 0, .shortest_cut_row = never}},
};

struct NoHandover {
  static constexpr bool hands_over = false;
};

/// Reads and zeroes a tile's input, as its neurons would. The sum depends on which cell holds what.
Digest consume(const InputRows& rows, Interval steps, std::size_t neurons) {
  std::uint64_t sum = 0;
  for (Step step = steps.first; step <= steps.last; ++step) {
    for (const bool inhibitory : {false, true}) {
      const InputRows row = rows.from(step % rows.rows * rows.stride);
      if (std::uint32_t* units = inhibitory ? row.inhibitory_units : row.excitatory_units) {
        const double unit = inhibitory ? -rows.unit : rows.unit;
        for (std::size_t i = 0; i < neurons; ++i)
          sum += std::bit_cast<std::uint64_t>(unit * std::exchange(units[i], 0) + 0.0) ^ i;
      } else {
        double* cells = inhibitory ? row.inhibitory : row.excitatory;
        for (std::size_t i = 0; i < neurons; ++i)
          sum += std::bit_cast<std::uint64_t>(std::exchange(cells[i], 0)) ^ i;
      }
      sum *= 3;
    }
  }
  return sum;
}

/// The same for a host's sums, of the neurons from `first` on. `steps` has an element for each step.
Digest consume(std::span<const InputSums::Arrived> steps, std::uint32_t first, std::size_t neurons) {
  std::uint64_t sum = 0;
  for (const InputSums::Arrived arrived : steps) {
    for (std::size_t i = 0; i < neurons; ++i)
      sum += std::bit_cast<std::uint64_t>(arrived.excitatory(first + i)) ^ i;
    sum *= 3;
    for (std::size_t i = 0; i < neurons; ++i)
      sum += std::bit_cast<std::uint64_t>(arrived.inhibitory(first + i)) ^ i;
    sum *= 3;
  }
  return sum;
}

/// Prints the times, and returns a digest of the input.
Digest measure(Network& network, Host* host, double rate_hz, Step steps) {
  const Model& model = network.model();
  const InputGeometry& geometry = network.geometry();
  const std::span<const SourceId> neurons = network.share().neurons();
  std::vector<std::vector<Row>> rows(model.synapse_types.size());
  for (SynapseType type = 0; type < rows.size(); ++type) {
    if (has_trace(model.synapse_types[type])) throw InputError("this benchmark is for static synapses");
    network.exchange().for_each_row(0, type, [&](const Row& row) { rows[type].push_back(row); });
  }
  PendingInput input(geometry, network.grid(), network.plan().ring);
  Transmitter transmitter(network, 0, nullptr, false);
  Deliverer deliverer(network, 0, transmitter, input);
  NoHandover out;
  std::mt19937 random(1);
  std::geometric_distribution<std::size_t> gap(rate_hz * model.step_ms / 1000 * model.interval_steps);
  std::vector<RowSpike> spikes;
  Duration taking{};
  Duration later{};
  Duration urgent{};
  const auto time = [](Duration& total, const auto& work) {
    const TimePoint start = Clock::now();
    work();
    total += Clock::now() - start;
  };
  double deliveries = 0;
  Digest digest = 0;
  for (Step first = 1; first < steps; first += model.interval_steps) {
    const Interval interval{first, first + model.interval_steps - 1};
    const auto consume_all = [&](std::span<const InputSums::Arrived> arrived) {
      Digest sum = 0;
      for (std::size_t at = 0; at < neurons.size(); at += geometry.tile_size()) {
        for (Interval part{0, first - 1}; part.last < interval.last;) {
          part = geometry.part_of_window(part.last + 1, interval.last);
          const std::size_t size = std::min<std::size_t>(geometry.tile_size(), neurons.size() - at);
          sum += host != nullptr ? consume(arrived.subspan(part.first - first, part.steps()), at, size)
                                 : consume(input.take(part, at >> geometry.tile_bits, neurons), part, size);
        }
      }
      digest = mix(digest + sum);
    };
    time(taking, [&] { host != nullptr ? host->sums().take(interval, consume_all) : consume_all({}); });
    input.advance_to(interval.last);
    time(later, [&] {
      while (deliverer.catch_up(out)) continue;
    });
    for (SynapseType type = 0; type < rows.size(); ++type) {
      spikes.clear();
      for (std::size_t row = gap(random); row < rows[type].size(); row += 1 + gap(random)) {
        spikes.push_back({rows[type][row], static_cast<Step>(first + random() % interval.steps())});
        deliveries += spikes.back().count;
      }
      time(urgent, [&] {
        constexpr std::size_t rows_per_batch = 256;  // as the exchange gives them
        for (std::size_t at = 0; at < spikes.size(); at += rows_per_batch) {
          const auto batch = std::span(spikes).subspan(at, std::min(rows_per_batch, spikes.size() - at));
          host != nullptr ? host->read(type, batch) : deliverer.read(type, batch, out);
        }
      });
    }
  }
  const auto ns = [&](Duration total) { return to_seconds(total) * 1e9 / deliveries; };
  fmt::print(
      "{:.2f} ns a delivery = {:.2f} urgent + {:.2f} later + {:.2f} to take; {:.2f} bytes, ring of {} "
      "steps\n",
      ns(urgent + later + taking), ns(urgent), ns(later), ns(taking),
      static_cast<double>(network.bytes()) / static_cast<double>(network.synapses()),
      network.plan().ring.steps);
  return digest;
}

void run(const Model& model, Rank parts, double rate_hz, Step steps,
         const std::vector<std::string_view>& only) {
  test::LocalNetwork others(test::make_machines(parts, parts));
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
