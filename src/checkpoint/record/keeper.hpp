// One process's part in keeping the record throughout an epoch: it collects new steps, tidies and checks the
// site's folder, and gives the first site back what that has lost.
#pragma once

#include <deque>
#include <mutex>

#include "checkpoint/epoch/mark.hpp"
#include "checkpoint/record/archive.hpp"
#include "checkpoint/record/copy_places.hpp"
#include "checkpoint/record/scrubber.hpp"

namespace spikemux::checkpoint {

/// Steps that the first site lacks, and that are safe without it.
struct Refill {
  StepRange range;
  Machine supplier = 0;
};

/// What a recovery has made of the record.
struct RestoredRecord {
  SiteShare share;
  std::deque<Refill> refills = {};  ///< Ascending, and alike on all processes.
  RecordFacts facts = {};           ///< Without `held`.
  std::uint64_t head_bytes = 0;     ///< If the head has not ended.
};

/// One thread at a time may call it, except where a comment allows more.
class Keeper {
 public:
  Keeper(const Context& context, RestoredRecord restored);

  /// Collective, on record_channel. `own` holds this process's entries of `offered`, whose start all share.
  /// Returns the last step that all offered, once every entry up to it is synced on its sites.
  Step collect(StepRange offered, std::span<const RecordBlocks> own);
  /// After each collect() of a running epoch, and collective too. Removes what the new steps outdate, and
  /// refills some old ones. Throws Damage if a segment is missing.
  void follow_up(Step collected);
  /// Replaces small segments of this epoch by a large one. Other epochs' stay, since this process may have
  /// been paused and replaced, and its successor may have listed them.
  void compact(Step through);
  /// Collective, on record_channel, and also beside compact(). Afterwards the first site holds all steps.
  void complete();
  /// Beside all other calls: whether this site has yet to get some of them back.
  bool is_being_refilled() const;

  /// For a recovery, before its mark: merges small segments of any epochs, and leaves those to the mark that
  /// lists them.
  void merge_small(Step through);
  /// After its mark.
  void remove_needless(Step through);

  /// For a site's leader, beside all other calls. `mark.held` is what the disks hold together. It adds all
  /// that concerns the record.
  void put_mark(Mark mark, MarkContent content);

  /// For a site's leader, beside all other calls; see Scrubber.
  void scrub();
  void stop_scrubbing() { scrubber_.stop(); }

  /// Collective. Reads the steps up to `through` back, on all cores. A leader throws Damage if one that it
  /// must hold has no segment, or one that is not intact, or if it has lost the mark of that step.
  void verify(Step through);

 private:
  bool holds_any() const { return context_.leads() && !share_.steps.empty(); }
  /// Whether readers may expect all steps in the site's folder.
  bool keeps_all(Step head_end, Step held) const;
  void refill(std::uint64_t enough_bytes);
  /// Sends the first segment of those steps, and gives its bytes.
  std::uint64_t supply(StepRange range, Step& reached);
  std::vector<SegmentFile> files_through(Step through);
  std::vector<SegmentFile> all_files() const;
  void naming_further_damage(const std::function<void()>& read) const;

  const Context& context_;
  Stripes stripes_;
  Scrubber scrubber_;
  std::deque<SeriesArchive> series_;
  std::size_t collections_to_tidying_ = 0;
  bool may_compact_ = false;           // after the last collection
  std::vector<StoredPiece> supplies_;  // the site's, once it has been asked for any
  std::optional<Mark> last_mark_;

  mutable std::mutex mutex_;  // for changing the fields below, and for reading them beside a change
  SiteShare share_;
  std::deque<Refill> refills_;
  RecordFacts facts_;
  bool has_many_files_ = false;
};

}  // namespace spikemux::checkpoint
