// Where the copies of a file go, and whether the places of a file are far enough apart.
//
// Machines that fail together, such as those of a rack, are mostly close in the list. So no half of the
// user's list may hold all files of a part. Within that rule, the disks get even loads. Where a rack or a
// host has several disks, slices are scattered among them, so that they share the sending after a loss.
// journal/where-copies-lie.md and journal/every-copy-after-a-recovery.md have the reasons.
#pragma once

#include "checkpoint/epoch/even_loads.hpp"
#include "checkpoint/epoch/racks.hpp"
#include "checkpoint/epoch/site_set.hpp"
#include "checkpoint/files/chain.hpp"
#include "checkpoint/files/whereabouts.hpp"

namespace spikemux::checkpoint {

/// The list as the user gave it, if the run has since gone on without some machines. Their racks are as large
/// as before, and so may be more than half of what is left.
struct FullList {
  Machine length = 0;                ///< In hosts.
  Machine left_out = 0;              ///< In machines.
  std::vector<Machine> places = {};  ///< By rank.
};

/// Which processes store the copies of one save's files. On a single site, none do.
class CopyLayout {
 public:
  /// `shares` is by machine.
  CopyLayout(const Machines& machines, std::span<const Share> shares);

  /// The most copies that a file has.
  std::size_t copy_count() const { return senders_.size(); }
  std::span<const Rank> holders_for(Rank rank) const { return holders_[rank]; }
  /// The processes whose `nth` copy `rank` stores.
  std::span<const Rank> copied_to(Rank rank, std::size_t nth) const { return senders_[nth][rank]; }
  /// Those of all its copies.
  std::vector<Rank> copied_to(Rank rank) const;
  /// Those of the own file of `rank`, and of its copies.
  SiteSet sites_for(Rank rank, const Machines& sites) const;
  /// By part. Empty on a single site.
  std::vector<Holders> holders(const Machines& sites) const;

 private:
  std::vector<std::vector<Rank>> holders_;               // by rank
  std::vector<std::vector<std::vector<Rank>>> senders_;  // by copy, and then by rank
};

/// A shared folder counts as one host, but has the places and the room of all its machines. Each of those has
/// its own holders, lest one disk get the copies of all.
class Ring {
 public:
  explicit Ring(const Machines& sites) : Ring(sites, sites, sites) {}
  /// `list` is from agree_on_hosts().
  Ring(const Machines& machines, const Machines& sites, const Machines& list, const FullList& full_list = {});

  const Machines& sites() const { return sites_; }
  /// For a checkpoint without slices. From four sites on it has two copies, so that any two sites may be
  /// lost. It keeps them after an eviction.
  const CopyLayout& whole() const { return layouts_.front(); }
  /// For slices, and for checkpoints that build on them. A file has a second copy only if no single one
  /// outlasts each rack. There may be several layouts, which take turns along the slices.
  std::span<const CopyLayout> sliced() const { return std::span(layouts_).subspan(1); }
  /// Whether a machine's slices have their copies on several others.
  bool scatters() const { return scatters_; }
  /// Where the first site's copy would lie if nothing were scattered.
  Machine opposite_of_first() const { return opposite_of_first_; }
  const CopyLayout& layout_for(const Link& link) const;
  /// For a checkpoint that builds on that chain, and for the link of its step.
  const CopyLayout& layout_for(const Chain& chain) const;

  /// Whether one of these sites is left when a host or a rack is lost.
  bool are_apart(std::span<const Machine> sites) const;
  /// Whether they are apart, and as many as a whole checkpoint has.
  bool are_enough(std::span<const Machine> sites) const;

 private:
  Machines sites_;
  Machines hosts_;
  Racks racks_;
  bool scatters_ = false;
  Machine opposite_of_first_ = 0;
  std::vector<CopyLayout> layouts_;
};

/// The process that stands for `rank` in the group that comes so many later in the list, which wraps around.
Rank rank_at(const Machines& groups, Rank rank, Machine distance);

}  // namespace spikemux::checkpoint
