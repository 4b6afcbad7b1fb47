// Exchange::predict: the bytes of tables and buffers, if connections are spread at random.
#include <algorithm>
#include <cmath>

#include "exchange/tables/delivery/batcher.hpp"
#include "exchange/tables/inbox/target_table.hpp"
#include "exchange/tables/lookup/sorted_rows.hpp"
#include "exchange/tables/lookup/sparse_index.hpp"
#include "exchange/tables/setup/costs.hpp"
#include "exchange/tables/setup/cursors.hpp"

namespace spikemux {
namespace tables {
namespace {

/// A row's announcement to its sender, with all its copies on the way.
constexpr double announcement_bytes = 24;

double rows_of(std::span<const FanOut> fan_outs, double groups) {
  double rows = 0;
  for (const FanOut& fan_out : fan_outs) rows += fan_out.sources * groups * chance_of_row(fan_out, groups);
  return rows;
}

/// The chance that a source has a row in one of `groups` tables, and may lie in a dense block there.
double chance_of_admission(const ExchangeOptions& options, const FanOut& fan_out, double groups) {
  const double filled = chance_of_row(fan_out, groups);
  // Less the sources that reach just one thread, and that one in this table.
  const double missed = 1 - chance_of_row(fan_out, options.threads);
  return std::max(0.0,
                  filled - options.threads / groups * (1 - missed) * std::pow(missed, options.threads - 1));
}

/// One of `groups` tables, with its index.
double table_bytes(const ExchangeOptions& options, std::span<const FanOut> fan_outs, double groups) {
  double bytes = 0;
  if (options.storage == Storage::sorted) {
    for (const FanOut& fan_out : fan_outs)
      bytes += SortedRows::bytes_for(fan_out.connections / groups, fan_out.sources);
    return bytes;
  }
  double packed_rows = 0;
  double range = 0;
  RowRecord largest{.type = std::max(options.synapse_types, 1U) - 1};
  for (const FanOut& fan_out : fan_outs) {
    const double filled = chance_of_row(fan_out, groups);
    const double admitted = chance_of_admission(options, fan_out, groups);
    const double in_dense_blocks = admitted >= least_fill_for_dense_blocks ? 1 : 0;
    const double packed = filled - in_dense_blocks * admitted;
    bytes += fan_out.sources * in_dense_blocks * dense_block_bytes / dense_block_rows;
    if (packed * fan_out.sources * groups < 1) continue;
    const double mean_count = fan_out.connections / fan_out.sources / groups;
    bytes += in_dense_blocks > 0 ? fan_out.sources * packed * PackedRows::bytes_per_row(packed, 0)
                                 : packed_bytes(fan_out, groups);
    packed_rows += fan_out.sources * packed;
    range += fan_out.sources;
    largest.first = std::max(largest.first, static_cast<Slot>(fan_out.connections));
    largest.id =
        std::max(largest.id, static_cast<std::uint32_t>(std::min(4e9, fan_out.sources * filled * groups)));
    largest.count = std::max(largest.count, static_cast<std::uint32_t>(3 + 6 * mean_count));
  }
  const auto sources = static_cast<double>(options.placement.sources());
  return bytes + SparseIndex::bytes_for(packed_rows, std::min(range, sources), range <= sources, largest);
}

/// What a build holds beside the tables: first `counting_groups` tallies for each type, and in their place
/// the cursors of `groups` tables. Lists that it has freed still count, since the heap keeps them.
double build_bytes(const ExchangeOptions& options, std::span<const FanOut> fan_outs, double workers,
                   double counting_groups, double groups) {
  // Of an array's beginnings as a list, only the smaller blocks come from the heap.
  constexpr double most_heap_bytes_of_array = 128e3;
  double counting = (options.threads + 2) * static_cast<double>(options.placement.sources()) / 8;
  double placing = 0;
  double longest_list = 0;
  for (const FanOut& fan_out : fan_outs) {
    const double connections = fan_out.connections / counting_groups;
    const double tally = tally_bytes(fan_out, counting_groups);
    counting += counting_groups * tally;
    longest_list = std::max(longest_list, std::min(connections, fan_out.sources));
    if (Tally::takes_array(connections, fan_out.sources)) {
      placing += groups * tally + counting_groups * std::min(tally / 2, most_heap_bytes_of_array);
    } else {
      placing +=
          groups * Cursors::bytes_for(fan_out.sources * chance_of_row(fan_out, groups), fan_out.sources) +
          counting_groups * packed_bytes(fan_out, counting_groups);
    }
  }
  const double sorting = std::min(workers, counting_groups) * longest_list * sizeof(SourceId);
  return std::max(counting, placing) + sorting;
}

/// As receiver and as sender: a bitmap of the sources, or a list if that is smaller.
double subscription_bytes(const ExchangeOptions& options, const ProcessShape& shape) {
  const double set_bytes =
      std::min(static_cast<double>(options.placement.sources()) / 8, 4 * shape.wanted_sources);
  return set_bytes * (options.placement.processes() > 1 ? 2 : 1);
}

/// The sender's keys and their sorting space, and the frames that are received and passed on.
double frame_bytes(const ExchangeOptions& options, double entries, double own_spikes) {
  return own_spikes * 16 + (options.placement.processes() > 1 ? entries * 2 : 0);
}

/// As sent and as received. Between processes also in pooled messages, and kept until acknowledged.
double addressed_entry_bytes(const ExchangeOptions& options) {
  return options.placement.processes() > 1 ? 40 : 16;
}

/// With more senders than workers, each worker holds only one sender's spikes at a time.
double shared_out_bytes(const ExchangeOptions& options, Worker workers, double entries, double own_spikes) {
  const double unpacked_share = std::min(1.0, static_cast<double>(workers) / options.placement.processes());
  return frame_bytes(options, entries, own_spikes) + entries * unpacked_share * sizeof(Spike);
}

}  // namespace

}  // namespace tables

ExchangeForecast Exchange::predict(const ExchangeOptions& options, Worker workers,
                                   std::span<const FanOut> fan_outs, double firing_share) {
  using namespace tables;
  const ProcessShape shape = shape_of(options, workers, fan_outs);
  const auto sources = static_cast<double>(options.placement.sources());
  const bool off = options.compression == Compression::off;
  const bool sorted = options.storage == Storage::sorted;
  const bool counted_together = counts_per_process(options, workers);

  ExchangeForecast forecast;
  forecast.sharing = off || sorted ? Sharing::by_target : options.sharing;
  if (forecast.sharing == Sharing::automatic) {
    forecast.sharing = counted_together ? Sharing::by_source : cheaper_sharing(options, shape);
  }
  const bool by_source = forecast.sharing == Sharing::by_source;
  const double busy_workers = std::min(workers, options.threads);
  const double groups = off ? options.threads : by_source ? 1 : busy_workers;
  const double counting_groups = off ? options.threads : counted_together ? 1 : busy_workers;

  forecast.rows = rows_of(fan_outs, groups);
  forecast.table_bytes =
      off ? forecast.rows * uncompressed_row_bytes + 8 * sources / options.placement.processes()
          : groups * table_bytes(options, fan_outs, groups) + subscription_bytes(options, shape);
  if (sorted) forecast.table_bytes += sources / 8;  // the wanted sources

  if (!sorted) forecast.setup_bytes = build_bytes(options, fan_outs, busy_workers, counting_groups, groups);
  // The sender's half of those tables is made only when the cursors are gone.
  if (off) {
    forecast.setup_bytes =
        std::max(forecast.setup_bytes - forecast.rows * sizeof(Target),
                 announcement_bytes * std::min<double>(forecast.rows, TargetTable::rows_per_round));
  }

  forecast.entries = firing_share * (off ? forecast.rows : shape.wanted_sources);
  const double own_spikes = firing_share * sources / options.placement.processes();
  forecast.buffer_bytes =
      workers * Batcher::bytes_for(options.synapse_types, firing_share * forecast.rows / workers);
  if (off) {
    forecast.buffer_bytes += own_spikes * sizeof(Spike) + forecast.entries * addressed_entry_bytes(options);
  } else if (by_source && workers > 1) {
    forecast.buffer_bytes += shared_out_bytes(options, workers, forecast.entries, own_spikes);
    if (options.handover_cost > 0)
      forecast.buffer_bytes += detail::Handover::bytes_for(workers, shape.connections);
  } else {
    // Unpacked, and once more sorted. Several workers that sort together take a third copy.
    const double copies = workers > 1 && options.placement.processes() > 1 ? 3 : 2;
    forecast.buffer_bytes +=
        frame_bytes(options, forecast.entries, own_spikes) + forecast.entries * copies * sizeof(Spike);
  }
  return forecast;
}

}  // namespace spikemux
