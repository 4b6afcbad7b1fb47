#include "checkpoint/epoch/ring.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <map>
#include <numeric>
#include <random>
#include <set>
#include <utility>

#include "support/local_network.hpp"

namespace spikemux::checkpoint {
namespace {

using Numbers = std::vector<Machine>;

/// The groups are numbered anew, in the order of their first members.
Machines grouped(const Numbers& key_of) {
  std::map<Machine, Machine> numbers;
  Numbers group_of;
  for (const Machine key : key_of) group_of.push_back(numbers.emplace(key, numbers.size()).first->second);
  return {std::vector<std::string>(numbers.size(), "name"), group_of};
}

Numbers up_to(Machine count) {
  Numbers numbers(count);
  std::iota(numbers.begin(), numbers.end(), 0);
  return numbers;
}

/// The machines that are left of a list. Each has one process.
struct Cluster {
  Numbers site_of;
  Numbers place_of;  ///< That of its host, in the full list.
  Machine length = 0;
  Machine left_out = 0;

  static Cluster with_folders(const Numbers& site_of) {
    const auto count = static_cast<Machine>(site_of.size());
    return {site_of, up_to(count), count};
  }

  template <class IsEvicted>
  static Cluster without(Machine length, const IsEvicted& is_evicted) {
    Numbers left = up_to(length);
    const auto left_out = static_cast<Machine>(std::erase_if(left, is_evicted));
    return {left, left, length, left_out};
  }

  Machine count() const { return static_cast<Machine>(site_of.size()); }
  std::string name() const { return testing::PrintToString(std::tuple(site_of, place_of, length, left_out)); }
  Ring ring() const {
    return {grouped(up_to(count())), grouped(site_of), grouped(place_of), {length, left_out, place_of}};
  }

  std::size_t sites_among(const Numbers& machines) const {
    std::set<Machine> sites;
    for (const Machine machine : machines) sites.insert(site_of[machine]);
    return sites.size();
  }

  std::size_t files() const {
    const std::size_t sites = sites_among(up_to(count()));
    return sites > 2 && sites + left_out >= 4 ? 3 : 2;
  }

  /// A shared folder is left if any of its machines is.
  bool is_left(Machine machine, Machine rack) const {
    return std::ranges::any_of(up_to(count()), [&](Machine other) {
      return site_of[other] == site_of[machine] && (place_of[other] + length - rack) % length >= length / 2;
    });
  }

  bool outlast_each_rack(const Numbers& machines) const {
    return std::ranges::all_of(up_to(length), [&](Machine rack) {
      return std::ranges::any_of(machines, [&](Machine machine) { return is_left(machine, rack); });
    });
  }

