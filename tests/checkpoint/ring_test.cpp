#include "checkpoint/epoch/ring.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <set>
#include <utility>

#include "support/known_bugs.hpp"
#include "support/local_network.hpp"

namespace spikemux::checkpoint {
namespace {

/// Each machine has one process.
Ring ring_of(const std::vector<Machine>& site_of) {
  const auto count = static_cast<Machine>(site_of.size());
  std::vector<std::string> names;
  while (names.size() <= std::ranges::max(site_of)) names.push_back(std::to_string(names.size()));
  return {Machines(names, site_of), test::make_machines(count, count)};
}

void check_places(const std::vector<Machine>& site_of) {
  SCOPED_TRACE(testing::PrintToString(site_of));
  const auto count = static_cast<Machine>(site_of.size());
  if (std::ranges::max(site_of) == 0) return;
  const Ring ring = ring_of(site_of);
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

TEST(PlacesOfCopies, AreEvenOnTheDisksBesideASharedFolder) {
  for (Machine count = 4; count <= 24; ++count) {
    for (Machine sharing = 1; sharing < count; ++sharing) {
      for (const Machine first : {Machine{0}, (count - sharing) / 2, count - sharing}) {
        std::vector<Machine> site_of;
        for (Machine nth = 0; nth < count; ++nth)
          site_of.push_back(nth < first + sharing ? std::min(nth, first) : nth - sharing + 1);
        const Ring ring = ring_of(site_of);
        const Machine disks = count - sharing;
        for (Rank rank = 0; rank < count; ++rank) {
          if (site_of[rank] == first) continue;
          std::size_t shares = 1;
          std::size_t files = 1;
          for (const Spacing spacing : ring.spacings()) {
            shares += ring.copied_to(rank, spacing).size();
            ++files;
            // The shared folder can take only one file of each share.
            const std::size_t even = std::max(files, ((files - 1) * count + disks - 1) / disks);
            EXPECT_LE(shares, even) << testing::PrintToString(site_of) << ", rank " << rank << " " << files;
          }
        }
      }
    }
  }
}

/// Each way to put so many things into numbered groups.
std::vector<std::vector<Machine>> groupings(std::size_t size) {
  std::vector<std::vector<Machine>> all = {{0}};
  while (all[0].size() < size) {
    for (const std::vector<Machine>& list : std::exchange(all, {})) {
      for (Machine group = 0; group <= std::ranges::max(list) + 1; ++group)
        all.emplace_back(list).push_back(group);
    }
  }
  return all;
}

Machines grouped(const std::vector<Machine>& group_of) {
  return {std::vector<std::string>(std::ranges::max(group_of) + 1, "name"), group_of};
}

TEST(PlacesOfCopies, AreThreeFromFourSitesOnWhateverTheirHosts) {
  for (const std::vector<Machine>& site_of : groupings(6)) {
    for (const std::vector<Machine>& host_of : groupings(6)) {
      const Machines sites = grouped(site_of);
      const Machines hosts = grouped(host_of);
      if (sites.count() == 1 || hosts.count() == 1) continue;
      for (const Machine left_out : {0, 1}) {
        const Ring ring(sites, hosts, {hosts.count() + left_out, left_out, host_of});
        for (Rank rank = 0; rank < 6; ++rank) {
          std::vector<Machine> held = {site_of[rank]};
          for (const Spacing spacing : ring.spacings())
            held.push_back(site_of[ring.holder_for(rank, spacing)]);
          const std::size_t files = sites.count() > 2 && sites.count() + left_out >= 4 ? 3 : 2;
          ASSERT_TRUE(std::set(held.begin(), held.end()).size() == files && ring.are_enough(held))
              << testing::PrintToString(std::tuple(site_of, host_of, left_out, held));
        }
      }
    }
  }
}

/// Its own, and the copies that it takes.
std::size_t shares_held(const Ring& ring, Rank rank) {
  std::size_t shares = 1;
  for (const Spacing spacing : ring.spacings()) shares += ring.copied_to(rank, spacing).size();
  return shares;
}

TEST(PlacesOfCopies, FitTheStatedRoomOfADiskWhoseSiblingIsEvicted) {
  const std::vector<Machine> host_of = {0, 0, 1, 1, 2};
  const Ring ring(grouped({0, 1, 2, 3, 4}), grouped(host_of), {3, 1, host_of});
  SKIP_AS_OPEN_BUG(962, shares_held(ring, 4), testing::Gt(3U));
}

TEST(PlacesOfCopies, FitTheStatedRoomBesideASharedFolderThatLiesOppositeItself) {
  const Ring ring = ring_of({0, 1, 0, 2});
  SKIP_AS_OPEN_BUG(964, std::max(shares_held(ring, 1), shares_held(ring, 3)), testing::Gt(2U));
}

TEST(PlacesOfCopies, OutlastEachRackOfTheFullListWhileAQuarterIsLeftOut) {
  for (Machine length = 4; length <= 13; ++length) {
    for (unsigned missing = 1; missing < 1U << length; ++missing) {
      FullList full{length, static_cast<Machine>(std::popcount(missing))};
      if (full.left_out > length / 4) continue;
      for (Machine place = 0; place < length; ++place) {
        if ((missing >> place & 1) == 0) full.places.push_back(place);
      }
      const Machine count = length - full.left_out;
      const Machines machines = test::make_machines(count, count);
      const Ring ring(machines, machines, full);
      for (Rank rank = 0; rank < count; ++rank) {
        const std::array holders = {rank, ring.holder_for(rank, Spacing::opposite),
                                    ring.holder_for(rank, Spacing::beyond)};
        for (Machine rack = 0; rack < length; ++rack) {
          const auto is_left = [&](Rank holder) {
            return (full.places[holder] + length - rack) % length >= length / 2;
          };
          ASSERT_TRUE(std::ranges::any_of(holders, is_left))
              << testing::PrintToString(std::tuple(full.places, rank, rack));
        }
        // Far from a wide gap, a third copy would be of no use.
        ASSERT_LE(ring.copied_to(rank, Spacing::beyond).size(), std::min(full.left_out, 2U))
            << testing::PrintToString(full.places);
      }
    }
  }
}

}  // namespace
}  // namespace spikemux::checkpoint
