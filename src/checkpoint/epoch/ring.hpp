// Where the copies of a file go, and whether the places of a file are far enough apart.
//
// Machines that fail together, such as those of a rack, are mostly close in the list. So a copy goes half way
// round it. journal/where-copies-lie.md has the reasons.
#pragma once

#include "checkpoint/files/whereabouts.hpp"

namespace spikemux::checkpoint {

/// Half way round, and one place beyond that.
enum class Spacing { opposite, beyond };

/// The hosts in the order of the list, which wraps around. A shared folder counts as one host, but has the
/// places of all its machines.
class Ring {
 public:
  explicit Ring(const Machines& sites) : Ring(sites, sites) {}
  /// `list` is from agree_on_hosts().
  Ring(const Machines& sites, const Machines& list);

  /// Of a checkpoint's and the record's copies. The first outlasts a rack. From four hosts on there is a
  /// second, so that any two may be lost. Slices have only the first.
  std::span<const Spacing> spacings() const;
  /// The process that stores that copy of the files of `rank`. On a single site, itself.
  Rank holder_for(Rank rank, Spacing spacing) const;
  /// Likewise.
  Machine site_for(Machine site, Spacing spacing) const;
  /// The processes for which `rank` is that holder.
  std::vector<Rank> copied_to(Rank rank, Spacing spacing) const;
  /// By part, for a checkpoint that these sites write. Empty on a single site.
  std::vector<Holders> holders() const;
  /// Whether one of these sites is left when any half of the list in a row is lost.
  bool are_apart(std::span<const Machine> sites) const;
  /// Whether they are on as many hosts as a checkpoint and its copies should be.
  bool are_enough(std::span<const Machine> sites) const;

 private:
  /// Ascending, and each once.
  std::vector<Machine> hosts_among(std::span<const Machine> sites) const;
  Machine distance_of(Machine host, Spacing spacing) const;

  Machines sites_;
  Machines hosts_;
  Machine list_length_;
  std::vector<std::vector<Machine>> places_;  // by host
  std::vector<Machine> opposites_;            // likewise
};

/// The process that stands for `rank` in the group that comes so many later in the list, which wraps around.
Rank rank_at(const Machines& groups, Rank rank, Machine distance);

}  // namespace spikemux::checkpoint
