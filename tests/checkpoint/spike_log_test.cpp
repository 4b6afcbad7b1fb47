#include "checkpoint/epoch/spike_log.hpp"

#include <gtest/gtest.h>

#include <algorithm>

#include <random>

#include "support/local_network.hpp"

namespace spikemux::checkpoint {
namespace {

TEST(SpikeLog, ShowsEverySpikeWheneverItIsAsked) {
  constexpr std::uint32_t own_sources = 10'000;
  const Placement placement = Placement::round_robin(2 * std::uint64_t{own_sources}, 2);
  SpikeLog log(placement, 1, 100);
  std::vector<Bytes> trains(own_sources);
  std::vector<Step> last(own_sources, 100);
  std::mt19937 random(1);
  for (Step step = 101; step <= 1000; ++step) {
    std::vector<Spike> fired;
    for (int nth = 0; nth < (step == 500 ? 30'000 : 40); ++nth) {
      const std::uint32_t index = nth == 0 ? own_sources - 1 : random() % own_sources;
      fired.push_back({step, placement.source_at(1, index)});
      ByteWriter(trains[index]).varint(step - std::exchange(last[index], step));
    }
    log.add(fired);
    for (std::uint32_t index = 0; step % 333 == 1 && index < own_sources; ++index)
      ASSERT_TRUE(std::ranges::equal(log.train(index), trains[index])) << step << ' ' << index;
  }
}

TEST(SpikeLog, RefusesForeignSpikesAtOnceAndUnorderedOnesBeforeItIsRead) {
  SpikeLog log(Placement::round_robin(100, 2), 1, 0);
  EXPECT_THROW(log.add(std::vector<Spike>{{5, 2}}), UsageError);
  log.add(std::vector<Spike>{{5, 3}, {4, 3}});
  EXPECT_THROW(log.bytes(), UsageError);
}

TEST(LogGatherer, EndsATurnAtEachBreakAndKeepsWithheldSpikesOnTheirOwnProcess) {
  test::run_ranks(test::make_machines(2), [](Transport& transport) {
    const auto scheduler = make_system_scheduler();
    Communicator communicator(transport, *scheduler, {});
    communicator.join();
    const Rank rank = communicator.rank();
    SpikeLog log(Placement::round_robin(4, 2), rank, 0);
    for (const Step step : {3, 8}) log.add(std::vector<Spike>{{step, rank}, {step, rank + 2}});
    const std::vector<Shortcut> breaks = {{.step = 5, .has = {}}, {.step = 12, .has = {}}};
    LogGatherer gatherer(communicator, log, {0, 10}, breaks);
    gatherer.share_only([](SourceId source) { return source < 2; });
    for (const auto& [last, fired] : {std::pair<Step, Step>{5, 3}, {10, 8}}) {
      const SpikeTrains* const trains = gatherer.next();
      EXPECT_EQ(gatherer.look_ahead(), last < 10);  // which leaves those as they are
      EXPECT_EQ(trains->steps().last, last);
      std::vector<Step> steps;
      for (SourceId source = 0; source < 4; ++source) {
        trains->read(source, steps);
        EXPECT_EQ(steps, std::vector<Step>(source < 2 || source % 2 == rank ? 1 : 0, fired));
      }
    }
    EXPECT_EQ(gatherer.next(), nullptr);
    communicator.leave();
  });
}

// So many sources take several rounds.
TEST(LogGatherer, GivesAProcessOnlyTheSpikesThatItKeeps) {
  test::run_ranks(test::make_machines(3), [](Transport& transport) {
    const auto scheduler = make_system_scheduler();
    Communicator communicator(transport, *scheduler, {});
    communicator.join();
    constexpr SourceId sources = 1'100'001;
    const Rank rank = communicator.rank();
    SpikeLog log(Placement::round_robin(sources, 3), rank, 0);
    std::vector<Spike> spikes;
    for (SourceId source = rank; source < sources; source += 3) spikes.push_back({1 + source % 200, source});
    log.add(spikes);
    LogGatherer gatherer(communicator, log, {0, 200});
    gatherer.keep_only([&](SourceId source) { return source % 5 == rank; });
    const SpikeTrains* const trains = gatherer.next();
    std::vector<Step> steps;
    SourceId right = 0;
    for (SourceId source = 0; source < sources; ++source) {
      trains->read(source, steps);
      right +=
          (source % 5 == rank ? steps.size() == 1 && steps[0] == 1 + source % 200 : steps.empty()) ? 1 : 0;
    }
    EXPECT_EQ(right, sources);
    communicator.leave();
  });
}

TEST(SpikeTrains, ReadsAnyPartOfALongTrainWithRepeatedSpikes) {
  std::vector<Step> all;
  Bytes train, list;
  for (Step nth = 0, step = 10; nth < 2000; ++nth) {
    const Step gap = nth % 400 > 100 ? 0 : 1 + nth * 37 % 300;
    ByteWriter(train).varint(gap);
    all.push_back(step += gap);
  }
  ByteWriter(list).array(train);
  SpikeTrains trains({11, all.back()}, 100);
  trains.add(std::move(list), [](std::uint32_t /*nth*/) { return 70; });
  std::vector<Step> steps;
  for (const Step spike : all) {
    for (const Step first : {spike, spike + 1}) {
      trains.read(70, {first, first + 500}, steps);
      ASSERT_EQ(steps, std::vector(std::ranges::lower_bound(all, first),
                                   std::ranges::upper_bound(all, first + 500)));
    }
  }
}

}  // namespace
}  // namespace spikemux::checkpoint
