// Where the copies of a file go, and whether the places of a file are far enough apart.
//
// Machines that fail together, such as those of a rack, are mostly close in the list. So a copy goes half way
// round it. journal/where-copies-lie.md has the reasons.
#pragma once

#include <array>
#include <functional>

#include "checkpoint/files/whereabouts.hpp"

namespace spikemux::checkpoint {

/// Half way round, and one place beyond that.
enum class Spacing { opposite, beyond };

/// The list as the user gave it, if the run has since gone on without some machines. Their racks are as large
/// as before, and so may be more than half of what is left.
struct FullList {
  Machine length = 0;                ///< In hosts.
  Machine left_out = 0;              ///< In machines.
  std::vector<Machine> places = {};  ///< By rank.
};

/// The hosts in the order of the list, which wraps around. A shared folder counts as one host, but has the
/// places of all its machines. Each of those has its own holders, lest one disk get the copies of all.
class Ring {
 public:
  explicit Ring(const Machines& sites) : Ring(sites, sites) {}
  /// `list` is from agree_on_hosts().
  Ring(const Machines& sites, const Machines& list, const FullList& full_list = {});

  /// Of a checkpoint's and the record's copies. The first outlasts a rack. From four sites on there is a
  /// second, so that any two may be lost. It stays for the racks of a full list. Slices have only the first.
  std::span<const Spacing> spacings() const;
  /// The process that stores that copy of the files of `rank`. If there is no such copy, itself.
  Rank holder_for(Rank rank, Spacing spacing) const;
  /// Likewise.
  Machine site_for(Machine site, Spacing spacing) const;
  /// The processes for which `rank` is that holder.
  std::vector<Rank> copied_to(Rank rank, Spacing spacing) const;
  /// By part, for a checkpoint that these sites write. Empty on a single site.
  std::vector<Holders> holders() const;
  /// Whether one of these sites is left when any half of the list in a row is lost.
  bool are_apart(std::span<const Machine> sites) const;
  /// Whether they are as many, and as far apart in the full list, as a save would make them.
  bool are_enough(std::span<const Machine> sites) const;

 private:
  struct Copies {
    std::vector<Rank> holders;  ///< By rank.
    std::vector<Rank> senders;  ///< All ranks, in the order of their holders.
  };

  /// Where the hosts stand in a list.
  struct Places {
    Places(const Machines& hosts, Machine list_length, const std::function<Machine(Rank)>& place_of);
    bool are_apart(std::span<const Machine> hosts) const;

    Machine length;
    std::vector<std::vector<Machine>> by_host;
  };

  /// The first process from the next site on that is neither on the site of `rank` nor on that of its copy.
  Rank on_third_site(Rank rank) const;
  /// Ascending, and each once.
  std::vector<Machine> hosts_among(std::span<const Machine> sites) const;

  Machines sites_;
  Machines hosts_;
  Places places_;
  Places full_places_;
  std::size_t copy_count_;
  bool outlasts_full_racks_ = false;  // with every part that a save writes
  std::array<Copies, 2> copies_;      // by Spacing
};

/// The process that stands for `rank` in the group that comes so many later in the list, which wraps around.
Rank rank_at(const Machines& groups, Rank rank, Machine distance);

}  // namespace spikemux::checkpoint
