#include "checkpoint/one_model.hpp"

#include <fmt/format.h>

#include "checkpoint/part.hpp"
#include "checkpoint/segment.hpp"
#include "spikemux/record.hpp"

namespace spikemux::checkpoint {
namespace {

class OneDigest {
 public:
  /// False if the file is damaged or gone, which is for the reader that needs it to tell.
  template <class ReadDigest>
  bool add(const Path& file, const ReadDigest& read) try {
    const Digest digest = read();
    if (!digest_) first_ = file;
    if (digest != digest_.value_or(digest)) {
      throw InputError(
          fmt::format("{} and {} were saved for different models, as when one run is copied over another",
                      first_.string(), file.string()));
    }
    digest_ = digest;
    return true;
  } catch (const Damage&) {
    return false;
  }

  void add_segments(Disk& disk, const Path& folder, const std::vector<std::string>& names) {
    for (const SegmentId& id : parse_all<SegmentId>(names))
      add(folder / id.name(), [&] { return SegmentReader(disk, folder, id).model(); });
  }

  std::optional<Digest> digest() const { return digest_; }

 private:
  std::optional<Digest> digest_;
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

std::optional<Digest> require_one_record(Disk& disk, const Path& run_folder,
                                         const std::vector<std::string>& names) {
  OneDigest files;
  files.add_segments(disk, record_in(run_folder), names);
  if (files.digest() == 0) refuse_overlaps(record_in(run_folder), parse_all<SegmentId>(names));
  return files.digest();
}

std::optional<Digest> digest_of_files(Disk& disk, const Path& run_folder) {
  OneDigest files;
  files.add_segments(disk, record_in(run_folder), disk.list(record_in(run_folder)));
  for (const auto& id : parse_all<CheckpointId>(disk.list(checkpoints_in(run_folder)))) {
    const Path folder = checkpoints_in(run_folder) / id.name();
    for (const PartName& name : parse_all<PartName>(list_unless_broken(disk, folder))) {
      const Path part = folder / name.name();
      if (files.add(part, [&] { return PartReader(disk, part).header().model; })) break;
    }
  }
  return files.digest();
}

}  // namespace spikemux::checkpoint

std::optional<spikemux::Digest> spikemux::model_of_files(Disk& disk, const Path& folder) {
  return checkpoint::digest_of_files(disk, folder);
}
