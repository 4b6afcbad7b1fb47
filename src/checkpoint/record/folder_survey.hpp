// What one folder holds of the record. Its lister reads all segments but the first site's old stripes.
#pragma once

#include <set>

#include "checkpoint/epoch/mark.hpp"
#include "checkpoint/epoch/search_path.hpp"
#include "checkpoint/record/archive.hpp"

namespace spikemux::checkpoint {

/// Steps of which a folder holds one epoch's version: one segment, or a row of unread ones.
struct FoundSteps {
  SegmentId id;
  StepRange steps = {};     ///< That this entry stands for.
  std::uint64_t bytes = 0;  ///< 0 for a row.
  Rank lister = 0;
  Series series = Series::original;
  std::uint16_t of_origin = 0;  ///< No bool, since all is sent as its bytes.
  std::uint16_t is_listed = 0;  ///< In the newest mark of any site.
  std::uint32_t unused = 0;

  bool is_row() const { return bytes == 0; }
  friend auto operator<=>(const FoundSteps&, const FoundSteps&) = default;
};

/// For a site's leader. Gives intact segments their names back: releases up to 0.7.1 set them aside after a
/// failed read.
void reinstate_intact_segments(const Context& context);

class FolderSurvey {
 public:
  /// Collective. It changes nothing. `marked` is the epoch of the newest mark on any site. `distrusted` files
  /// are read in any case.
  FolderSurvey(const Context& context, const SearchPath& folders, Epoch marked,
               const std::set<Path>& distrusted, RunObserver& observer);

  const std::vector<FoundSteps>& found() const { return found_; }
  /// In the site's own folder, with those that could not be read.
  const std::vector<FoundSteps>& damaged() const { return damaged_; }
  /// The site's newest, if it is intact. Empty but for a leader.
  const std::optional<MarkFile>& mark() const { return mark_; }
  /// Of the site's folder, now that it has been surveyed.
  CheckTimes check_times() const { return check_times_; }

  /// The files of some steps that this process has found.
  std::vector<StoredPiece> pieces_of(const FoundSteps& found, StepRange range) const;
  std::vector<SegmentFile> unread_files() const;
  /// Those of them that must be read before the recovery ends: see Context::puts_off_stripes.
  std::vector<SegmentFile> put_off_files() const;
  void set_damaged_aside() const;

 private:
  void survey_own(const std::vector<std::string>& names, const std::set<Path>& distrusted,
                  RunObserver& observer);
  void survey_origin(RunObserver& observer);
  std::vector<SegmentId> earlier_segments(const std::vector<std::string>& names, Series series) const;
  /// Adds the rows, and gives the other segments.
  std::vector<SegmentId> spare(std::vector<SegmentId> segments, Series series, StepRange steps,
                               const std::set<Path>& distrusted);
  Step before_newest(std::span<const SegmentId> segments, Series series) const;
  /// False if the file has vanished.
  bool examine(const SegmentFile& file, RunObserver& observer);
  void add_own(FoundSteps found);

  const Context& context_;
  Epoch marked_;
  std::optional<MarkFile> mark_;
  CheckTimes check_times_;
  std::vector<FoundSteps> found_;
  std::vector<FoundSteps> damaged_;
  std::array<std::vector<StoredPiece>, both_series.size()> spared_;  // ascending
  std::vector<Path> unread_;  // the damaged ones that it could not read
  std::vector<Path> spoilt_;  // those whose bytes it has seen to be wrong
};

}  // namespace spikemux::checkpoint
