// The stored slices on which a brief checkpoint builds.
//
// Each link has the spikes since the one before. So a replay goes through them in order, and takes up each
// slice where it was last stored. journal/weights-in-slices.md says why.
#pragma once

#include <bit>

#include "checkpoint/files/names.hpp"
#include "spikemux/replay.hpp"

namespace spikemux::checkpoint {

/// Some slices of one step. A whole checkpoint counts as a link that has them all. So does step 0, which has
/// no files.
struct Link {
  CheckpointId id = {};
  Slices slices = all_slices;

  StateKind kind() const { return slices == all_slices ? StateKind::checkpoint : StateKind::slices; }
  friend bool operator==(const Link&, const Link&) = default;
};

/// So many from `first` on, round the end. Not all.
inline Slices slices_from(int first, int count) { return std::rotl((Slices{1} << count) - 1, first); }

/// Where a replay takes up some slices.
struct Stop {
  Link link;
  bool is_fresh = false;
  std::size_t nth = 0;  ///< Among the chain's links of its kind.
};

struct Chain {
  std::vector<Link> links =
      {};  ///< Oldest first. The last is the anchor, and may be of the checkpoint's step.
  /// Oldest first. These lie among the bases, on their own disk alone. They shorten a replay, and nothing is
  /// lost with them. Each has the spikes since the last of the other links, like a checkpoint of its step.
  std::vector<Link> fresh = {};

  /// For a whole checkpoint, and for a brief one that builds on a whole one or on a base.
  bool empty() const { return links.empty(); }
  bool contains(const CheckpointId& id, StateKind kind = StateKind::checkpoint) const;
  /// The slices that are stored nowhere after the `nth` link.
  Slices needed_from(std::size_t nth) const;
  /// The stage of a replay that begins at the `nth` link, for a checkpoint of `step`, without its readers.
  Past stage(std::size_t nth, Step step) const;

  /// The slice that is next in turn.
  int next_slice() const;
  /// Appends a link with the `count` slices that are next in turn, which must be some and not all. Drops
  /// those that are then needless.
  void extend(const CheckpointId& id, int count);

  /// Appends a fresh link, and drops those that are then needless.
  void add_fresh(const Link& link);
  bool has_fresh(const CheckpointId& id) const { return std::ranges::count(fresh, id, &Link::id) > 0; }
  /// The links of both kinds by their steps, from the first that a replay needs.
  std::vector<Stop> stops() const;

  /// Throws FormatError unless it has all slices, in steps that ascend to `anchor`.
  void check(std::optional<Step> anchor) const;
  /// Without the fresh links.
  Bytes to_bytes() const;
  static Chain from_bytes(ByteView bytes);

 private:
  void drop_needless_fresh();
};

/// For its stages.
Chain chain_of(std::span<const Stop> stops);

}  // namespace spikemux::checkpoint
