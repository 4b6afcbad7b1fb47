#include "exchange/tables/lookup/tables.hpp"

#include <algorithm>

#include "exchange/tables/setup/parallel.hpp"

namespace spikemux::tables {
namespace {

/// Tables per thread have only listed rows, so a heap of positions in their lists merges them.
void merge_threads(const Tables& tables, Worker worker, SynapseType type,
                   const std::function<void(const Row&)>& visit) {
  struct Cursor {
    std::uint64_t key;  // source, then thread
    const Section* section;
    std::uint32_t row;
  };
  const auto cursor_at = [&](std::size_t thread, const Section* section, std::uint32_t row) {
    return Cursor{std::uint64_t{tables.rows[thread].listed_sources()[row]} << 32 | thread, section, row};
  };
  const auto later = [](const Cursor& a, const Cursor& b) { return a.key > b.key; };

  std::vector<Cursor> heap;
  for (std::size_t thread = worker; thread < tables.rows.size(); thread += tables.workers) {
    const Section* section = tables.rows[thread].find_section(type);
    if (section != nullptr) heap.push_back(cursor_at(thread, section, section->first_row));
  }
  std::make_heap(heap.begin(), heap.end(), later);
  while (!heap.empty()) {
    std::pop_heap(heap.begin(), heap.end(), later);
    const Cursor first = heap.back();
    heap.pop_back();
    const auto thread = static_cast<Thread>(first.key);
    visit(tables.rows[thread].read(*first.section, first.row, static_cast<SourceId>(first.key >> 32)));
    if (first.row + 1 == first.section->first_row + first.section->rows()) continue;
    heap.push_back(cursor_at(thread, first.section, first.row + 1));
    std::push_heap(heap.begin(), heap.end(), later);
  }
}

}  // namespace

void Tables::count_sorted(SynapseType types) {
  slot_counts.resize(types);
  row_counts.resize(types);
  for (Worker worker = 0; worker < workers; ++worker) {
    for (const SortedRows& of_type : sorted->of(worker)) {
      slot_counts[of_type.type()] += of_type.synapses();
      row_counts[of_type.type()] += of_type.rows();
    }
  }
  wanted_sources = sorted->wanted().size();
}

void Tables::find(Worker worker, std::span<const Spike> spikes, TypeRange types, Batcher& batcher) const {
  static_assert(SparseIndex::most_spikes <= SortedRows::most_spikes);
  if (sorted) {
    for (const SortedRows& of_type : sorted->of(worker)) of_type.find(spikes, batcher);
    return;
  }
  const std::size_t table = table_of(worker);
  indices[table].dense.find(spikes, types, rows[table], batcher);
  indices[table].sparse.find(spikes, types, batcher);
}

double Tables::packed_row_bytes(std::size_t table) const {
  std::uint64_t packed = 0;
  std::size_t bytes = indices[table].sparse.bytes();
  for (const Section& section : rows[table].sections()) {
    packed += section.packed;
    bytes += rows[table].packed_rows(section).bytes().size();
  }
  return packed > 0 ? static_cast<double>(bytes) / static_cast<double>(packed) : 0;
}

SourceBitmap Tables::wanted(std::uint64_t sources, Workers& pool) const {
  SourceBitmap set(sources);
  if (sorted) {
    std::ranges::copy(sorted->wanted().words(), set.words().begin());
    return set;
  }
  std::vector<std::pair<const RowTable*, const Section*>> sections;
  for (const RowTable& table : rows) {
    for (const Section& section : table.sections()) sections.emplace_back(&table, &section);
  }
  for_each_index(pool, sections.size(), [&](std::size_t index) {
    const auto [table, section] = sections[index];
    table->for_each_row(*section, [&](const Row& row, bool) { set.insert_shared(row.source); });
  });
  return set;
}

void Tables::for_each_row(Worker worker, SynapseType type,
                          const std::function<void(const Row&)>& visit) const {
  if (grouping == Grouping::per_thread) return merge_threads(*this, worker, type, visit);
  const RowTable& table = rows[table_of(worker)];
  const Section* section = table.find_section(type);
  if (section != nullptr) table.for_each_row(*section, [&](const Row& row, bool) { visit(row); });
}

}  // namespace spikemux::tables
