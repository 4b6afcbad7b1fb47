#include "launch/folder/label.hpp"

#include "launch/folder/earlier_releases.hpp"
#include "spikemux/record.hpp"

namespace spikemux::launch {
namespace {

/// Not only the mark is asked, since that of 0.2.1 is an empty file.
bool has_files_before_0_5(Disk& disk, const Path& folder) {
  const auto formats = last_steps_by_format(disk, folder);
  return !formats.empty() && writer_of(formats.begin()->first) < sim::Release::v0_5;
}

}  // namespace

Digest as_begun(const Manifest& manifest, Digest digest) {
  if (manifest.begun_by < sim::Release::v0_5) return digest;
  return mix(digest + (manifest.begun_by == sim::Release::v0_5 ? 5 : 51));
}

Digest label_of(const Manifest& manifest) {
  return stored_digest(as_begun(manifest, manifest.model), manifest.origin);
}

std::optional<Manifest> manifest_of(const Origin& origin) {
  if (model_of_files(*make_system_disk(), origin.folder) != origin.model) return {};
  require_own_label(origin.folder);
  return readable_manifest(origin.folder);
}

void require_own_label(const Path& folder) {
  const std::optional<Manifest> manifest = readable_manifest(folder);
  if (!manifest) return;
  const auto disk = make_system_disk();
  const Digest label = stored_steps(*disk, folder).label;
  if (label == label_of(*manifest)) return;
  // Earlier releases wrote no label, and a damaged mark has none.
  if (label == 0 && manifest->begun_by < sim::Release::v0_5) return;
  if (label == 0 && !has_files_before_0_5(*disk, folder)) {
    model_of_files(*disk, folder);  // to refuse a record that is not of the checkpoints' run
    return;
  }
  throw InputError(folder.string() +
                   " holds a record that was saved for another model than its run.json names, as when one "
                   "run is copied over another");
}

}  // namespace spikemux::launch
