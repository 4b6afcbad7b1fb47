#include "launch/folder/files/syncing.hpp"

#include "launch/folder/files/model_copy.hpp"
#include "launch/folder/files/own_names.hpp"
#include "launch/folder/files/spares.hpp"
#include "launch/system/files.hpp"

namespace spikemux::launch {

void sync_terms(Disk& disk, const Path& folder, const Manifest& manifest) {
  const auto sync = [&](const Path& path, bool is_needed) {
    try {
      if (const std::unique_ptr<File> file = disk.open(path)) file->sync();
    } catch (const BrokenFile&) {
      if (is_needed) throw;  // A spare that can be neither opened nor replaced must not end the run for good.
    }
  };
  try {
    sync(manifest_file(folder), true);
  } catch (const BrokenFile&) {  // A new file has new sectors. The spare may stand in for the old one.
    replace_file(manifest_file(folder), to_text(readable_manifest(folder).value_or(manifest)), disk);
  }
  sync(spare_manifest_file(folder), false);
  const Path model = model_folder(folder);
  for (const std::string& name : disk.list(model)) {
    if (belongs_to_model_copy(name))
      sync(model / name, std::ranges::count(manifest.files, name, &StoredFile::name) > 0);
  }
  disk.sync_folder(model);
  disk.sync_folder(folder);
}

}  // namespace spikemux::launch
