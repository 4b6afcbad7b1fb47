// The whole record in one keeper's folder, kept in few files.
#pragma once

#include <map>

#include "checkpoint/epoch/context.hpp"
#include "checkpoint/files/segment_list.hpp"

namespace spikemux::checkpoint {

/// One series of it.
class SeriesArchive {
 public:
  SeriesArchive(const Context& context, Series series, SegmentList list = SegmentList())
      : context_(context), folder_(record_in(context.folder)), series_(series), list_(std::move(list)) {}

  /// For steps that an earlier epoch has computed. It ranks just below this epoch's own segments, since the
  /// application may compute the steps again, and otherwise. Epochs lie far apart.
  static Epoch epoch_of_copies(const Context& context) { return context.epoch - 1; }
  SegmentWriter begin_copy(StepRange range) const {
    return begin_segment({range, epoch_of_copies(context_)});
  }

  /// Removes the segments up to `through` that do not count, as far as it has others for their steps.
  void remove_needless(Step through);
  /// The same, but throws Damage if it lacks one of those steps.
  void prune(Step through);
  /// Merges small segments of `earliest` or later among those steps, which this epoch must not compute later.
  /// It removes none. False if there were too few.
  bool merge_small(Step through, Epoch earliest);
  /// Reads the steps up to `through`. Throws Damage if one has no segment, or one that is not intact.
  void verify(Step through) const;
  /// For a series that is no longer kept. Removes its segments up to that step.
  void give_up(Step through) const;

 private:
  SegmentWriter begin_segment(SegmentId id) const {
    return {context_.disk, folder_, id, context_.run(), std::array{series_}};
  }
  std::vector<SegmentId> list_segments() const;
  std::vector<SegmentPiece> whole_cover(std::span<const SegmentId> segments, Step through) const;
  std::span<const SegmentPiece> worth_merging(std::span<const SegmentId> segments,
                                              std::span<const SegmentPiece> pieces, Epoch earliest);
  std::uint64_t bytes_of(const SegmentId& segment);
  void merge(std::span<const SegmentId> segments, std::span<const SegmentPiece> pieces) const;
  void remove_others(std::span<const SegmentId> segments, std::span<const SegmentPiece> pieces);
  void remove_damaged(Step through) const;

  const Context& context_;
  Path folder_;
  Series series_;
  SegmentList list_;
  std::map<SegmentId, std::uint64_t> sizes_;
};

/// Does the same for all series that the epoch keeps.
class Archive {
 public:
  /// For the steps of `own`, only this epoch's segments count.
  Archive(const Context& context, const SegmentLists& lists, StepRange own = {});

  SegmentWriter begin_segment(StepRange range) const;
  void remove_needless(Step through);
  void prune(Step through);
  /// For a recovery, before its mark: merges small segments of any epochs, and leaves those to the mark that
  /// lists them.
  void merge_small(Step through);
  /// Replaces small segments of this epoch by a large one. Other epochs' stay, since this process may have
  /// been paused and replaced, and its successor may have listed them.
  void compact(Step through);
  void verify(Step through) const;

 private:
  const Context& context_;
  std::vector<SeriesArchive> series_;
};

/// Gives some steps of a segment as a sequence of blocks.
class SegmentPieceReader {
 public:
  SegmentPieceReader(Disk& disk, const Path& folder, SegmentId id, Series series, StepRange range)
      : spikes_(disk, folder, id, series), samples_(disk, folder, id, series), range_(range) {}

  /// About so many bytes. Empty at the end.
  Bytes next(std::size_t bytes);

 private:
  SegmentReader spikes_;
  SegmentReader samples_;
  StepRange range_;
};

}  // namespace spikemux::checkpoint
