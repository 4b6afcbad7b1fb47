#include "checkpoint/epoch/second_sites.hpp"

#include <gtest/gtest.h>

#include <algorithm>

#include "checkpoint/files/whereabouts.hpp"

namespace spikemux::checkpoint {
namespace {

constexpr int links = 16;

/// Of a link that all `machines` wrote, in the list that lacks the `lost` one.
std::vector<Holders> holders_without(Machine lost, Machine machines) {
  std::vector<Holders> parts;
  for (Machine own = 0; own < machines; ++own) {
    Holders holders{own, (own + machines / 2) % machines};
    if (holders[0] == lost) holders[0] = holders[1];
    if (holders[1] == lost) holders[1] = holders[0];
    for (Machine& site : holders) site -= site > lost ? 1 : 0;
    std::ranges::sort(holders);
    parts.push_back(holders);
  }
  return parts;
}

/// How many files the fullest disk has once the chain is mended.
int most_files_without(Machine lost, Machine machines) {
  const Machine sites = machines - 1;
  const std::vector<Holders> parts = holders_without(lost, machines);
  std::vector<std::uint64_t> room(sites, 100);
  for (const auto [first, second] : parts) {
    room[first] -= links;
    if (second != first) room[second] -= links;
  }
  SecondSites second_sites(room);
  std::vector<int> files(sites);
  for (int link = 0; link < links; ++link) {
    for (auto [first, second] : parts) {
      if (first == second) {
        const Machine distance = second_sites.choose_distance(first, 1);
        EXPECT_GE(std::min(distance, sites - distance), std::max<Machine>(1, sites / 5));
        second = (first + distance) % sites;
      }
      ++files[first];
      ++files[second];
    }
  }
  return std::ranges::max(files);
}

TEST(SecondSites, ShareOutWhatALostMachineHeld) {
  for (Machine machines = 3; machines <= 70; ++machines) {
    const int more = machines < 5 ? 16 : machines < 8 ? 9 : machines < 64 ? 6 : 1;
    for (Machine lost = 0; lost < machines; ++lost)
      EXPECT_LE(most_files_without(lost, machines), 2 * links + more) << lost << " of " << machines;
  }
}

TEST(SecondSites, HaveMostRoomLeftOrElseAreFarthest) {
  SecondSites second_sites(std::vector<std::uint64_t>{900, 50, 20, 20});
  EXPECT_EQ(second_sites.choose_distance(0, 10), 1U);
  EXPECT_EQ(second_sites.choose_distance(0, 20), 1U);
  EXPECT_EQ(second_sites.least_room(), 20U);
  EXPECT_EQ(second_sites.choose_distance(0, 30), 2U);
  EXPECT_EQ(second_sites.least_room(), 0U);
  EXPECT_EQ(second_sites.choose_distance(0, 10), 1U);
  EXPECT_EQ(second_sites.choose_distance(0, 10), 3U);
}

}  // namespace
}  // namespace spikemux::checkpoint
