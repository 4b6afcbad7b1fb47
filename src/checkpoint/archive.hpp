// The whole record in one keeper's folder, kept in few files.
#pragma once

#include <map>

#include "checkpoint/context.hpp"
#include "checkpoint/record_epochs.hpp"

namespace spikemux::checkpoint {

inline constexpr std::string_view damaged_suffix = ".damaged";

/// For each series that the epoch keeps.
using SeriesEpochs = std::vector<RecordEpochs>;

/// One series of it.
class SeriesArchive {
 public:
  SeriesArchive(const Context& context, Series series, RecordEpochs epochs = {})
      : context_(context), folder_(record_in(context.folder)), series_(series), epochs_(std::move(epochs)) {}

  /// For steps that an earlier epoch has computed. It ranks just below this epoch's own segments, since the
  /// host may compute the steps again, and otherwise. Epochs lie far apart.
  static Epoch epoch_of_copies(const Context& context) { return context.epoch - 1; }
  SegmentWriter begin_copy(StepRange range) const {
    return begin_segment({range, epoch_of_copies(context_)});
  }

  /// Removes needless segments among the steps up to `through`. Throws Damage if it lacks one of those steps.
  void prune(Step through);
  /// Merges small segments among those steps, which this epoch must not compute later.
  void compact(Step through);
  /// Reads the steps up to `through`. Throws Damage if one has no segment, or one that is not intact.
  void verify(Step through) const;
  /// For a series that is no longer kept. Removes its segments up to that step.
  void give_up(Step through) const;

 private:
  SegmentWriter begin_segment(SegmentId id) const {
    return {context_.disk, folder_, id, context_.model, std::array{series_}};
  }
  std::vector<SegmentId> list_segments() const;
  std::vector<SegmentPiece> whole_cover(std::span<const SegmentId> segments, Step through) const;
  std::span<const SegmentPiece> worth_merging(std::span<const SegmentId> segments,
                                              std::span<const SegmentPiece> pieces);
  std::uint64_t bytes_of(const SegmentId& segment);
  void merge(std::span<const SegmentId> segments, std::span<const SegmentPiece> pieces) const;
  void remove_needless(std::span<const SegmentId> segments, Step through);
  void remove_damaged(Step through) const;

  const Context& context_;
  Path folder_;
  Series series_;
  RecordEpochs epochs_;
  std::map<SegmentId, std::uint64_t> sizes_;
};

/// Does the same for all series that the epoch keeps.
class Archive {
 public:
  /// For the steps of `own`, only this epoch's segments count.
  Archive(const Context& context, const SeriesEpochs& epochs, StepRange own = {});

  SegmentWriter begin_segment(StepRange range) const;
  void prune(Step through);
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
