#include "checkpoint/epoch/racks.hpp"

#include <algorithm>
#include <set>

namespace spikemux::checkpoint {

Racks::Racks(const Machines& hosts, Machine list_length, std::span<const Machine> place_of_rank)
    : length_(list_length), by_host_(hosts.count()) {
  const Machine left = places_left();
  for (Machine host = 0; host < hosts.count(); ++host) {
    std::set<Machine> places;
    for (const Rank rank : hosts.ranks_on(host)) places.insert(place_of_rank[rank]);
    // What such a rack leaves lies in one gap between two of the places. Only one gap can be so wide.
    Machine before = *places.rbegin();
    for (const Machine place : places) {
      const Machine gap = place == before ? length_ : distance(before, place);
      if (gap > left) by_host_[host] = {(before + 1 + left) % length_, gap - left};
      before = place;
    }
  }
}

bool Racks::leave_one_of(std::span<const Machine> hosts) const {
  // If a rack takes all, so does one that is the first to take one of them.
  return std::ranges::none_of(hosts, [&](Machine one) {
    return std::ranges::all_of(hosts, [&](Machine other) {
      return distance(by_host_[other].first, by_host_[one].first) < by_host_[other].count;
    });
  });
}

}  // namespace spikemux::checkpoint
