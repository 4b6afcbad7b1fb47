#include "checkpoint/epoch/second_sites.hpp"

#include <algorithm>
#include <utility>

namespace spikemux::checkpoint {

Machine SecondSites::choose_distance(Machine site, std::uint64_t file_bytes) {
  const auto sites = static_cast<Machine>(free_bytes_.size());
  const auto room_and_gap = [&](Machine distance) {
    return std::pair<std::uint64_t, Machine>(free_bytes_[(site + distance) % sites],
                                             std::min(distance, sites - distance));
  };
  // Those that are nearer in the list may fail together with the site.
  const Machine least = std::max<Machine>(1, sites / 5);
  Machine best = least;
  for (Machine distance = least + 1; distance <= sites - least; ++distance) {
    if (room_and_gap(distance) > room_and_gap(best)) best = distance;
  }
  std::uint64_t& room = free_bytes_[(site + best) % sites];
  room -= std::min(room, file_bytes);
  return best;
}

}  // namespace spikemux::checkpoint
