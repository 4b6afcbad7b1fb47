// The segments in one site's folder, kept in few files.
#pragma once

#include <map>

#include "checkpoint/files/segment_list.hpp"
#include "checkpoint/files/step_set.hpp"
#include "checkpoint/record/reading_back.hpp"

namespace spikemux::checkpoint {

/// For steps that an earlier epoch has computed. It ranks just below this epoch's own segments, since the
/// application may compute the steps again, and otherwise. Epochs lie far apart.
inline Epoch epoch_of_copies(const Context& context) { return context.epoch - 1; }

/// Some steps of a segment's file.
struct StoredPiece {
  Path folder;
  SegmentFile file;
  StepRange range;

  SegmentReader open(Disk& disk) const { return {disk, folder, file.id, file.series}; }
};

/// The parts of ascending `pieces` that lie in `range`.
template <class Piece>
std::vector<Piece> pieces_within(const std::vector<Piece>& pieces, StepRange range) {
  std::vector<Piece> parts;
  auto piece =
      std::ranges::partition_point(pieces, [&](const Piece& each) { return each.range.last <= range.after; });
  for (; !range.empty() && piece != pieces.end() && piece->range.after < range.last; ++piece) {
    parts.push_back(*piece);
    parts.back().range = {std::max(piece->range.after, range.after), std::min(piece->range.last, range.last)};
  }
  return parts;
}

/// What a site must hold of the record.
struct SiteShare {
  SegmentLists lists;
  StepSet steps;
  Step foreign_through = 0;  ///< The end of the head, unless the site is a keeper.
};

/// All that count in the site's folder, whether it must hold them or not.
std::vector<SegmentFile> listed_files(const Context& context, const SegmentLists& lists);

/// For a site's leader, once the record is on several disks. Removes the second series up to that step.
void give_up_second_series(const Context& context, Step through);

/// One series of it.
class SeriesArchive {
 public:
  /// Keeps the references.
  SeriesArchive(const Context& context, Series series, const SiteShare& share)
      : context_(context), folder_(record_in(context.folder)), series_(series), share_(share) {}

  /// Removes the segments up to `through` that do not count, as far as it has all that it must.
  void remove_needless(Step through);
  /// The same, but throws Damage if it lacks one of those steps.
  void prune(Step through);
  /// Merges small segments of `earliest` or later among those steps, which this epoch must not compute later.
  /// It removes none. False if there were too few.
  bool merge_small(Step through, Epoch earliest);
  /// Those that count, up to that step. Throws Damage if it lacks one that it must hold.
  std::vector<StoredPiece> pieces_through(Step through);
  /// As of the last of these calls.
  std::size_t segment_count() const { return segments_.size(); }

 private:
  /// Lists the segments anew. Gives the step after which the first that it must hold is missing, or
  /// `through`.
  Step find_pieces(Step through);
  void require_pieces(Step through);
  std::span<const SegmentPiece> worth_merging(Epoch earliest);
  std::uint64_t bytes_of(const SegmentId& segment);
  void merge(std::span<const SegmentPiece> pieces) const;
  bool is_left_over(const SegmentId& segment) const;
  void remove_others(Step through);

  const Context& context_;
  Path folder_;
  Series series_;
  const SiteShare& share_;
  std::vector<SegmentId> segments_;
  std::vector<SegmentId> damaged_;  // that earlier epochs have written, and that are set aside
  std::vector<SegmentPiece> pieces_;
  std::map<SegmentId, std::uint64_t> sizes_;
};

}  // namespace spikemux::checkpoint
