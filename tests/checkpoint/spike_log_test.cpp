#include "checkpoint/epoch/spike_log.hpp"

#include <gtest/gtest.h>

#include <random>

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

}  // namespace
}  // namespace spikemux::checkpoint
