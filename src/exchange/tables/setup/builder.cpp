#include "exchange/tables/setup/builder.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <limits>

#include "exchange/tables/check_id.hpp"
#include "exchange/tables/setup/costs.hpp"
#include "exchange/tables/setup/parallel.hpp"

namespace spikemux::tables {
namespace {

/// A cursor holds its row's next slot, counted from 1 so that 0 means "never counted". It counts from
/// the start of the section, unless that is too long for 32 bits: then from the start of the row.
bool is_long(const Section& section) { return section.slots >= std::numeric_limits<std::uint32_t>::max(); }

std::uint32_t first_cursor(const Section& section, const Row& row) {
  return is_long(section) ? 1 : static_cast<std::uint32_t>(row.first - section.first_slot + 1);
}

/// The last row if `source` has none.
const Row& row_of(std::span<const Row> rows, SourceId source) {
  return *std::partition_point(rows.begin(), rows.end() - 1,
                               [&](const Row& row) { return row.source < source; });
}

[[noreturn]] void refuse_uncounted(Thread thread, SynapseType type, SourceId source) {
  throw UsageError(fmt::format("place() got a connection that count() did not: source {}, type {}, thread {}",
                               source, type, thread));
}

}  // namespace

Builder::Builder(const ExchangeOptions& options, Workers& workers)
    : options_(options), workers_(workers), threads_(options.threads) {
  tables_.workers = workers.size();
  std::size_t tables = workers.size();
  if (options.compression == Compression::off) {
    tables_.grouping = Grouping::per_thread;
    tables = options.threads;
  } else if (counts_per_process(options, workers.size())) {
    tables_.grouping = Grouping::per_process;
    tables = 1;
  }
  for (std::size_t table = 0; table < tables; ++table) tallies_.emplace_back(options.synapse_types);
}

void Builder::check(Thread thread, SynapseType type, std::span<const SourceId> sources) const {
  check_id("thread", thread, options_.threads);
  check_id("synapse type", type, options_.synapse_types);
  // The top bit of either term marks a source out of range. Unlike a maximum, this vectorises everywhere.
  const auto last = static_cast<SourceId>(options_.placement.sources() - 1);
  SourceId marks = 0;
  for (const SourceId source : sources) marks |= source | (last - source);
  if (marks >= max_sources) {
    throw UsageError(fmt::format("there is no source {}: the placement has {}",
                                 *std::max_element(sources.begin(), sources.end()),
                                 options_.placement.sources()));
  }
}

void Builder::count(Thread thread, SynapseType type, std::span<const SourceId> sources) {
  check(thread, type, sources);
  if (sources.empty()) return;
  ThreadState& state = threads_[thread];
  if (state.counted == 0) state.reached = SourceBitmap(options_.placement.sources());
  state.counted += sources.size();
  for (const SourceId source : sources) state.reached.insert(source);

  const Worker writers = tables_.grouping == Grouping::per_process ? tables_.workers : 1;
  LazyTally& lazy = tallies_[tables_.table_of(thread)][type];
  std::call_once(lazy.made,
                 [&] { lazy.tally = std::make_unique<Tally>(options_.placement.sources(), writers); });
  lazy.tally->add(thread % writers, sources);
}

Tables Builder::assign_slots(ExchangeStats& stats) {
  const ThreadReach reach = merge_reach();
  settle_tallies();
  if (sharing_by_source_is_cheaper(reach)) merge_tallies();

  tables_.rows.resize(tallies_.size());
  for_each_table([&](std::size_t table, Workers& workers) { build_table(table, reach, workers); });

  tables_.slot_counts.resize(options_.synapse_types);
  tables_.row_counts.resize(options_.synapse_types);
  // Worker by worker, so that each one's slots of a type are contiguous.
  for (Worker worker = 0; worker < tables_.workers; ++worker) {
    for (std::size_t table = worker; table < tables_.rows.size(); table += tables_.workers) {
      tables_.rows[table].number(tables_.slot_counts, tables_.row_counts);
    }
  }
  if (tables_.grouping != Grouping::per_thread) tables_.indices.resize(tallies_.size());
  for_each_table([&](std::size_t table, Workers& workers) { index_table(table, workers); });
  tables_.wanted_sources = reach.one_or_more.size();
  count_forms(reach, stats);
  return std::move(tables_);
}

Builder::ThreadReach Builder::merge_reach() {
  ThreadReach reach{SourceBitmap(options_.placement.sources()), SourceBitmap(options_.placement.sources())};
  const std::span<std::uint64_t> once = reach.one_or_more.words();
  const std::span<std::uint64_t> twice = reach.several.words();
  std::atomic<std::uint64_t> pairs{0};
  workers_.run([&](Worker worker) {
    const std::size_t first = once.size() * worker / tables_.workers;
    const std::size_t end = once.size() * (worker + 1) / tables_.workers;
    std::uint64_t own_pairs = 0;
    for (const ThreadState& state : threads_) {
      if (state.counted == 0) continue;
      const std::span<const std::uint64_t> words = state.reached.words();
      for (std::size_t i = first; i < end; ++i) {
        twice[i] |= once[i] & words[i];
        once[i] |= words[i];
        own_pairs += std::popcount(words[i]);
      }
    }
    pairs += own_pairs;
  });
  reach.pairs = pairs;
  for (ThreadState& state : threads_) state.reached = SourceBitmap();
  return reach;
}

void Builder::for_each_table(const std::function<void(std::size_t, Workers&)>& job) {
  if (tallies_.size() == 1) return job(0, workers_);
  workers_.run([&](Worker worker) {
    const std::unique_ptr<Workers> alone = make_thread_pool(1);
    for (std::size_t table = worker; table < tallies_.size(); table += workers_.size()) job(table, *alone);
  });
}

void Builder::settle_tallies() {
  for_each_table([&](std::size_t table, Workers& workers) {
    for_each_index(workers, options_.synapse_types, [&](std::size_t type) {
      if (tallies_[table][type].tally) tallies_[table][type].tally->settle();
    });
  });
}

bool Builder::sharing_by_source_is_cheaper(const ThreadReach& reach) const {
  if (tables_.grouping != Grouping::per_worker || options_.sharing != Sharing::automatic) return false;
  ProcessShape shape{.workers = static_cast<double>(tables_.workers),
                     .wanted_sources = static_cast<double>(reach.one_or_more.size())};
  for (SynapseType type = 0; type < options_.synapse_types; ++type) {
    // As if the workers drew their sources from the type's range independently.
    double range = 0;
    double rows = 0;
    double missed_by_all = 1;
    for (const Tallies& tallies : tallies_) {
      const Tally* tally = tallies[type].tally.get();
      if (tally == nullptr) continue;
      shape.connections += static_cast<double>(tally->connections());
      rows += static_cast<double>(tally->size());
      range = std::max(range, static_cast<double>(tally->range()));
      missed_by_all *= 1 - static_cast<double>(tally->size()) / range;
    }
    shape.by_target.add(rows, range * shape.workers);
    shape.by_source.add(std::min(range * (1 - missed_by_all), shape.wanted_sources), range);
  }
  shape.by_source.all = std::max(shape.by_source.all, shape.wanted_sources);
  return cheaper_sharing(options_, shape) == Sharing::by_source;
}

void Builder::merge_tallies() {
  for_each_index(workers_, options_.synapse_types, [&](std::size_t type) {
    std::vector<Tally*> parts;
    for (const Tallies& tallies : tallies_) {
      if (tallies[type].tally) parts.push_back(tallies[type].tally.get());
    }
    if (parts.empty()) return;
    auto merged = std::make_unique<Tally>(parts);
    for (Tallies& tallies : tallies_) tallies[type].tally.reset();
    tallies_[0][type].tally = std::move(merged);
  });
  tallies_.resize(1);
  tables_.grouping = Grouping::per_process;
}

void Builder::build_table(std::size_t table, const ThreadReach& reach, Workers& workers) {
  std::vector<CountedType> types;
  for (SynapseType type = 0; type < options_.synapse_types; ++type) {
    if (tallies_[table][type].tally) types.push_back({type, tallies_[table][type].tally.get()});
  }
  const FormRule rule{.listed = options_.compression == Compression::off,
                      .only_in_dense_blocks = &reach.several};  // The others keep the plain path.
  tables_.rows[table] = RowTable(types, rule, workers);
}

/// Also turns the tallies into cursors.
void Builder::index_table(std::size_t table, Workers& workers) {
  const RowTable& rows = tables_.rows[table];
  if (!tables_.indices.empty()) tables_.indices[table] = {DenseIndex(rows), SparseIndex(rows, workers)};
  for_each_index(workers, rows.sections().size(), [&](std::size_t index) {
    const Section& section = rows.sections()[index];
    LazyTally& counted = tallies_[table][section.type];
    Cursors& cursors = *(counted.cursors = std::make_unique<Cursors>(*counted.tally));
    counted.tally.reset();
    std::size_t nth = 0;
    rows.for_each_row(section, [&](const Row& row, bool) {
      cursors.cell(nth++, row.source) = first_cursor(section, row);
      if (is_long(section)) counted.long_rows.push_back(row);
    });
  });
}

void Builder::count_forms(const ThreadReach& reach, ExchangeStats& stats) {
  stats.plain_sources = reach.one_or_more.size();
  if (options_.compression == Compression::off) return;

  SourceBitmap dense(options_.placement.sources());
  std::atomic<std::uint64_t> row_bytes{0};
  std::atomic<std::uint64_t> multiplexing_rows{0};
  for_each_table([&](std::size_t table, Workers& workers) {
    const RowTable& rows = tables_.rows[table];
    const double packed_row_bytes = tables_.packed_row_bytes(table);
    for_each_index(workers, rows.sections().size(), [&](std::size_t index) {
      const Section& section = rows.sections()[index];
      std::uint64_t dense_rows = 0;
      std::uint64_t sparse_rows = 0;
      rows.for_each_row(section, [&](const Row& row, bool in_dense_block) {
        if (in_dense_block) dense.insert_shared(row.source);
        dense_rows += in_dense_block ? 1 : 0;
        sparse_rows += !in_dense_block && reach.several.contains(row.source) ? 1 : 0;
      });
      row_bytes += static_cast<std::uint64_t>(section.dense_blocks * dense_block_bytes +
                                              sparse_rows * packed_row_bytes);
      multiplexing_rows += dense_rows + sparse_rows;
    });
  });
  stats.dense_sources = dense.size();
  for (std::size_t i = 0; i < dense.words().size(); ++i) {
    stats.sparse_sources += std::popcount(reach.several.words()[i] & ~dense.words()[i]);
  }
  stats.plain_sources -= stats.dense_sources + stats.sparse_sources;
  stats.row_bytes = row_bytes;
  const std::uint64_t uncompressed_rows =
      std::max(reach.pairs - stats.plain_sources, multiplexing_rows.load());
  stats.saved_bytes = static_cast<std::uint64_t>(uncompressed_rows * uncompressed_row_bytes);
}

void Builder::place(const Tables& tables, Thread thread, SynapseType type, std::span<const SourceId> sources,
                    std::span<Slot> slots) {
  check(thread, type, sources);
  if (slots.size() != sources.size()) {
    throw UsageError(
        fmt::format("place() got {} sources but room for {} slots", sources.size(), slots.size()));
  }
  if (sources.empty()) return;
  threads_[thread].placed += sources.size();
  const std::size_t table = tables.table_of(thread);
  const Section* found = tables.rows[table].find_section(type);
  if (found == nullptr) refuse_uncounted(thread, type, sources[0]);
  const Section section = *found;

  const LazyTally& counted = tallies_[table][type];
  counted.cursors->take(sources, slots, tables.hands_over());
  for (std::size_t i = 0; i < slots.size(); ++i) {
    Slot offset = slots[i] - 1;
    if (is_long(section) && slots[i] != 0) {
      offset += row_of(counted.long_rows, sources[i]).first - section.first_slot;
    }
    if (offset >= section.slots) refuse_uncounted(thread, type, sources[i]);
    slots[i] = section.first_slot + offset;
  }
}

void Builder::check_placed(const Tables& tables) {
  for (Thread thread = 0; thread < options_.threads; ++thread) {
    if (threads_[thread].placed == threads_[thread].counted) continue;
    throw UsageError(fmt::format("thread {} counted {} connections but placed {}", thread,
                                 threads_[thread].counted, threads_[thread].placed));
  }
  for_each_table([&](std::size_t table, Workers& workers) {
    const RowTable& rows = tables.rows[table];
    for_each_index(workers, rows.sections().size(), [&](std::size_t index) {
      const Section& section = rows.sections()[index];
      Cursors& cursors = *tallies_[table][section.type].cursors;
      std::size_t nth = 0;
      rows.for_each_row(section, [&](const Row& row, bool) {
        const std::uint32_t placed = cursors.cell(nth++, row.source) - first_cursor(section, row);
        if (placed == row.count) return;
        throw UsageError(fmt::format("source {} had {} connections of type {} counted but {} placed",
                                     row.source, row.count, section.type, placed));
      });
    });
  });
}

}  // namespace spikemux::tables
