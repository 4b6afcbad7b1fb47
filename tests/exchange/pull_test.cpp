// An application that keeps its own rows, and pulls the spikes of ranges of sources.
#include <gtest/gtest.h>

#include <algorithm>
#include <mutex>
#include <random>
#include <thread>

#include "exchange/harness.hpp"
#include "support/local_network.hpp"

namespace spikemux::test {
namespace {

constexpr SourceId sources = 50'001;
constexpr Step steps = 5;
constexpr Step intervals = 8;

Interval interval_at(Step nth) { return {nth * steps + 1, (nth + 1) * steps}; }

bool by_source(Spike a, Spike b) { return std::tie(a.source, a.step) < std::tie(b.source, b.step); }

/// Silence, a few spikes, many, and a burst of three neighbours, in turn. By source and step.
std::vector<Spike> spikes_in(Step nth) {
  std::mt19937 random(nth);
  std::vector<Spike> spikes(std::array{0, 40, 20'000, 9'000}[nth % 4]);
  for (Spike& spike : spikes) {
    const bool bursts = nth % 4 == 3 && random() % 2 == 0;
    spike.source = bursts ? 99 + random() % 3 : random() % sources;
    spike.step = interval_at(nth).first + random() % steps;
  }
  std::ranges::sort(spikes, by_source);
  return spikes;
}

template <class Wanted>
std::vector<Spike> only(std::vector<Spike> spikes, Wanted wanted) {
  std::erase_if(spikes, [&](Spike spike) { return !wanted(spike.source); });
  return spikes;
}

bool holds(SourceRange range, SourceId source) { return source >= range.first && source < range.end; }

std::vector<SourceRange> ranges_of(Rank rank) {
  return {{30'000 + rank, sources}, {0, 150}, {7, 7}, {100, 1000 * (rank + 1)}, {20'000, 20'001}};
}

class RowSpikes final : public RowReader {
 public:
  void read(SynapseType, std::span<const RowSpike> rows) override {
    const std::scoped_lock lock(mutex_);
    for (const RowSpike& row : rows) spikes.insert(spikes.end(), row.count, {row.step, row.source});
  }

  std::vector<Spike> spikes;

 private:
  std::mutex mutex_;
};

/// With a `sharing`, every seventh source also has a synapse in the library's tables.
void check_pulls(const Placement& placement, Worker workers, std::optional<Sharing> sharing) {
  std::vector<std::vector<Spike>> fired;
  std::vector<Spike> all;
  for (Step nth = 0; nth < intervals; ++nth)
    std::ranges::copy(fired.emplace_back(spikes_in(nth)), std::back_inserter(all));
  std::ranges::sort(all, by_source);
  const auto has_row = [&](SourceId source) { return sharing && source % 7 == 2; };

  with_communicators(placement.processes(), [&](Communicator& communicator) {
    const Rank rank = communicator.rank();
    const std::vector<SourceRange> ranges = ranges_of(rank);
    const std::unique_ptr<Workers> pool = make_thread_pool(workers);
    Exchange exchange(
        communicator, *pool,
        {.placement = placement, .threads = workers, .sharing = sharing.value_or(Sharing::automatic)});
    for (SourceId source = 0; source < sources; ++source) {
      if (has_row(source)) exchange.count(source % workers, 0, {&source, 1});
    }
    exchange.subscribe(std::span(ranges).first(2));
    exchange.assign_slots();
    exchange.subscribe(std::span(ranges).subspan(2));
    exchange.skip_placing();
    exchange.finish();
    exchange.connect();

    RowSpikes rows;
    pool->run([&](Worker worker) {
      PulledSpikes kept = exchange.pull(worker);
      std::vector<Spike> copy;
      for (Step nth = 0; nth < intervals; ++nth) {
        exchange.contribute(worker, interval_at(nth), only(fired[nth], [&](SourceId source) {
                              return placement.rank_of(source) == rank && source % workers == worker;
                            }));
        if (sharing && worker % 2 == 0) exchange.read_rows(worker, rows);
        if (worker == 2) continue;  // It has no rows of its own.
        if (worker == 1) {
          std::optional<PulledSpikes> tried;
          while (!(tried = exchange.try_pull(worker))) std::this_thread::yield();
          EXPECT_TRUE(std::ranges::is_sorted(tried->all(), by_source));
          EXPECT_EQ(tried->all().size(), exchange.pull(worker).all().size());
        }
        std::vector<SourceRange> asked = ranges;
        asked.insert(asked.end(), {{100, 101}, {120, 777}, {40'000 + worker, 45'000}});
        for (const SourceRange range : asked) {
          EXPECT_TRUE(std::ranges::equal(exchange.pull(worker).of(range),
                                         only(fired[nth], [&](SourceId id) { return holds(range, id); })));
        }
        EXPECT_TRUE(std::ranges::equal(kept.of(ranges[0]), copy)) << "a view lasts through the next exchange";
        kept = exchange.pull(worker);
        EXPECT_TRUE(std::ranges::is_sorted(kept.all(), by_source));
        copy.assign(kept.of(ranges[0]).begin(), kept.all().end());
        if (sharing && worker % 2 == 1) exchange.read_rows(worker, rows);
      }
    });
    exchange.close();

    std::ranges::sort(rows.spikes, by_source);
    EXPECT_TRUE(rows.spikes == only(all, has_row));
    const auto is_wanted = [&](SourceId id) {
      return has_row(id) || std::ranges::any_of(ranges, [&](SourceRange range) { return holds(range, id); });
    };
    EXPECT_EQ(exchange.stats().entries, only(all, is_wanted).size());
  });
}

TEST(Pull, GivesEachRangesSpikesOnAnyPlacement) {
  check_pulls(Placement::blocks(sources, 1, 100), 3, {});
  check_pulls(Placement::round_robin(sources, 3), 4, {});
  check_pulls(Placement::blocks(sources, 9, 100, 3), 1, {});
  check_pulls(Placement::blocks(sources, std::vector{1.0, 0.2, 3.0, 1.0, 1.0, 2.0}, 33, 3), 3, {});
}

TEST(Pull, WorksBesideTheLibrarysTables) {
  for (const Sharing sharing : {Sharing::by_source, Sharing::by_target})
    check_pulls(Placement::blocks(sources, 5, 100), 4, sharing);
}

/// Each rank sends only once rank 0 has the spikes of those before it, as long as parts are left.
TEST(Pull, GivesInPartsWhatHasComeWhilePeersAreLate) {
  constexpr Rank processes = 9;
  constexpr Worker workers = 3;
  constexpr Step exchanges = 3;
  const Placement placement = Placement::blocks(processes * 1000, processes, 100);
  const auto fired_on = [&](Rank rank, Step step) {
    std::vector<Spike> spikes;
    for (std::uint32_t index = 0; index < 1000; index += 2)
      spikes.insert(spikes.end(), 1 + index % 3, {step, placement.source_at(rank, index)});
    return spikes;
  };
  constexpr Rank early_parts = PulledSpikes::most_parts - 1;
  std::array<std::atomic<Rank>, exchanges + 1> parts_on_first{};
  spikemux::test::run_ranks(make_machines(processes, 1), [&](Transport& transport) {
    const auto scheduler = make_system_scheduler();
    Communicator communicator(transport, *scheduler, {.routing = Routing::direct});
    communicator.join();
    const Rank rank = communicator.rank();
    const std::unique_ptr<Workers> pool = make_thread_pool(rank == 0 ? workers : 1);
    Exchange exchange(communicator, *pool,
                      {.placement = placement, .fewest_early_deliveries = 0, .pulls_in_parts = true});
    exchange.subscribe(std::vector<SourceRange>{{0, processes * 1000}});
    exchange.assign_slots();
    exchange.finish();
    exchange.connect();
    pool->run([&](Worker worker) {
      std::vector<std::pair<PulledSpikes, std::vector<Spike>>> kept;
      for (Step step = 1; step <= exchanges; ++step) {
        while (parts_on_first[step] < std::min(rank, early_parts))
          std::this_thread::sleep_for(std::chrono::microseconds(200));
        exchange.contribute(worker, {step, step}, worker == 0 ? fired_on(rank, step) : std::vector<Spike>());
        std::vector<std::pair<PulledSpikes, std::vector<Spike>>> parts;
        std::vector<Spike> all, expected;
        for (bool has_all = false; !has_all;) {
          std::optional<PulledSpikes> part;
          while (worker == 1 && !(part = exchange.try_pull(worker))) std::this_thread::yield();
          if (!part) part = exchange.pull(worker);
          has_all = part->is_last();
          if (part->all().empty()) continue;
          if (rank == 0 && parts.size() < early_parts) {
            EXPECT_TRUE(std::ranges::equal(part->all(), fired_on(parts.size(), step)));
          }
          parts.push_back({*part, {part->all().begin(), part->all().end()}});
          std::ranges::copy(part->of({0, processes * 1000}), std::back_inserter(all));
          if (rank == 0 && worker == 1) parts_on_first[step] = parts.size();
        }
        EXPECT_LE(parts.size(), PulledSpikes::most_parts);
        for (Rank from = 0; from < processes; ++from)
          std::ranges::copy(fired_on(from, step), std::back_inserter(expected));
        std::ranges::sort(all, by_source);
        std::ranges::sort(expected, by_source);
        EXPECT_TRUE(all == expected);
        for (const auto& [view, copy] : std::exchange(kept, parts))
          EXPECT_TRUE(std::ranges::equal(view.all(), copy)) << "a view lasts through the next exchange";
      }
    });
    exchange.close();
    communicator.leave();
  });
}

TEST(Pull, NeedsNoDeliveryOnAProcessThatHasNothingToSubscribeTo) {
  with_communicators(2, [&](Communicator& communicator) {
    const std::unique_ptr<Workers> pool = make_thread_pool(2);
    Exchange exchange(communicator, *pool, {.placement = Placement::blocks(10, 2, 10)});
    const bool has_block = exchange.options().placement.count_on(communicator.rank()) > 0;
    if (has_block) exchange.subscribe(std::vector<SourceRange>{{0, 10}});
    exchange.assign_slots();
    exchange.finish();
    exchange.connect();
    pool->run([&](Worker worker) {
      for (Step step = 1; step <= intervals; ++step) {
        exchange.contribute(worker, {step, step}, std::vector<Spike>(has_block ? 1 : 0, {step, worker}));
        EXPECT_EQ(exchange.pull(worker).all().size(), has_block ? 2U : 0U);
      }
    });
    exchange.close();
  });
}

TEST(Pull, RefusesWhatWouldLoseSpikes) {
  with_communicators(1, [&](Communicator& communicator) {
    const std::unique_ptr<Workers> pool = make_thread_pool(1);
    const Placement placement = Placement::blocks(100, 1, 10);
    const std::vector<SourceRange> ranges{{10, 20}, {20, 30}, {31, 40}};
    Exchange plain(communicator, *pool, {.placement = placement, .compression = Compression::off});
    EXPECT_THROW(plain.subscribe(ranges), UsageError);

    Exchange exchange(communicator, *pool, {.placement = placement});
    EXPECT_THROW(exchange.subscribe(std::vector<SourceRange>{{90, 101}}), UsageError);
    EXPECT_THROW(exchange.subscribe(std::vector<SourceRange>{{9, 8}}), UsageError);
    exchange.subscribe(ranges);
    exchange.assign_slots();
    exchange.finish();
    EXPECT_THROW(exchange.subscribe(ranges), UsageError);
    exchange.connect();
    exchange.exchange({1, 1}, std::vector<Spike>{{1, 25}, {1, 30}});
    EXPECT_EQ(exchange.pull(0).of({10, 30}).size(), 1U);
    for (const SourceRange range : {SourceRange{9, 12}, {25, 35}, {39, 41}, {15, 12}})
      EXPECT_THROW(exchange.pull(0).of(range), UsageError);
    exchange.connect();
    EXPECT_TRUE(exchange.pull(0).of({10, 30}).empty());
  });
}

}  // namespace
}  // namespace spikemux::test
