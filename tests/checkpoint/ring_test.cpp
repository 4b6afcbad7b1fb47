#include "checkpoint/epoch/ring.hpp"

#include <gtest/gtest.h>

#include <algorithm>

#include "support/local_network.hpp"

namespace spikemux::checkpoint {
namespace {

/// Each machine has one process.
void check_places(const std::vector<Machine>& site_of) {
  SCOPED_TRACE(testing::PrintToString(site_of));
  const auto count = static_cast<Machine>(site_of.size());
  std::vector<std::string> names;
  while (names.size() <= std::ranges::max(site_of)) names.push_back(std::to_string(names.size()));
  if (names.size() == 1) return;
  const Ring ring(Machines(names, site_of), test::make_machines(count, count));
  for (Rank rank = 0; rank < count; ++rank) {
    std::vector<Machine> sites = {site_of[rank]};
    for (const Spacing spacing : ring.spacings()) {
      const Rank holder = ring.holder_for(rank, spacing);
      sites.push_back(site_of[holder]);
      for (Rank other = 0; other < count; ++other)
        ASSERT_EQ(std::ranges::count(ring.copied_to(other, spacing), rank), other == holder ? 1 : 0);
    }
    ASSERT_TRUE(ring.are_enough(sites));
    ASSERT_TRUE(ring.are_apart(std::span(sites).first(2)));
    for (Machine rack = 0; rack < count; ++rack) {
      bool is_left = false;
      for (Machine nth = count / 2; nth < count; ++nth) {
        const Machine site = site_of[(rack + nth) % count];
        is_left = is_left || site == sites[0] || site == sites[1];
      }
      ASSERT_TRUE(is_left) << "rank " << rank << ", rack from " << rack;
    }
  }
}

TEST(PlacesOfCopies, OutlastEachRackHoweverTheMachinesShareFolders) {
  for (std::vector<std::vector<Machine>> lists = {{0}}; !lists.empty() && !HasFailure();) {
    const std::vector<Machine> list = lists.back();
    lists.pop_back();
    check_places(list);
    for (Machine site = 0; list.size() < 8 && site <= std::ranges::max(list) + 1; ++site)
      lists.emplace_back(list).push_back(site);
  }
}

}  // namespace
}  // namespace spikemux::checkpoint
