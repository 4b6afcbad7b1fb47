#include <gmock/gmock.h>

#include <atomic>

#include "spikemux/bytes.hpp"
#include "spikemux/large_array.hpp"
#include "spikemux/machines.hpp"
#include "spikemux/placement.hpp"
#include "spikemux/prefetch.hpp"
#include "spikemux/workers.hpp"

namespace spikemux {
namespace {

TEST(Bytes, ReadBackWhatWasWritten) {
  Bytes bytes;
  ByteWriter out(bytes);
  out.put(1.5);
  out.varint(~std::uint64_t{0});
  out.array(std::vector<int>{3, -4});
  out.array(std::string("text"));
  ByteReader in(bytes);
  EXPECT_EQ(in.get<double>(), 1.5);
  EXPECT_EQ(in.varint(), ~std::uint64_t{0});
  EXPECT_THAT(in.array<int>(), testing::ElementsAre(3, -4));
  EXPECT_EQ(in.text(), "text");
  EXPECT_THROW(in.get<char>(), FormatError);
}

TEST(Bytes, RefuseAListLongerThanItsData) {
  Bytes bytes;
  ByteWriter(bytes).varint(std::uint64_t{1} << 60);
  EXPECT_THROW(ByteReader(bytes).array<double>(), FormatError);
}

TEST(LargeArray, IsZeroedAndAlignedAtAnySize) {
  for (const std::size_t size : {1, 1000, 3'000'000}) {
    const LargeArray<int> array(size);
    EXPECT_EQ(std::count(array.begin(), array.end(), 0), size);
    EXPECT_EQ(reinterpret_cast<std::uintptr_t>(array.data()) % 64, 0);
  }
}

TEST(LargeArray, BeginsAPageOfItsOwnIfAsked) {
  for (const std::size_t size : {1, 1000, 100'000, 3'000'000}) {
    const LargeArray<int> array(size, RaggedEnd::own_pages);
    EXPECT_EQ(std::count(array.begin(), array.end(), 0), size);
    EXPECT_EQ(reinterpret_cast<std::uintptr_t>(array.data()) % page_bytes, 0);
  }
}

TEST(Machines, GiveTheFirstOnesTheExtraRanks) {
  const Machines machines = Machines::in_blocks({"a", "b", "c"}, 7);
  EXPECT_EQ(machines.ranks_on(0).size(), 3);
  EXPECT_EQ(machines.of(5), 2);
  EXPECT_THROW(Machines::in_blocks({"a", "b"}, 1), UsageError);
}

TEST(Placement, IndexesEachRanksSourcesInOrder) {
  for (const Placement& placement :
       {Placement::round_robin(23, 5), Placement::custom(23, 5, [](SourceId s) { return s * s % 5; }),
        Placement::weighted(23, std::vector{1.0, 3.0, 0.001, 1.0, 2.0}),
        Placement::weighted(2345, std::vector{1.0, 3.0, 0.001, 1.0, 2.0}), Placement::blocks(23, 5, 100),
        Placement::blocks(2345, 5, 7), Placement::blocks(2346, 5, 7, 2), Placement::blocks(23, 5, 10, 1),
        Placement::blocks(23456, std::vector{1.0, 3.0, 0.001, 1.0, 2.0}, 7, 3),
        Placement::of_shards(2345, 5, 7, std::vector<Rank>{4, 0, 0, 2, 4, 1})}) {
    const Placement tabled =
        Placement::of_shards(placement.sources(), 5, placement.block_size(), placement.shards());
    std::vector<std::uint32_t> seen(5);
    for (SourceId source = 0; source < placement.sources(); ++source) {
      const Rank rank = placement.rank_of(source);
      EXPECT_EQ(tabled.rank_of(source), rank);
      for (Rank any = 0; any < 5; ++any) EXPECT_EQ(placement.count_below(any, source), seen[any]);
      EXPECT_EQ(placement.rank_of(source - source % placement.block_size()), rank);
      EXPECT_EQ(placement.index_of(source), seen[rank]);
      EXPECT_EQ(placement.source_at(rank, seen[rank]++), source);
    }
    for (Rank rank = 0; rank < 5; ++rank) EXPECT_EQ(placement.count_on(rank), seen[rank]);
  }
}

TEST(Placement, MoreSourcesLeaveTheEarlierOnesWhereTheyAre) {
  const std::vector shares{1.0, 3.0, 0.001, 1.0, 2.0};
  for (const Placement& first :
       {Placement::round_robin(23, 5), Placement::custom(23, 5, [](SourceId s) { return s * s % 5; }),
        Placement::weighted(23, shares), Placement::blocks(23, 5, 100), Placement::blocks(2346, 5, 7, 2),
        Placement::blocks(2345, shares, 7, 3), Placement::of_shards(234, 5, 7, std::vector<Rank>{4, 0, 2})}) {
    const Placement grown = first.with_sources(first.sources() + 5).with_sources(first.sources() + 1000);
    std::vector<std::uint32_t> seen(5);
    for (SourceId source = 0; source < grown.sources(); ++source) {
      const Rank rank = grown.rank_of(source);
      EXPECT_EQ(first.rank_of(source), rank);  // A recovery asks the first one, also beyond its sources.
      EXPECT_EQ(grown.index_of(source), seen[rank]);
      EXPECT_EQ(grown.source_at(rank, seen[rank]++), source);
    }
    for (Rank rank = 0; rank < 5; ++rank) EXPECT_EQ(grown.count_on(rank), seen[rank]);
    EXPECT_NE(grown.digest(), first.digest());
    EXPECT_EQ(grown.with_sources(first.sources()).digest(), first.digest());
  }
}

TEST(Placement, WeightedGivesEachRankItsShareOfAnyStretch) {
  const std::vector shares{0.5, 1.0, 2.5};
  for (const std::uint64_t sources : {40, 1000, 123'457}) {
    const Placement placement = Placement::weighted(sources, shares);
    for (Rank rank = 0; rank < 3; ++rank) {
      EXPECT_NEAR(placement.count_on(rank), static_cast<double>(sources) * shares[rank] / 4, 1);
    }
  }
  EXPECT_THROW(Placement::weighted(10, std::vector{1.0, 0.0}), UsageError);
  EXPECT_THROW(Placement::weighted(10, {}), UsageError);
}

TEST(Placement, DealsBlocksInTurnWithinGroups) {
  const Placement placement = Placement::blocks(120, 4, 10, 2);
  std::vector<Rank> ranks;
  for (SourceId source = 0; source < 120; source += 10) ranks.push_back(placement.rank_of(source));
  EXPECT_THAT(ranks, testing::ElementsAre(0, 1, 0, 1, 1, 0, 2, 3, 2, 3, 3, 2));
  EXPECT_NE(placement.digest(), Placement::blocks(120, 4, 10).digest());
  EXPECT_NE(Placement::blocks(120, 4, 10).digest(), Placement::round_robin(120, 4).digest());
  EXPECT_THROW(Placement::blocks(120, 4, 0), UsageError);
  EXPECT_THROW(Placement::of_shards(120, 4, 10, std::vector<Rank>{0, 4}), UsageError);
  EXPECT_THROW(Placement::blocks(120, 4, 10, 0), UsageError);
}

TEST(Placement, GivesNoRankTheSamePartOfEveryArea) {
  constexpr SourceId area_size = 3200;  // exactly one round
  const Placement placement = Placement::blocks(std::uint64_t{16} * area_size, 32, 100);
  for (Rank rank = 0; rank < 32; ++rank) {
    std::uint32_t in_first_quarters = 0;
    for (SourceId first = 0; first < placement.sources(); first += area_size)
      in_first_quarters +=
          placement.count_below(rank, first + area_size / 4) - placement.count_below(rank, first);
    EXPECT_EQ(in_first_quarters, placement.count_on(rank) / 4);
  }
}

TEST(Placement, GivesEachRankItsShareInBlocksAtAnySize) {
  std::vector<double> shares(3000, 0.5);
  std::fill_n(shares.begin(), 1000, 2.0);
  const Placement placement = Placement::blocks(max_sources, shares, 15'000);
  std::uint64_t all = 0;
  for (Rank rank = 0; rank < shares.size(); ++rank) {
    const std::uint32_t count = placement.count_on(rank);
    EXPECT_NEAR(count, shares[rank] * max_sources / 3000, 2 * 15'000);
    EXPECT_EQ(placement.rank_of(placement.source_at(rank, count - 1)), rank);
    all += count;
  }
  EXPECT_EQ(all, max_sources);
}

TEST(ThreadPool, KeepsWorkersInStepAtABarrier) {
  const auto pool = make_thread_pool(48);
  Barrier barrier(48);
  std::atomic<int> arrived = 0;
  for (int round = 1; round <= 20; ++round) {
    pool->run([&](Worker) {
      ++arrived;
      barrier.arrive_and_wait();
      EXPECT_EQ(arrived, 48 * round);
    });
  }
}

TEST(ThreadPool, IdlesBetweenJobsButNeverBesideAWorkersOwn) {
  const auto pool = make_thread_pool(3);
  std::array<int, 3> calls{};  // Not atomic, so that the thread sanitizer sees any overlap.
  std::array<Worker, 3> results{};
  std::atomic<bool> has_idled = false;
  Workers::Waits waits{.idle = {}, .on_done = [&](Worker worker) { EXPECT_EQ(results[worker], worker); }};
  waits.idle = [&](Worker worker) {
    ++calls[worker];
    if (worker == 2) has_idled = true;
    return true;
  };
  for (int round = 0; round < 20; ++round) {
    pool->run_and_idle(
        [&](Worker worker) {
          calls[worker] = 0;
          results[worker] = worker;
        },
        waits);
    while (!has_idled) std::this_thread::yield();
    pool->run([&](Worker worker) {
      calls[worker] = -1;
      results[worker] = 9;
    });
    EXPECT_EQ(calls, (std::array{-1, -1, -1}));
    has_idled = false;
  }
}

TEST(ThreadPool, RethrowsAnErrorFromIdlingWithTheNextJob) {
  const auto pool = make_thread_pool(2);
  std::atomic<bool> has_failed = false;
  Workers::Waits waits{.idle = {}, .on_done = [](Worker) {}};
  waits.idle = [&](Worker worker) {
    if (worker == 0) return false;
    has_failed = true;
    throw UsageError("broken");
  };
  pool->run_and_idle([](Worker) {}, waits);
  while (!has_failed) std::this_thread::yield();
  EXPECT_THROW(pool->run([](Worker) {}), UsageError);
  EXPECT_NO_THROW(pool->run([](Worker) {}));
}

TEST(ThreadPool, RethrowsAWorkersErrorOnce) {
  const auto pool = make_thread_pool(3);
  const auto fail = [](Worker worker) {
    if (worker == 2) throw UsageError("broken");
  };
  EXPECT_THROW(pool->run(fail), UsageError);
  EXPECT_NO_THROW(pool->run([](Worker) {}));
}

TEST(ThreadPool, RefusesAJobInsideAJob) {
  const auto pool = make_thread_pool(3);
  for (const Worker caller : {0U, 2U}) {
    const auto nest = [&](Worker worker) {
      if (worker == caller) pool->run([](Worker) {});
    };
    EXPECT_THROW(pool->run(nest), UsageError);
  }
  std::atomic<int> calls = 0;
  pool->run([&](Worker) { ++calls; });
  EXPECT_EQ(calls, 3);
}

TEST(ThreadPool, NeedsNeitherOfTheWaits) {
  const auto pool = make_thread_pool(3);
  const std::array<Workers::Waits, 3> all{{{}, {[](Worker) { return false; }, {}}, {{}, [](Worker) {}}}};
  for (const Workers::Waits& waits : all) EXPECT_NO_THROW(pool->run_and_idle([](Worker) {}, waits));
  EXPECT_NO_THROW(pool->run([](Worker) {}));
}

TEST(PaddedRow, HasASpareLineAndAnOddNumberOfLines) {
  for (const std::uint32_t cells : {1U, 16U, 17U, 1000U, 1008U, 1024U, 4080U}) {
    EXPECT_THAT(padded_row(cells) - cells, testing::AllOf(testing::Ge(16U), testing::Lt(48U)));
    EXPECT_EQ(padded_row(cells) % 32, 16U);
  }
}

}  // namespace
}  // namespace spikemux
