// Which sites get the files of a chain that lie too close together in a new list. Mostly two opposite ones.
#pragma once

#include <optional>

#include "checkpoint/epoch/ring.hpp"
#include "checkpoint/epoch/site_set.hpp"

namespace spikemux::checkpoint {

struct PlacedPart {
  SiteSet sites;
  std::uint64_t bytes = 0;
  std::optional<SiteSet> usual = {};  ///< Where a save would put it, if today's processes wrote it.
};

/// What a site needs to save and to replay, beside an even share of so many bytes of a chain.
inline std::uint64_t working_room(std::uint64_t share) { return share / 8; }

/// Further sites, each with `least_room`, that make a file on the `held` ones outlast each rack. That may
/// take two. None if there are no such sites.
std::vector<Machine> substitutes_for(const Ring& ring, const SiteSet& held,
                                     std::span<const std::uint64_t> room, std::uint64_t least_room);

/// By link and part: its new sites. None for one that is apart, or that no pair has room for. The links move
/// in turn, and each frees its old places. It spares full disks first, then evens out the load, and then
/// sends little.
std::vector<std::vector<std::optional<SiteSet>>> choose_pairs(const Ring& ring,
                                                              std::span<const std::uint64_t> free_bytes,
                                                              std::span<const std::vector<PlacedPart>> links);

}  // namespace spikemux::checkpoint
