#include "checkpoint/epoch/one_model.hpp"

#include <fmt/format.h>

#include "checkpoint/epoch/mark.hpp"
#include "checkpoint/files/part.hpp"
#include "checkpoint/files/segment.hpp"
#include "spikemux/record.hpp"

namespace spikemux::checkpoint {
namespace {

/// They only make a refusal come early: whoever reads a segment checks its run.
constexpr std::size_t most_opened_segments = 128;

class OneRun {
 public:
  void add(const Path& file, const StoredRun& run) {
    if (run_ && !is_same_run(*run_, run)) {
      throw InputError(
          fmt::format("{} and {} were saved for different {}, as when one run is copied over another",
                      first_.string(), file.string(), run_->digest == run.digest ? "runs" : "models"));
    }
    if (run_ && (run_->id != 0 || !run.is_named)) return;  // It tells nothing more.
    run_ = run;
    first_ = file;
  }

  /// A file that is damaged or gone is for the reader that needs it to tell.
  void add_record(Disk& disk, const Path& run_folder, const std::vector<std::string>& names) {
    const Path folder = record_in(run_folder);
    const std::vector<SegmentId> segments = parse_all<SegmentId>(names);
    const std::size_t opened = std::min(segments.size(), most_opened_segments);
    for (std::size_t i = 1; i <= opened; ++i) {
      const SegmentId& id = segments[i * segments.size() / opened - 1];
      try {
        add(folder / id.name(), SegmentReader(disk, folder, id).run());
      } catch (const Damage&) {
      }
    }
    // One of step 0 may be left of a branch's start from another step.
    const std::optional<MarkFile> mark = newest_mark_file(disk, run_folder, names);
    if (mark && mark->content.run.is_named && mark->mark.reached() > 0) add(mark->path, mark->content.run);
  }

  const std::optional<StoredRun>& run() const { return run_; }

 private:
  std::optional<StoredRun> run_;
  Path first_;
};

/// A RecordWriter's segments may have no digest, but those of one record never overlap.
void refuse_overlaps(const Path& folder, std::vector<SegmentId> segments) {
  std::erase_if(segments, [](const SegmentId& id) { return id.epoch != 0; });
  std::ranges::sort(segments);
  const auto first = std::ranges::adjacent_find(segments, [](const SegmentId& one, const SegmentId& next) {
    return next.range.after < one.range.last;
  });
  if (first == segments.end()) return;
  throw InputError(fmt::format("{} and {} are of different records, as when one is copied over another",
                               (folder / first[0].name()).string(), first[1].name()));
}

}  // namespace

bool is_same_run(const StoredRun& one, const StoredRun& other) {
  return one.digest == other.digest && (one.id == other.id || one.id == 0 || other.id == 0);
}

void require_own_run(const StoredRun& own, const StoredRun& stored, const Path& file) {
  if (own.digest != stored.digest) refuse_other_model(file);
  if (is_same_run(own, stored)) return;
  throw InputError(
      fmt::format("{} was saved by another run of this model, with the id {:016x} in place of {:016x}",
                  file.string(), stored.id, own.id));
}

std::optional<StoredRun> require_one_record(Disk& disk, const Path& run_folder,
                                            const std::vector<std::string>& names) {
  OneRun files;
  files.add_record(disk, run_folder, names);
  if (files.run() && files.run()->digest == 0)
    refuse_overlaps(record_in(run_folder), parse_all<SegmentId>(names));
  return files.run();
}

std::optional<StoredRun> run_of_checkpoint(Disk& disk, const Path& parts) {
  return from_any_part(disk, parts, [&](const Path& file) { return PartReader(disk, file).run(); });
}

}  // namespace spikemux::checkpoint

namespace spikemux {

std::optional<StoredRun> stored_run(Disk& disk, const Path& folder) {
  using namespace checkpoint;
  OneRun files;
  files.add_record(disk, folder, disk.list(record_in(folder)));
  for (const auto& id : parse_all<CheckpointId>(disk.list(checkpoints_in(folder)))) {
    const Path parts = checkpoints_in(folder) / id.name();
    if (const std::optional<StoredRun> run = run_of_checkpoint(disk, parts)) files.add(parts, *run);
  }
  return files.run();
}

std::optional<Digest> model_of_files(Disk& disk, const Path& folder) {
  const std::optional<StoredRun> run = stored_run(disk, folder);
  return run ? std::optional(run->digest) : std::nullopt;
}

}  // namespace spikemux
