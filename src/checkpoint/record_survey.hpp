// Which steps of the record the disks still hold intact, and getting them back to both keepers.
#pragma once

#include "checkpoint/archive.hpp"
#include "checkpoint/counts.hpp"
#include "checkpoint/search_path.hpp"
#include "spikemux/run.hpp"

namespace spikemux::checkpoint {

class RecordSurvey {
 public:
  /// Collective. Reads every segment, and changes nothing.
  RecordSurvey(const Context& context, SearchPath folders, RunObserver& observer);

  /// All steps up to this one are on some disk.
  Step whole_through() const { return covered_through(ids_, {0, max_step}); }

  /// The same for `range`, by the segments of that epoch or a later one.
  Step stored_since(Epoch epoch, StepRange range) const;

  /// Whether the segments that count up to that step are all of this epoch.
  bool is_all_of(Epoch epoch, Step through) const;
  /// This process's share of their spikes.
  Counts count_spikes_here(Step through) const;

  /// Collective. Afterwards each keeper holds the steps up to `through` in each of its series, as the latest
  /// epoch has them, and no damaged segment counts. Returns the epochs of those segments: of this site if it
  /// is a keeper, or else of the first.
  SeriesEpochs restore(Step through) const;

 private:
  struct Found {
    SegmentId id;
    std::uint32_t is_adopted = 0;  ///< The origin's. No bool, since all is sent as its bytes.
    Rank lister = 0;
    std::uint32_t run_folder = 0;  ///< An index into the lister's folders_.
    Step last_step = 0;            ///< That counts: an origin may have gone on.
    Series series = Series::original;
    std::uint32_t padding = 0;
    friend auto operator<=>(const Found&, const Found&) = default;
  };

  Path record_folder(std::uint32_t run_folder) const {
    return record_in(folders_[run_folder].path(context_));
  }
  void examine_folder(std::uint32_t run_folder, Series series, RunObserver& observer);
  void examine(const Found& segment);
  std::vector<SegmentPiece> pieces_of(Rank keeper, Series series, Step through) const;
  std::vector<StepRange> gaps_of(Rank keeper, Series series, std::span<const SegmentPiece> pieces,
                                 Step through) const;
  std::vector<StepRange> outdated_among(std::span<const SegmentPiece> pieces, Step through) const;
  Digest digest_if_listed_here(const Found& segment, StepRange range) const;
  void copy_piece(const SeriesArchive& archive, const SegmentPiece& piece, Rank keeper) const;

  const Context& context_;
  SearchPath folders_;
  std::vector<Found> damaged_;  // in the sites' own folders
  std::vector<Found> found_;
  std::vector<SegmentId> ids_;  // of found_, with the steps that count
};

}  // namespace spikemux::checkpoint
