// Slots beyond 2^32.
#include <gtest/gtest.h>

#include "exchange/tables/lookup/tables.hpp"

namespace spikemux::tables {
namespace {

TEST(LongTables, SlotsPass2To32) {
  // Sources 0 to 299 and 1000, so a dense block and packed rows, each with 2^25 connections.
  std::vector<SourceId> sources(301, 1000);
  for (SourceId source = 0; source < 300; ++source) sources[source] = source;
  auto tally = std::make_unique<Tally>(2000, 1);
  tally->add(0, sources);
  tally->settle();
  for (int doubling = 0; doubling < 25; ++doubling)
    tally = std::make_unique<Tally>(std::array{tally.get(), tally.get()});

  const std::vector<CountedType> types{{0, tally.get()}, {1, tally.get()}};
  RowTable table(types, {}, *make_thread_pool(1));
  std::vector<Slot> slot_counts{0, 7};
  std::vector<std::uint32_t> row_counts(2);
  table.number(slot_counts, row_counts);
  EXPECT_EQ(slot_counts, (std::vector<Slot>{Slot{301} << 25, (Slot{301} << 25) + 7}));

  const SourceIndex index{DenseIndex(table), SparseIndex(table, *make_thread_pool(2))};
  const auto found_by_spike = [&](SynapseType type, SourceId source) {
    const Spike spike{1, source};
    Batcher batcher(2);
    index.dense.find({&spike, 1}, {}, table, batcher);
    index.sparse.find({&spike, 1}, {}, batcher);
    batcher.sort_by_type();
    RowBatch batch = batcher.next();
    if (batch.type != type) batch = batcher.next();
    const Row row = batch.rows[0];
    return std::tuple(row.first, row.count, row.id);
  };

  for (const Section& section : table.sections()) {
    Slot next = section.type == 0 ? 0 : 7;
    table.for_each_row(section, [&](const Row& row, bool) {
      EXPECT_EQ(row.first, next);
      EXPECT_EQ(row.count, 1U << 25);
      EXPECT_EQ(found_by_spike(section.type, row.source), std::tuple(next, row.count, row.id));
      next += row.count;
    });
    EXPECT_EQ(next, slot_counts[section.type]);
  }
}

}  // namespace
}  // namespace spikemux::tables
