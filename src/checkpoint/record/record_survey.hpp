// Which steps of the record the disks still hold intact, and getting them back to all keepers.
//
// The record is what the newest mark lists. Other segments, such as a backup's or an old disk's, only fill
// its gaps, the latest epoch's first, and then the checkpoint's digests must prove them.
#pragma once

#include "checkpoint/epoch/search_path.hpp"
#include "checkpoint/files/counts.hpp"
#include "checkpoint/record/archive.hpp"
#include "spikemux/run.hpp"

namespace spikemux::checkpoint {

/// For a site's leader. Gives intact segments their names back: releases up to 0.7.1 set them aside after a
/// failed read.
void reinstate_intact_segments(const Context& context);

class RecordSurvey {
 public:
  /// Collective. Reads every segment, and changes nothing. `marked` is the epoch of the newest mark on any
  /// site.
  RecordSurvey(const Context& context, SearchPath folders, Epoch marked, RunObserver& observer);

  /// All steps up to this one are on some disk.
  Step whole_through() const { return covered_through(ids_, {0, max_step}); }

  /// The same for `range`, by the segments of that epoch or a later one.
  Step stored_since(Epoch epoch, StepRange range) const;

  /// Whether the segments that count up to that step are known to be those that led to that epoch's states:
  /// it has written them, or its mark lists them as proven.
  bool is_vouched_for_by(Epoch epoch, Step through) const;
  /// This process's share of their spikes and samples.
  Counts count_here(Step through) const;

  /// Collective. Afterwards each keeper holds the steps up to `through` in each of its series, and no damaged
  /// segment counts. Those up to `proven` fit the checkpoint. Returns the lists of those segments: of this
  /// site if it is a keeper, or else of the first.
  SegmentLists restore(Step through, Step proven) const;

 private:
  enum class Standing : std::uint16_t { unlisted, listed, proven };

  struct Found {
    SegmentId id;
    StepRange steps = {};                    ///< That this entry stands for.
    std::uint16_t of_origin = 0;             ///< No bool, since all is sent as its bytes.
    Standing standing = Standing::unlisted;  ///< In the newest mark.
    Rank lister = 0;
    std::uint32_t run_folder = 0;  ///< An index into the lister's folders_.
    Series series = Series::original;
    friend auto operator<=>(const Found&, const Found&) = default;
  };

  Path record_folder(std::uint32_t run_folder) const {
    return record_in(folders_[run_folder].path(context_));
  }

  void examine_folder(std::uint32_t run_folder, Series series, RunObserver& observer);
  void examine(const Found& segment);
  void add_own(const Found& segment);
  std::vector<SegmentPiece> pieces_of(Rank keeper, Series series, Step through) const;
  std::vector<StepRange> gaps_of(Rank keeper, Series series, std::span<const SegmentPiece> pieces,
                                 Step through) const;
  std::vector<StepRange> outdated_among(std::span<const SegmentPiece> pieces, Step through) const;
  Counts count_if_here(const Found& segment, StepRange range) const;
  void copy_piece(const SeriesArchive& archive, const SegmentPiece& piece, Rank keeper) const;

  const Context& context_;
  SearchPath folders_;
  Epoch marked_;
  SegmentLists lists_;          // of this site, if its mark is of that epoch
  std::vector<Found> damaged_;  // in the sites' own folders, with those that could not be read
  std::vector<Path> unread_;    // this process's of them that it could not read
  std::vector<Path> spoilt_;    // this process's of them whose bytes it has seen to be wrong
  std::vector<Found> found_;
  std::vector<SegmentId> ids_;  // of found_: its steps, and in place of the epoch its precedence
};

}  // namespace spikemux::checkpoint
