// Which steps of the record the disks still hold, and which version of each counts.
//
// The record is what the newest mark lists. Other segments, such as a backup's or an old disk's, only fill
// its gaps, the latest epoch's first, and then the checkpoint's digests must prove them.
#pragma once

#include "checkpoint/files/counts.hpp"
#include "checkpoint/record/folder_survey.hpp"

namespace spikemux::checkpoint {

/// Its pieces point into found(). All processes have the same.
class RecordSurvey {
 public:
  /// Collective, as that of a FolderSurvey.
  RecordSurvey(const Context& context, const SearchPath& folders, Epoch marked,
               const std::set<Path>& distrusted, RunObserver& observer);

  /// All steps up to this one are on some disk.
  Step whole_through() const { return latest_.empty() ? 0 : latest_.back().range.last; }

  /// The same for `range`, by the segments of that epoch or a later one.
  Step stored_since(Epoch epoch, StepRange range) const;

  /// Collective. Whether the segments that count up to that step are known to be those that led to that
  /// epoch's states: it has written them, or a mark lists them as proven for it, or they equal such segments.
  bool is_vouched_for_by(Epoch epoch, Step through) const;
  /// This process's share of their spikes and samples.
  Counts count_here(Step through) const;

  const FolderSurvey& own() const { return own_; }
  const std::vector<FoundSteps>& found() const { return found_; }
  /// In the sites' own folders, with those that could not be read.
  const std::vector<FoundSteps>& damaged() const { return damaged_; }
  /// The pieces that count.
  std::vector<SegmentPiece> latest(StepRange range) const { return pieces_within(latest_, range); }
  /// The best among those entries of found(), with whatever gaps they have.
  std::vector<SegmentPiece> best_among(std::span<const std::size_t> entries, StepRange range) const;
  /// Collective. Where some pieces differ from those that count, since an application may compute steps
  /// otherwise after a crash.
  std::vector<StepRange> outdated_among(std::span<const SegmentPiece> pieces) const;
  /// As the marks have it, or max_step.
  Step head_end() const { return head_end_; }

  /// Calls `read`. Its Damage comes with that of all other files that the survey has left unread.
  void naming_further_damage(const std::function<void()>& read) const;

 private:
  void agree_on_facts();
  /// Collective. The ranges in which the two pieces of a pair differ.
  std::vector<StepRange> differing(std::span<const std::array<SegmentPiece, 2>> pairs) const;
  Counts count_if_here(std::span<const SegmentPiece> pieces) const;

  const Context& context_;
  Epoch marked_;
  FolderSurvey own_;
  std::vector<FoundSteps> damaged_;
  std::vector<FoundSteps> found_;
  std::vector<SegmentId> ids_;  // of found_: its steps, and in place of the epoch its precedence
  std::vector<SegmentPiece> latest_;
  Step proven_ = 0;  // of the newest mark
  Epoch proven_for_ = 0;
  Step head_end_ = max_step;
};

}  // namespace spikemux::checkpoint
