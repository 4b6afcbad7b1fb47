#include "checkpoint/epoch/site_pairs.hpp"

#include <gtest/gtest.h>

#include <numeric>

#include "support/local_network.hpp"

namespace spikemux::checkpoint {
namespace {

constexpr std::uint64_t links = 16;

/// How many files each of the sites has, once a chain that the first `writers` of them wrote has moved.
std::vector<std::uint64_t> loads_after(Machine writers, const std::vector<std::uint64_t>& free_files) {
  const auto sites = static_cast<Machine>(free_files.size());
  const Ring ring(test::make_machines(sites, sites));
  std::vector<PlacedPart> parts(writers, {.sites = {}, .bytes = 1});
  for (Machine own = 0; own < writers; ++own) {
    for (const Machine site : {own, (own + writers / 2) % writers}) parts[own].sites.add(site);
  }
  std::vector<std::uint64_t> loads(sites);
  for (const auto& pairs : choose_pairs(ring, free_files, std::vector(links, parts))) {
    for (Machine own = 0; own < writers; ++own) {
      const std::optional<SiteSet>& pair = pairs[own];
      for (const Machine site : (pair ? *pair : parts[own].sites).all()) ++loads[site];
      EXPECT_TRUE(!pair || ring.are_apart(pair->all()));
    }
  }
  return loads;
}

TEST(SitePairs, GiveNoSiteMoreThanItHadWhenTheListGrows) {
  for (Machine sites = 4; sites <= 40; ++sites) {
    std::vector<std::uint64_t> room(sites, 1000);
    room[1] = ~std::uint64_t{0};
    for (Machine writers = 2; writers < sites; ++writers)
      EXPECT_LE(std::ranges::max(loads_after(writers, room)), 2 * links + 1) << writers << " of " << sites;
  }
}

TEST(SitePairs, ShareOutOldAndNewLinksAlike) {
  const Ring ring(test::make_machines(6, 6));
  const std::vector<PlacedPart> parts(2, {.sites = SiteSet(Holders{0, 1}), .bytes = 1000});
  std::vector<int> files(6);
  for (const auto& pairs :
       choose_pairs(ring, std::vector<std::uint64_t>(6, 1'000'000), std::vector(links, parts))) {
    for (const std::optional<SiteSet>& pair : pairs) {
      for (const Machine site : pair.value().all()) ++files[site];
    }
    EXPECT_LE(std::ranges::max(files), std::reduce(files.begin(), files.end()) / 6 + 1);
  }
}

TEST(SitePairs, LeaveASmallDiskRoomToSaveAndToReplay) {
  const std::vector<std::uint64_t> loads = loads_after(2, {100, 100, 10, 10});
  EXPECT_LE(loads[2], 5U);
  EXPECT_LE(loads[3], 5U);
}

TEST(SitePairs, FillNoDisk) {
  EXPECT_EQ(loads_after(2, {0, 0, 0, 100}), (std::vector<std::uint64_t>{0, 2 * links, 0, 2 * links}));
  EXPECT_EQ(loads_after(2, {0, 0, 0, 0}), (std::vector<std::uint64_t>{2 * links, 2 * links, 0, 0}));
}

}  // namespace
}  // namespace spikemux::checkpoint
