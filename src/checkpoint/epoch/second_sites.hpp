// Where the files of a chain get their second copy, once the list of machines has changed.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "spikemux/machines.hpp"

namespace spikemux::checkpoint {

/// A lost machine leaves twice its weights without a copy, which would overfill a few disks. So each file
/// goes to the site that has most room left.
class SecondSites {
 public:
  explicit SecondSites(std::span<const std::uint64_t> free_bytes)
      : free_bytes_(free_bytes.begin(), free_bytes.end()) {}

  /// How many places after `site` the copy of one of its files goes. Needs two sites.
  Machine choose_distance(Machine site, std::uint64_t file_bytes);
  /// What the fullest site then has left.
  std::uint64_t least_room() const { return std::ranges::min(free_bytes_); }

 private:
  std::vector<std::uint64_t> free_bytes_;  ///< By site.
};

}  // namespace spikemux::checkpoint
