// The room on each disk, and the size and the places of each file of a chain.
#pragma once

#include "checkpoint/epoch/site_pairs.hpp"
#include "checkpoint/recovery/part_survey.hpp"

namespace spikemux::checkpoint {

struct Stock {
  std::vector<std::uint64_t> room;              ///< By site.
  std::vector<std::vector<PlacedPart>> placed;  ///< By link and part.
};

/// Collective, on several sites. The `full` sites have no room, whatever their disks say. Throws Damage.
Stock take_stock(const Context& context, const Chain& chain, std::span<const PartSurvey> links,
                 std::span<const Machine> full, Channel channel = Channel::main);

}  // namespace spikemux::checkpoint
