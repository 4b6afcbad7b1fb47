#include "launch/folder/files/take_back.hpp"

#include "launch/folder/files/model_copy.hpp"
#include "launch/folder/files/own_names.hpp"
#include "launch/folder/files/spares.hpp"
#include "launch/system/files.hpp"

namespace spikemux::launch {

void EarlierFiles::keep(const Path& file) { texts_.emplace_back(file, read_file(file)); }

void EarlierFiles::put_back() {
  for (; !texts_.empty(); texts_.pop_back()) {
    const auto& [file, text] = texts_.back();
    if (!text) {
      make_system_disk()->remove(file);
    } else if (read_file(file) != text) {
      replace_file(file, *text);
    }
  }
}

std::set<Path> probes_in(const Path& folder) {
  std::set<Path> probes;
  try {
    for (const std::string& name : make_system_disk()->list(folder / "checkpoints")) {
      if (is_probe(name)) probes.insert(folder / "checkpoints" / name);
    }
  } catch (const DiskError&) {  // for the ranks to report
  }
  return probes;
}

void remove_probes(const Path& folder, const std::set<Path>& but) {
  for (const Path& probe : probes_in(folder)) {
    if (!but.contains(probe)) make_system_disk()->remove(probe);
  }
}

void remove_unbegun_run(const Path& folder) {
  const auto disk = make_system_disk();
  remove_manifest(folder);
  disk->remove(spare_manifest_file(folder));
  remove_model_copy(folder);
  remove_probes(folder, {});
  bool is_clear = true;
  for (const std::string& name : disk->list(folder)) {
    const Path path = folder / name;
    const std::string_view wanted = final_name(name);  // a process may have been ended as it wrote
    if (is_numbered(wanted, "machine-", ".json") || is_numbered(wanted, "generation-", ".json"))
      disk->remove(path);
    if (name == "status" || name == "checkpoints" || name == "record") disk->remove(path);  // if it is empty
  }
  for (const char* name : {"status", "rendezvous", "lock-probe"}) is_clear &= !exists(folder / name);
  if (is_clear) disk->remove(folder / "lock");  // which shows whose those are
  disk->sync_folder(folder);
}

}  // namespace spikemux::launch
