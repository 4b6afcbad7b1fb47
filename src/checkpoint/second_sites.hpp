// Where the files of a chain get their second copy, once the list of machines has changed.
#pragma once

#include <span>
#include <vector>

#include "checkpoint/whereabouts.hpp"

namespace spikemux::checkpoint {

/// A lost machine leaves twice its weights without a copy, which would overfill a few disks. So each file
/// goes to the site that holds least. All processes must make the same calls, and then get the same answers.
class SecondSites {
 public:
  explicit SecondSites(Machine sites) : held_(sites) {}

  /// Notes where the parts of a link are. `size` is that of one part, in any unit.
  void count(std::span<const Holders> parts, double size);
  /// How many places after `site` a further file goes. Needs two sites.
  Machine choose_distance(Machine site, double size);

 private:
  std::vector<double> held_;  ///< By site.
};

}  // namespace spikemux::checkpoint
