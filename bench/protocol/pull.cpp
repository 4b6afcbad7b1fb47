// The time from the workers' last spikes until each has read those of its block, on one rank of a cortex of
// areas among stand-ins. It has no network and no synapses.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <random>

#include "spikemux/core_set.hpp"
#include "spikemux/exchange.hpp"
#include "spikemux/stand_ins.hpp"

namespace spikemux::bench {
namespace {

using Clock = std::chrono::steady_clock;

struct Cortex {
  Rank processes = 256;
  Worker workers = 4;
  std::uint32_t areas = 32;
  std::uint32_t area_size = 125'000;
  std::uint32_t block_size = 326;
  Rank group_size = Placement::usual_group_size;
  Step steps = 15;
  Step intervals = 200;
  std::size_t other_kb = 1024;

  Placement placement() const {
    return Placement::blocks(std::uint64_t{areas} * area_size, processes, block_size, group_size);
  }

  /// All of its own area, and 80% of eight others on a ring.
  std::vector<SourceRange> heard_by(SourceId neuron) const {
    std::vector<SourceRange> ranges;
    for (const int distance : {0, -7, -3, -2, -1, 1, 2, 3, 7}) {
      const SourceId first = (neuron / area_size + 7 * areas + distance) % areas * area_size;
      ranges.push_back({first, first + (distance == 0 ? area_size : area_size / 5 * 4)});
    }
    return ranges;
  }

  std::vector<SourceRange> heard_on(const Placement& placement, Rank rank) const {
    std::vector<SourceRange> ranges;
    for (std::uint32_t index = 0; index < placement.count_on(rank); index += block_size)
      std::ranges::copy(heard_by(placement.source_at(rank, index)), std::back_inserter(ranges));
    return ranges;
  }

  /// At 6 Hz, with steps of 0.1 ms.
  std::vector<Spike> fire(Interval interval, std::mt19937_64& random) const {
    std::vector<Spike> spikes(static_cast<std::size_t>(6e-4 * steps * areas * area_size));
    for (Spike& spike : spikes) {
      spike.step = interval.first + random() % steps;
      spike.source = random() % (std::uint64_t{areas} * area_size);
    }
    return spikes;
  }
};

struct alignas(64) Share {
  std::vector<Spike> fired;
  std::vector<SourceRange> ranges;
  std::vector<char> other_data;  ///< It takes the place of synapses in the cache.
  std::array<TimePoint, 3> ends;
  Digest read = 0;
};

void measure(const Cortex& cortex) {
  const Placement placement = cortex.placement();
  StandIns others(Machines::in_blocks(std::vector<std::string>(cortex.processes), cortex.processes), 0,
                  [&](Rank rank) { return cortex.heard_on(placement, rank); });
  const auto scheduler = make_system_scheduler();
  Communicator communicator(others.transport(), *scheduler, {.stand_ins = &others});
  communicator.join();
  const std::vector<unsigned> cores = CoreSet::for_new_threads().cores();
  const auto workers = make_thread_pool(
      cortex.workers, [&](Worker worker) { CoreSet({cores[worker % cores.size()]}).bind_this_thread(); });
  Exchange exchange(communicator, *workers, {.placement = placement});
  exchange.subscribe(cortex.heard_on(placement, 0));
  exchange.assign_slots();
  exchange.finish();
  exchange.connect();

  std::vector<Share> shares(cortex.workers);
  for (Worker worker = 0; worker < cortex.workers; ++worker)
    shares[worker].ranges =
        cortex.heard_by(placement.source_at(0, placement.count_on(0) / cortex.workers * worker));
  std::mt19937_64 random(1);
  std::array<std::vector<Duration>, 3> times;
  for (Step nth = 0; nth < cortex.intervals; ++nth) {
    const Interval interval{nth * cortex.steps + 1, (nth + 1) * cortex.steps};
    const std::vector<Spike> all = cortex.fire(interval, random);
    others.prepare(interval, all);
    others.release(interval.last);
    for (Share& share : shares) share.fired.clear();
    for (const Spike spike : all) {
      for (const SourceRange range : shares[0].ranges)
        shares[0].read -=
            spike.source >= range.first && spike.source < range.end ? spike.source ^ spike.step : 0;
      if (placement.rank_of(spike.source) != 0) continue;
      shares[placement.index_of(spike.source) / cortex.block_size % cortex.workers].fired.push_back(spike);
    }
    workers->run([&](Worker worker) { shares[worker].other_data.assign(cortex.other_kb << 10, 1); });
    workers->run([](Worker) {});
    const TimePoint start = Clock::now();
    workers->run([&](Worker worker) {
      Share& own = shares[worker];
      exchange.contribute(worker, interval, own.fired);
      exchange.end_exchange(worker);
      own.ends[0] = Clock::now();
      const PulledSpikes spikes = exchange.pull(worker);
      own.ends[1] = Clock::now();
      Digest read = 0;
      for (const SourceRange range : own.ranges) {
        for (const Spike spike : spikes.of(range)) read += spike.source ^ spike.step;
      }
      own.read += read;
      own.ends[2] = Clock::now();
    });
    if (shares[0].read != 0) throw Error("the spikes changed");
    for (std::size_t i = 0; i < times.size(); ++i) {
      const auto last = std::ranges::max_element(shares, {}, [i](const Share& each) { return each.ends[i]; });
      times[i].push_back(last->ends[i] - start);
    }
  }
  exchange.close();

  const auto median_us = [&](std::size_t i) {
    std::ranges::sort(times[i]);
    return to_seconds(times[i][cortex.intervals / 2]) * 1e6;
  };
  fmt::print(
      "median us until received {:.1f}, sorted {:.1f}, read {:.1f}; {} entries, {} bytes, {} of "
      "subscriptions\n",
      median_us(0), median_us(1), median_us(2), exchange.stats().entries / cortex.intervals,
      others.traffic().bytes_sent / cortex.intervals, exchange.stats().table_bytes);
}

}  // namespace
}  // namespace spikemux::bench

int main(int argc, char** argv) {
  spikemux::bench::Cortex cortex;
  CLI::App app("Times the exchange of one rank that pulls its spikes");
  app.option_defaults()->always_capture_default();
  for (const auto& [name, value] : {std::pair{"--processes", &cortex.processes},
                                    {"--workers", &cortex.workers},
                                    {"--areas", &cortex.areas},
                                    {"--area-size", &cortex.area_size},
                                    {"--block-size", &cortex.block_size},
                                    {"--group-size", &cortex.group_size},
                                    {"--steps", &cortex.steps},
                                    {"--intervals", &cortex.intervals}}) {
    app.add_option(name, *value)->check(CLI::PositiveNumber);
  }
  app.add_option("--other-kb", cortex.other_kb, "What each worker writes between two exchanges");
  CLI11_PARSE(app, argc, argv);
  spikemux::bench::measure(cortex);
}
