#include "spikemux/take_in.hpp"

#include <algorithm>
#include <functional>
#include <utility>

#include "checkpoint/epoch/mark.hpp"
#include "checkpoint/epoch/one_model.hpp"
#include "checkpoint/files/kept_notes.hpp"
#include "checkpoint/files/part.hpp"
#include "checkpoint/files/segment.hpp"
#include "checkpoint/offline/held_checkpoint.hpp"
#include "checkpoint/offline/source_disk.hpp"
#include "spikemux/record.hpp"

namespace spikemux::checkpoint {
namespace {

/// Reads the whole file, and throws Damage. False if it is intact, but not the run's.
using Check = std::function<bool(const Path& file)>;

std::pair<Step, Step> steps_of(const std::optional<Mark>& mark) {
  return mark ? std::pair(mark->reached(), mark->saved) : std::pair<Step, Step>();
}

/// Throws Damage.
StoredRun verify_part(Disk& disk, const Path& file, const CheckpointId& id, Rank number) {
  const PartReader part(disk, file);
  if (part.header().checkpoint != id || part.header().part != number)
    throw Damage(file, "it holds another part than its name says");
  part.verify();
  return part.run();
}

class Intake {
 public:
  Intake(SourceDisk& disk, Path folder, Path other, std::optional<StoredRun> run)
      : disk_(disk), folder_(std::move(folder)), other_(std::move(other)), run_(std::move(run)) {}

  void take_segments() {
    for (const Path name : disk_.list(record_in(other_))) {
      const std::optional<SegmentId> id = segment_named(former_name(name));
      if (!id) continue;
      take(record_in({}) / name, [&](const Path& file) {
        SegmentReader segment(SealedFile(disk_, file, FileKind::segment), *id);
        segment.verify();
        return is_ours(segment.run());
      });
    }
  }

  /// `place` is relative to both folders, and laid out like a run's.
  void take_all_states(const Path& place) {
    for (const StateKind kind : all_state_kinds) {
      for (const Path& states : states_and_copies_in(place, kind)) take_states(states);
    }
  }

  /// Also those beyond the other's mark, from which a crash may have kept it. A step that is new here stays
  /// as the other has noted it, unless it is now complete.
  void take_kept_steps() {
    const std::vector<Step> steps = steps_with_kept_folders(disk_, other_);
    if (steps.empty()) return;
    KeptNotes own(disk_, folder_);
    const KeptNotes theirs(disk_, other_);
    for (const Step step : steps) {
      const Path kept = kept_folder(folder_, step);
      if (!disk_.is_folder(kept) && theirs.of(step) != KeptCondition::sound) {
        make_durable_folder(disk_, checkpoints_in(folder_));
        own.set(step, theirs.of(step));
      }
      take_all_states(kept_folder({}, step));
      if (own.of(step) == KeptCondition::incomplete && holds_checkpoint(disk_, kept, step))
        own.set(step, KeptCondition::lacks_copies);
    }
  }

  /// `states` is relative to both folders.
  void take_states(const Path& states) {
    for (const auto& id : parse_all<CheckpointId>(list_unless_broken(disk_, other_ / states))) {
      const Path parts = states / id.name();
      for (const PartName& name : parse_all<PartName>(list_unless_broken(disk_, other_ / parts))) {
        take(parts / name.name(),
             [&](const Path& file) { return is_ours(verify_part(disk_, file, id, name.part)); });
      }
    }
  }

