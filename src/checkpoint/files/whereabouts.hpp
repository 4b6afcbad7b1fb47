// Where the second file of each part goes, and what a mark stores of that.
//
// Machines that fail together, such as those of a rack, are mostly close in the list. So a copy goes half way
// round it. journal/where-copies-lie.md has the reasons.
#pragma once

#include <array>

#include "spikemux/bytes.hpp"
#include "spikemux/machines.hpp"

namespace spikemux::checkpoint {

/// Checkpoints take the two in turn. Of four or more sites, no pair then holds both files of a part in both.
enum class Spacing { far, nearer };

/// In places of the list of sites.
Machine distance_of(Spacing spacing, Machine sites);
/// The process that stands for `rank` on the site that comes so many later in the list, which wraps around.
Rank rank_at(const Machines& sites, Rank rank, Machine distance);
/// The processes whose copies `rank` stores, if there are several sites.
std::vector<Rank> copied_to(const Machines& sites, Rank rank, Spacing spacing);

/// The two sites that have a part, the lower one first.
using Holders = std::array<Machine, 2>;
/// Whether they are as far apart as either spacing would put them.
bool are_apart(Holders holders, Machine sites);
/// By part, for a checkpoint that these sites write. Empty on a single site.
std::vector<Holders> holders_of(const Machines& sites, Spacing spacing);

struct Whereabouts {
  std::vector<std::string> sites = {};  ///< The names of their first machines. Empty on a single site.
  std::vector<Holders> parts = {};      ///< Of the saved checkpoint.

  /// Such as "a or c, and b or d": the sites that have these parts. Empty if it does not know.
  std::string name_holders(std::span<const Rank> of_parts) const;
  Bytes to_bytes() const;
  static Whereabouts from_bytes(ByteView bytes);
};

}  // namespace spikemux::checkpoint
