// The earlier checkpoints that hold the slices which a brief one lacks.
//
// Each has the spikes since the one before. So a replay goes through them in order, and takes up each slice
// where it was last stored. journal/weights-in-slices.md says why.
#pragma once

#include "checkpoint/names.hpp"
#include "spikemux/replay.hpp"

namespace spikemux::checkpoint {

/// A checkpoint with some replayable state. Step 0 counts as one that has it all, and no files.
struct Link {
  CheckpointId id = {};
  Slices slices = all_slices;

  friend bool operator==(const Link&, const Link&) = default;
};

struct Chain {
  Slices own = 0;                ///< Those in the brief checkpoint itself.
  std::vector<Link> links = {};  ///< Oldest first. The last is the anchor.

  /// For a whole checkpoint, and for a brief one that builds on a whole one or on a base.
  bool empty() const { return links.empty(); }
  bool contains(const CheckpointId& id) const;
  /// The slices that are stored nowhere after the `nth` link.
  Slices needed_from(std::size_t nth) const;
  /// The stage of a replay that begins at the `nth` link, for a checkpoint of `step`, without its readers.
  Past stage(std::size_t nth, Step step) const;
  /// The last one, for a checkpoint with slices of its own.
  Past own_stage(Step step, ItemReader& items) const;
  /// What a later checkpoint builds on, once this one is stored as `id`.
  std::vector<Link> links_after(const CheckpointId& id) const;

  /// For a checkpoint with the `width` slices that are next in turn, which must be fewer than all.
  static Chain following(std::vector<Link> links, int width);
  /// Throws FormatError unless it has all slices, in steps that ascend to `anchor`.
  void check(std::optional<Step> anchor) const;
  Bytes to_bytes() const;
  static Chain from_bytes(ByteView bytes);
};

}  // namespace spikemux::checkpoint
