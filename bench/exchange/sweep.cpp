#include "sweep.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <string>
#include <tuple>

#include "footprint.hpp"
#include "paused_trial.hpp"

namespace spikemux::bench {
namespace {

constexpr double connections_per_worker = 1e6;
constexpr double most_connections_of_all_processes = 1e8;
constexpr const char* point_columns = "threads,workers,types,hubs,fan_out,sources,processes";

struct Point {
  Workload workload;
  Setting setting;

  Setting with(Compression compression, Sharing sharing = Sharing::automatic) const {
    return {
        .workers = setting.workers, .compression = compression, .sharing = sharing, .bound = setting.bound};
  }

  std::string columns() const {
    return fmt::format("{},{},{},{:d},{},{},{}", workload.threads, setting.workers, workload.types,
                       workload.hub_share > 0, workload.fan_out, workload.sources, workload.processes);
  }
};

std::vector<Point> points_of(const Sweep& sweep, const Setting& base) {
  std::vector<Point> points;
  const auto add_curve = [&](Thread threads, SynapseType types, bool hubs) {
    for (const double fan_out : sweep.fan_outs) {
      Point point{{}, base};
      point.setting.workers = std::min(threads, base.workers);
      Workload& workload = point.workload =
          sized(threads, fan_out, connections_per_worker * point.setting.workers);
      workload.types = types;
      workload.seed = sweep.seed;
      // With hubs, one source in a thousand fires half of all spikes.
      workload.rate_hz = hubs ? 2.5 : 5;
      workload.hub_share = hubs ? 0.001 : 0;
      workload.hub_rate_hz = 2500;
      points.push_back(point);
    }
  };
  for (const Thread threads : sweep.threads) {
    for (const SynapseType types : sweep.types) add_curve(threads, types, false);
    for (const SynapseType types : sweep.types_with_hubs) add_curve(threads, types, true);
  }
  return points;
}

/// Settings that build the very same tables run the very same code, so they are timed as one.
struct Contestant {
  std::string names;
  Setting setting;
  std::unique_ptr<PausedTrial> trial;
};

bool have_same_tables(const PausedTrial& a, const PausedTrial& b) {
  const auto tables = [](const Measurement& result) {
    const ExchangeStats& stats = result.stats;
    return std::tuple(result.sharing, stats.table_bytes, stats.row_bytes, stats.dense_sources);
  };
  return tables(a.latest()) == tables(b.latest());
}

std::vector<Contestant> contestants_at(const Point& point, std::uint32_t turns) {
  const std::vector<std::pair<std::string, Setting>> settings{
      {"auto", point.with(Compression::automatic)},
      {"by-target", point.with(Compression::automatic, Sharing::by_target)},
      {"by-source", point.with(Compression::automatic, Sharing::by_source)},
      {"on-by-target", point.with(Compression::on, Sharing::by_target)},
      {"on-by-source", point.with(Compression::on, Sharing::by_source)},
      {"off", point.with(Compression::off)}};
  std::vector<Contestant> contestants;
  for (const auto& [name, setting] : settings) {
    auto trial = std::make_unique<PausedTrial>(point.workload, setting, turns);
    const auto same = std::find_if(contestants.begin(), contestants.end(), [&](const Contestant& other) {
      return have_same_tables(*other.trial, *trial);
    });
    if (same == contestants.end()) {
      contestants.push_back({name, setting, std::move(trial)});
    } else {
      same->names += "=" + name;
    }
  }
  return contestants;
}

void print_turn(const Point& point, const std::string& names, const Measurement& result) {
  const ExchangeStats& stats = result.stats;
  fmt::print("{},{},{},{:.2f},{:.2f},{:.1f},{},{},{},{},{}\n", point.columns(), names,
             stats.table_bytes + stats.buffer_bytes, result.frames_ns, result.deliver_ns, result.build_ns,
             stats.plain_sources, stats.sparse_sources, stats.dense_sources, stats.row_bytes,
             stats.saved_bytes);
}

/// Where a build's pages happen to lie changes its speed by a few percent, hence several builds.
void time_point(const Point& point, const Sweep& sweep) {
  std::vector<Contestant> contestants = contestants_at(point, sweep.turns);
  for (std::uint32_t build = 0; build < sweep.builds; ++build) {
    for (Contestant& each : contestants) {
      if (build > 0) each.trial = std::make_unique<PausedTrial>(point.workload, each.setting, sweep.turns);
    }
    for (std::uint32_t turn = 0; turn < sweep.turns; ++turn) {
      for (Contestant& each : contestants) print_turn(point, each.names, each.trial->take_turn());
    }
  }
  std::fflush(stdout);
}

}  // namespace

Workload sized(Thread threads, double fan_out, double connections) {
  const auto sources = static_cast<std::uint32_t>(std::min(2e6, connections / fan_out / threads));
  return {.sources = sources, .processes = 1, .threads = threads, .fan_out = fan_out, .intervals = 60};
}

void sweep_time(const Sweep& sweep, const Setting& base) {
  fmt::print("{},settings,bytes,frames_ns,deliver_ns,build_ns,plain,sparse,dense,row_bytes,saved_bytes\n",
             point_columns);
  for (const Point& point : points_of(sweep, base)) time_point(point, sweep);
}

void sweep_memory(const Sweep& sweep, const Setting& base, Rank processes) {
  fmt::print("{},settings,bytes,table_bytes\n", point_columns);
  for (Point point : points_of(sweep, base)) {
    const double affordable =
        most_connections_of_all_processes / static_cast<double>(point.workload.connections());
    point.workload.processes = static_cast<Rank>(std::clamp<double>(affordable, 1, processes));
    point.workload.intervals = 10;
    for (const Compression compression : {Compression::automatic, Compression::off}) {
      const ExchangeStats stats = footprint(point.workload, point.with(compression));
      fmt::print("{},{},{},{}\n", point.columns(), compression == Compression::off ? "off" : "auto",
                 stats.table_bytes + stats.buffer_bytes, stats.table_bytes);
      std::fflush(stdout);
    }
  }
}

}  // namespace spikemux::bench