  /// Each part needs a file outside each rack, and so many files on different sites.
  double least_load(std::size_t part_files) const {
    double least = static_cast<double>(part_files);
    for (Machine rack = 0; rack < length; ++rack) {
      const auto left =
          std::ranges::count_if(up_to(count()), [&](Machine each) { return is_left(each, rack); });
      if (left > 0) least = std::max(least, count() / static_cast<double>(left));
    }
    for (const Machine site : site_of) {
      const auto others = static_cast<double>(count() - std::ranges::count(site_of, site));
      least = std::max(least, static_cast<double>((part_files - 1) * count()) / others);
    }
    return least;
  }
};

Numbers share_of(const CopyLayout& layout, Rank rank) {
  Numbers share = {rank};
  for (const Rank holder : layout.holders_for(rank)) share.push_back(holder);
  return share;
}

/// In shares, and in the mean over the layouts.
double most_load(std::span<const CopyLayout> layouts, Machine count) {
  std::size_t most = 0;
  for (Rank rank = 0; rank < count; ++rank) {
    std::size_t files = 0;
    for (const CopyLayout& layout : layouts) files += 1 + layout.copied_to(rank).size();
    most = std::max(most, files);
  }
  return static_cast<double>(most) / static_cast<double>(layouts.size());
}

double most_whole_load(const Cluster& cluster) {
  return most_load(std::array{cluster.ring().whole()}, cluster.count());
}

double most_sliced_load(const Cluster& cluster) {
  return most_load(cluster.ring().sliced(), cluster.count());
}

void check_layout(const Cluster& cluster, const Ring& ring, const CopyLayout& layout) {
  const bool can_outlast_racks = cluster.outlast_each_rack(up_to(cluster.count()));
  for (Rank rank = 0; rank < cluster.count(); ++rank) {
    const Numbers share = share_of(layout, rank);
    const SiteSet sites = layout.sites_for(rank, ring.sites());
    ASSERT_EQ(cluster.sites_among(share), share.size()) << rank;
    ASSERT_TRUE(ring.are_apart(sites.all())) << rank;
    ASSERT_TRUE(!can_outlast_racks || cluster.outlast_each_rack(share)) << rank;
    if (&layout == &ring.whole()) {
      ASSERT_TRUE(share.size() == cluster.files() && ring.are_enough(sites.all())) << rank;
    } else {
      ASSERT_TRUE(share.size() == 2 || (share.size() == 3 && cluster.left_out > 0)) << rank;
    }
    for (Rank other = 0; other < cluster.count(); ++other) {
      const bool holds = other != rank && std::ranges::count(share, other) > 0;
      ASSERT_EQ(std::ranges::count(layout.copied_to(other), rank), holds ? 1 : 0);
    }
  }
}

void check_safety(const Cluster& cluster) {
  if (grouped(cluster.site_of).count() == 1 || grouped(cluster.place_of).count() == 1) return;
  SCOPED_TRACE(cluster.name());
  const Ring ring = cluster.ring();
  check_layout(cluster, ring, ring.whole());
  for (const CopyLayout& layout : ring.sliced()) check_layout(cluster, ring, layout);
}

/// Each way to put so many things into numbered groups.
std::vector<Numbers> groupings(std::size_t size) {
  std::vector<Numbers> all = {{0}};
  while (all[0].size() < size) {
    for (const Numbers& list : std::exchange(all, {})) {
      for (Machine group = 0; group <= std::ranges::max(list) + 1; ++group)
        all.emplace_back(list).push_back(group);
    }
  }
  return all;
}

/// Each way to evict some of up to so many machines, and leave a majority.
std::vector<Cluster> evictions(Machine longest) {
  std::vector<Cluster> all;
  for (Machine length = 3; length <= longest; ++length) {
    for (unsigned evicted = 1; evicted < 1U << length; ++evicted) {
      if (2 * static_cast<Machine>(std::popcount(evicted)) < length)
        all.push_back(Cluster::without(length, [&](Machine place) { return (evicted >> place & 1) != 0; }));
    }
  }
  return all;
}

/// Hosts with one to three disks, of which some may be one shared folder, and some are evicted.
Cluster drawn_cluster(unsigned seed) {
  std::mt19937 draw(seed);
  Cluster cluster{.site_of = {}, .place_of = {}, .length = static_cast<Machine>(2 + draw() % 11)};
  const auto most_disks = 1 + draw() % 3;
  const auto sharing_tenths = draw() % 2 * (draw() % 6);
  const auto evicted_tenths = draw() % 5;
  for (Machine place = 0; place < cluster.length; ++place) {
    const bool shares = draw() % 10 < sharing_tenths;
    for (auto disks = shares ? 1 : 1 + draw() % most_disks; disks > 0; --disks) {
      if (draw() % 10 < evicted_tenths && place > 1) {
        ++cluster.left_out;
        continue;
      }
      cluster.site_of.push_back(shares ? 0 : 1 + cluster.count());
      cluster.place_of.push_back(place);
    }
  }
  return cluster;
}

TEST(PlacesOfCopies, AreHalfWayRoundAPlainListAndOnePlaceFurther) {
  for (Machine count = 4; count <= 24; ++count) {
    const Ring ring(test::make_machines(2 * count, count));
    for (Rank rank = 0; rank < 2 * count; ++rank) {
      const Rank opposite = (rank + count / 2 * 2) % (2 * count);
      EXPECT_EQ(share_of(ring.whole(), rank), (Numbers{rank, opposite, (opposite + 2) % (2 * count)}));
      for (const CopyLayout& layout : ring.sliced())
        EXPECT_EQ(share_of(layout, rank), (Numbers{rank, opposite}));
    }
  }
}

TEST(PlacesOfCopies, OfSlicesAreScatteredEvenlyAndNarrowlyAmongNamedRacks) {
  for (const Machine size : {2, 4, 8}) {
    for (Machine count = std::max<Machine>(8, size + 1); count <= 70; ++count) {
      Cluster cluster{.site_of = up_to(count), .place_of = {}, .length = (count + size - 1) / size};
      for (const Machine machine : cluster.site_of) cluster.place_of.push_back(machine / size);
      SCOPED_TRACE(testing::PrintToString(std::pair(size, count)));
      check_safety(cluster);
      const Machine last = count - (cluster.length - 1) * size;
      // Among an even number of racks only the opposite one is safe, however short. There are four turns.
      EXPECT_LE(most_sliced_load(cluster),
                cluster.length % 2 == 0 ? 1 + std::ceil(4.0 * size / last) / 4 : 2);
      const Ring ring = cluster.ring();
      for (Rank rank = 0; rank < count; ++rank) {
        std::set<Rank> holders;
        for (const CopyLayout& layout : ring.sliced()) holders.insert(layout.holders_for(rank).front());
        EXPECT_TRUE(last < size || holders.size() >= std::min<Machine>(size, 3)) << rank;
        EXPECT_LE(holders.size(), 4U) << rank;
      }
    }
  }
}

TEST(PlacesOfCopies, OutlastEachRackHoweverTheMachinesShareFolders) {
  for (std::size_t count = 2; count <= 8 && !HasFailure(); ++count) {
    for (const Numbers& site_of : groupings(count)) check_safety(Cluster::with_folders(site_of));
  }
}

TEST(PlacesOfCopies, AreEvenOnTheDisksBesideASharedFolder) {
  for (Machine count = 4; count <= 24; ++count) {
    for (Machine sharing = 1; sharing < count; ++sharing) {
      for (const Machine first : {Machine{0}, (count - sharing) / 2, count - sharing}) {
        Numbers site_of;
        for (Machine nth = 0; nth < count; ++nth)
          site_of.push_back(nth < first + sharing ? std::min(nth, first) : nth - sharing + 1);
        const Cluster cluster = Cluster::with_folders(site_of);
        const Ring ring = cluster.ring();
        const Machine disks = count - sharing;
        for (const auto& [layout, files] :
             {std::pair(ring.whole(), cluster.files()), std::pair(ring.sliced().front(), std::size_t{2})}) {
          // The shared folder can take only one file of each share.
          const std::size_t even = std::max(files, ((files - 1) * count + disks - 1) / disks);
          for (Rank rank = 0; rank < count; ++rank) {
            EXPECT_TRUE(site_of[rank] == first || 1 + layout.copied_to(rank).size() <= even)
                << cluster.name() << ", rank " << rank << " " << files;
          }
        }
      }
    }
  }
}

TEST(PlacesOfCopies, AreThreeFromFourSitesOnWhateverTheirHosts) {
  for (const Numbers& site_of : groupings(6)) {
    for (const Numbers& host_of : groupings(6)) {
      const Machine hosts = grouped(host_of).count();
      if (grouped(site_of).count() == 1 || hosts == 1) continue;
      for (const Machine left_out : {0, 1}) {
        const Cluster cluster{site_of, host_of, hosts + left_out, left_out};
        const Ring ring = cluster.ring();
        for (Rank rank = 0; rank < 6; ++rank) {
          const SiteSet sites = ring.whole().sites_for(rank, ring.sites());
          ASSERT_TRUE(sites.all().size() == cluster.files() && ring.are_enough(sites.all()))
              << cluster.name();
        }
      }
    }
  }
}

TEST(PlacesOfCopies, AreOnThreeHostsWhereThatCostsNoRoom) {
  const Cluster cluster{up_to(6), {0, 0, 1, 1, 2, 2}, 3};
  for (Rank rank = 0; rank < 6; ++rank) {
    std::set<Machine> hosts;
    for (const Machine machine : share_of(cluster.ring().whole(), rank))
      hosts.insert(cluster.place_of[machine]);
    EXPECT_EQ(hosts.size(), 3U);
  }
}

TEST(PlacesOfCopies, FitTheStatedRoomOfADiskWhoseSiblingIsEvicted) {
  EXPECT_EQ(most_whole_load({up_to(5), {0, 0, 1, 1, 2}, 3, 1}), 3);
}

TEST(PlacesOfCopies, FitTheStatedRoomOfHostsWithUnequalNumbersOfDisks) {
  EXPECT_EQ(most_whole_load({up_to(8), {0, 0, 0, 0, 1, 2, 2, 2}, 3}), 3);
}

TEST(PlacesOfCopies, FitTheStatedRoomBesideASharedFolderThatLiesOppositeItself) {
  EXPECT_EQ(most_whole_load(Cluster::with_folders({0, 1, 0, 2})), 2);
  EXPECT_EQ(most_whole_load(Cluster::with_folders({0, 1, 0, 2, 0, 3})), 4);
}

TEST(PlacesOfCopies, OutlastEachRackOfTheFullListWhileAMajorityIsLeft) {
  for (const Cluster& cluster : evictions(13)) {
    if (cluster.length > 10 && cluster.left_out > cluster.length / 4) continue;  // for time
    ASSERT_TRUE(cluster.outlast_each_rack(up_to(cluster.count())));
    ASSERT_NO_FATAL_FAILURE(check_safety(cluster));
  }
}

TEST(PlacesOfCopies, OutlastEachRackOfTodaysListIfOneOfTheFullListHoldsAll) {
  const Ring ring = Cluster::without(12, [](Machine place) { return place >= 6; }).ring();
  for (Rank rank = 0; rank < 6; ++rank) {
    for (const CopyLayout& layout : ring.sliced())
      EXPECT_EQ(share_of(layout, rank), (Numbers{rank, (rank + 3) % 6}));
  }
}

TEST(PlacesOfCopies, FitTheStatedRoomWhileAQuarterIsLeftOut) {
  for (const Cluster& cluster : evictions(13)) {
    if (cluster.left_out > cluster.length / 4) continue;
    EXPECT_EQ(most_whole_load(cluster), 3) << cluster.name();
  }
}

TEST(PlacesOfCopies, ShareOutTheSlicesOfTheMachineOppositeAnEvictedOne) {
  for (Machine length = 4; length <= 70; ++length) {
    for (const Machine evicted : {Machine{0}, length / 2, length - 1}) {
      const Cluster cluster = Cluster::without(length, [&](Machine place) { return place == evicted; });
      EXPECT_LE(most_sliced_load(cluster), std::ceil(8 * cluster.least_load(2)) / 8) << cluster.name();
    }
  }
}

TEST(PlacesOfCopies, AreSafeAndAsEvenAsCountingAllowsInDrawnLists) {
  for (unsigned seed = 0; seed < 1500; ++seed) {
    const Cluster cluster = drawn_cluster(seed);
    check_safety(cluster);
    if (grouped(cluster.site_of).count() == 1 || !cluster.outlast_each_rack(up_to(cluster.count()))) continue;
    EXPECT_LE(most_whole_load(cluster), std::ceil(cluster.least_load(cluster.files()))) << cluster.name();
    // Two files must lie on opposite hosts, which the count leaves out.
    EXPECT_LE(most_sliced_load(cluster), std::ceil(cluster.least_load(2)) + 1) << cluster.name();
  }
}

TEST(PlacesOfCopies, FitTheStatedRoomWhereTheFirstSearchGetsStuck) {
  EXPECT_EQ(most_whole_load({up_to(12), {0, 0, 0, 1, 1, 2, 3, 4, 4, 5, 5, 5}, 6}), 3);
}

TEST(PlacesOfCopies, ShareOutTheSlicesOfADiskWhoseSiblingIsEvicted) {
  EXPECT_LE(most_sliced_load({up_to(7), {0, 0, 1, 1, 2, 2, 3}, 4, 1}), 2.5);
}

}  // namespace
}  // namespace spikemux::checkpoint