  /// Last, since the mark vouches for the other files. It is the `file` that the other had before those were
  /// listed, in case a run has gone on there meanwhile.
  void take_progress(const std::optional<MarkFile>& file) {
    for (const SummaryId& id : parse_all<SummaryId>(disk_.list(record_in(other_)))) {
      take(record_in({}) / id.name(), [&](const Path& file) {
        return !SealedFile(disk_, file, FileKind::summary).read_description().fixed.empty();
      });
    }
    const std::optional<MarkFile> own_file = newest_mark_file(disk_, folder_, list_record(disk_, folder_));
    const std::optional<Mark> own = own_file ? std::optional(own_file->mark) : std::nullopt;
    // A copy that was resumed by itself has a later epoch, though it may not have come as far.
    if (!file || steps_of(file->mark) < steps_of(own)) return;
    if (file->mark <= own && steps_of(file->mark) == steps_of(own)) return;
    // One that counts only by its name does so here too.
    take(record_in({}) / file->path.filename(), [&](const Path& each) {
      if (has_vanished(disk_, each)) throw Damage(each, "it is missing");
      return true;
    });
  }

  TakenIn result() && { return std::move(result_); }

 private:
  /// Where neither folder could tell the run, the first intact file does.
  bool is_ours(const StoredRun& run) {
    if (!run_ && !disk_.unread().empty()) run_ = run;
    return run_ && is_same_run(*run_, run);
  }

  /// `name` is relative to both folders.
  void take(const Path& name, const Check& check) try {
    const Path own = folder_ / name.parent_path() / former_name(name.filename());
    if (is_intact(own, check) || !check(other_ / name)) return;
    make_durable_folder(disk_, own.parent_path());
    put(other_ / name, own);
    disk_.sync_folder(own.parent_path());
    ++result_.files;
  } catch (const Damage& damage) {
    result_.damage.emplace_back(damage.what());
  }

  static bool is_intact(const Path& file, const Check& check) try {
    check(file);
    return true;
  } catch (const Damage&) {
    return false;
  }

  void put(const Path& from, const Path& to) {
    const Path unfinished = Path(to) += unfinished_suffix;
    disk_.remove(unfinished);
    const std::unique_ptr<File> source = damage_if_broken(from, [&] { return disk_.open(from); });
    if (!source) throw Damage(from, "it is missing");
    if (disk_.link(from, unfinished)) {
      // Whoever copied it there need not have synced it.
      if (const std::unique_ptr<File> linked = disk_.open(unfinished)) linked->sync();
      return disk_.rename(unfinished, to);
    }
    NewFile copy(disk_, to);
    Bytes chunk(1 << 20);
    for (std::uint64_t offset = 0;;) {
      const std::size_t size = damage_if_broken(from, [&] { return source->read(offset, chunk); });
      if (size == 0) break;
      write_and_sync_early(copy.file(), offset, ByteView(chunk).first(size));
      offset += size;
    }
    copy.publish();
  }

  SourceDisk& disk_;
  Path folder_;
  Path other_;
  std::optional<StoredRun> run_;
  TakenIn result_;
};

}  // namespace
}  // namespace spikemux::checkpoint

spikemux::TakenIn spikemux::take_in(Disk& disk, const Path& folder, const Path& other, Kinship kinship) {
  using namespace checkpoint;
  NotingDisk noting(disk);
  const std::optional<StoredRun> own = stored_run(noting, folder);
  if (!own && kinship == Kinship::unknown) noting.require_no_failure();
  SourceDisk source(disk, other);
  const std::optional<StoredRun> theirs = stored_run(source, other);
  if (!theirs && kinship == Kinship::unknown && !source.unread().empty()) throw BrokenFile(source.unread());
  if (kinship == Kinship::unknown &&
      !(own && theirs && own->digest == theirs->digest && own->id == theirs->id))
    return {};
  if (own && theirs) require_own_run(*own, *theirs, other);
  Intake intake(source, folder, other, own ? own : theirs);
  const std::optional<MarkFile> mark = furthest_mark_file(source, other, list_record(source, other));
  intake.take_segments();
  intake.take_all_states({});
  intake.take_kept_steps();
  if (kinship == Kinship::same_run) intake.take_progress(mark);
  if (const std::string errors = source.unread(); !errors.empty()) throw UnreadFiles(errors);
  return std::move(intake).result();
}

spikemux::StoredSteps spikemux::readable_steps(Disk& disk, const Path& other) {
  checkpoint::SourceDisk source(disk, other);
  return stored_steps(source, other);
}
