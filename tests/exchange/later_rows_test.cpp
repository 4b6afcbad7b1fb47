#include "spikemux/later_rows.hpp"

#include <gmock/gmock.h>

#include <tuple>

namespace spikemux {
namespace {

using testing::ElementsAre;
using Taken = std::tuple<SynapseType, Step, SourceId>;

void keep(LaterRows& later, SynapseType type, Step read_through, std::initializer_list<SourceId> sources) {
  std::vector<RowSpike> rows;
  for (const SourceId source : sources) rows.push_back({{.count = 1, .source = source}, 1});
  later.keep({type, read_through, rows});
}

std::vector<Taken> take_all(LaterRows& later, Step deadline) {
  std::vector<Taken> taken;
  for (auto batch = later.take_due(deadline); !batch.rows.empty(); batch = later.take_due(deadline)) {
    for (const RowSpike& row : batch.rows) taken.emplace_back(batch.type, batch.read_through, row.source);
  }
  return taken;
}

TEST(LaterRows, GivesEachRowOnceInOrderWhenItIsDue) {
  LaterRows later(100);
  keep(later, 1, 45, {9});
  keep(later, 0, 30, {4, 2});
  keep(later, 1, 30, {3});
  EXPECT_THAT(take_all(later, 30), ElementsAre());
  EXPECT_THAT(take_all(later, 45), ElementsAre(Taken{0, 30, 4}, Taken{0, 30, 2}, Taken{1, 30, 3}));
  EXPECT_THAT(take_all(later, 46), ElementsAre(Taken{1, 45, 9}));
  EXPECT_THAT(take_all(later, 1000), ElementsAre());
}

TEST(LaterRows, TakesBackRowsThatItHasJustGiven) {
  LaterRows later(3);
  keep(later, 0, 30, {1, 2, 3});
  EXPECT_FALSE(later.has_room(1));
  const LaterRows::Batch due = later.take_due(45);
  later.keep({0, 45, due.rows.last(2)});
  EXPECT_TRUE(later.has_room(1));
  EXPECT_THAT(take_all(later, 60), ElementsAre(Taken{0, 45, 2}, Taken{0, 45, 3}));
}

TEST(LaterRows, KeepsNoRoomForPastBursts) {
  constexpr Step lists = 100;
  constexpr std::size_t burst = 1000;
  const std::vector<RowSpike> rows(burst);
  LaterRows later(burst + lists);
  std::size_t taken = 0;
  for (Step now = 1; now <= lists * lists; ++now) {
    for (auto due = later.take_due(now + 1); !due.rows.empty(); due = later.take_due(now + 1))
      taken += due.rows.size();
    later.keep({0, now + lists, std::span(rows).first(now % (lists + 3) == 0 ? burst : 1)});
  }
  EXPECT_EQ(taken, 99 * lists + 96 * (burst - 1));
  EXPECT_LE(later.bytes(), 4 * (burst + lists) * sizeof(RowSpike));
}

}  // namespace
}  // namespace spikemux
