#include "exchange/tables/setup/costs.hpp"

#include <algorithm>
#include <cmath>

#include "exchange/tables/lookup/row_table.hpp"

namespace spikemux::tables {
namespace {

// Core-nanoseconds, fitted to bench/exchange's sweep. Only their ratios matter.
constexpr double lookup_ns = 16;
constexpr double row_ns = 56;
/// A source's packed rows come with one cache miss, but each further dense block takes its own.
constexpr double further_dense_block_ns = 15;
/// For a delivery that changes workers.
constexpr double handover_ns = 3;
/// Beyond so many, workers no longer share a cache, and their lanes get short.
constexpr double close_workers = 8;
/// For each worker and interval: the lanes' upkeep, and waiting for the last reader.
constexpr double meeting_ns = 12000;
constexpr double intervals_per_spike = 100;  // of one source: 7 Hz at 1.5 ms

/// Counting per worker leaves the choice open until all is known, and needs no atomic instruction. It may
/// take the larger of these.
constexpr double open_counting_bytes = 32e6;
constexpr double open_counting_bytes_per_connection = 0.125;

/// For finding and starting on the rows of `tables` tables, if every source fires once.
double reading_ns(const RowCounts& rows, double wanted_sources, double tables) {
  const double lookups = wanted_sources * tables;
  return lookups * lookup_ns + rows.all * row_ns +
         std::max(0.0, rows.in_dense_blocks - lookups) * further_dense_block_ns;
}

}  // namespace

void RowCounts::add(double rows, double room) {
  all += rows;
  if (rows >= least_fill_for_dense_blocks * room) in_dense_blocks += rows;
}

double chance_of_row(const FanOut& fan_out, double groups) {
  return fan_out.sources > 0 ? -std::expm1(-fan_out.connections / fan_out.sources / groups) : 0;
}

double packed_bytes(const FanOut& fan_out, double groups) {
  const double filled = chance_of_row(fan_out, groups);
  if (filled == 0) return 0;
  const double mean_count = fan_out.connections / fan_out.sources / groups;
  return fan_out.sources * filled * PackedRows::bytes_per_row(filled, 1 - mean_count * (1 - filled) / filled);
}

double tally_bytes(const FanOut& fan_out, double groups) {
  const double connections = fan_out.connections / groups;
  if (Tally::takes_array(connections, fan_out.sources)) return fan_out.sources * sizeof(std::uint32_t);
  // At worst the list is about to be folded, with twice as many sources as it has rows.
  const auto unsorted =
      static_cast<double>(Tally::most_unsorted(static_cast<std::uint64_t>(connections / 3)));
  return std::min(connections, unsorted) * sizeof(SourceId) + packed_bytes(fan_out, groups);
}

ProcessShape shape_of(const ExchangeOptions& options, Worker workers, std::span<const FanOut> fan_outs) {
  ProcessShape shape{.workers = static_cast<double>(workers)};
  const double tables = std::min(workers, options.threads);
  for (const FanOut& fan_out : fan_outs) {
    shape.connections += fan_out.connections;
    shape.by_target.add(fan_out.sources * tables * chance_of_row(fan_out, tables), fan_out.sources * tables);
    shape.by_source.add(fan_out.sources * chance_of_row(fan_out, 1), fan_out.sources);
  }
  shape.wanted_sources = std::min(shape.by_source.all, static_cast<double>(options.placement.sources()));
  return shape;
}

Sharing cheaper_sharing(const ExchangeOptions& options, const ProcessShape& shape) {
  const double handed_over = shape.connections * (1 - 1 / shape.workers);
  const double distance = std::cbrt(std::max(1.0, shape.workers / close_workers));
  const double by_target = reading_ns(shape.by_target, shape.wanted_sources, shape.workers);
  const double by_source = reading_ns(shape.by_source, shape.wanted_sources, 1) +
                           handed_over * handover_ns * distance * options.handover_cost +
                           intervals_per_spike * shape.workers * meeting_ns;
  return shape.workers > 1 && by_source < by_target ? Sharing::by_source : Sharing::by_target;
}

bool counts_per_process(const ExchangeOptions& options, Worker workers) {
  if (options.compression == Compression::off) return false;
  if (options.sharing != Sharing::automatic) return options.sharing == Sharing::by_source;
  const FanOut all{static_cast<double>(options.placement.sources()),
                   static_cast<double>(options.expected_connections)};
  return workers * tally_bytes(all, workers) >
             std::max(open_counting_bytes, open_counting_bytes_per_connection * all.connections) &&
         cheaper_sharing(options, shape_of(options, workers, {&all, 1})) == Sharing::by_source;
}

}  // namespace spikemux::tables
