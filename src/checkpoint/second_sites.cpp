#include "checkpoint/second_sites.hpp"

#include <algorithm>
#include <utility>

namespace spikemux::checkpoint {

void SecondSites::count(std::span<const Holders> parts, double size) {
  for (const auto [first, last] : parts) {
    if (first > last) continue;  // only the run's origin has it
    held_[first] += size;
    if (last != first) held_[last] += size;
  }
}

Machine SecondSites::choose_distance(Machine site, double size) {
  const auto sites = static_cast<Machine>(held_.size());
  const auto load_and_nearness = [&](Machine distance) {
    return std::pair(held_[(site + distance) % sites], std::max(distance, sites - distance));
  };
  // Those that are nearer in the list may fail together with the site.
  const Machine least = std::max<Machine>(1, sites / 5);
  Machine best = least;
  for (Machine distance = least + 1; distance <= sites - least; ++distance) {
    if (load_and_nearness(distance) < load_and_nearness(best)) best = distance;
  }
  held_[(site + best) % sites] += size;
  return best;
}

}  // namespace spikemux::checkpoint
