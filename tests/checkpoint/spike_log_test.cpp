#include "checkpoint/epoch/spike_log.hpp"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace spikemux::checkpoint
