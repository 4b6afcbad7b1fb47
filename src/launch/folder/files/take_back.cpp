#include "launch/folder/files/take_back.hpp"

#include "base/reading.hpp"
#include "launch/folder/files/model_copy.hpp"
#include "launch/folder/files/own_names.hpp"
#include "launch/folder/files/spares.hpp"
#include "launch/folder/guards/tenure.hpp"
#include "launch/system/files.hpp"

namespace spikemux::launch {

void EarlierFiles::keep(const Path& file) try {
  kept_.push_back({file, read_file(file), {}});
} catch (const ReadFailure&) {
  Path second_name = draft_name(file);
  if (!make_system_disk()->link(file, second_name)) throw;
  kept_.push_back({file, {}, std::move(second_name)});
}

void EarlierFiles::put_back(Disk& disk) {
  for (; !kept_.empty(); kept_.pop_back()) {
    const auto& [file, text, second_name] = kept_.back();
    if (!second_name.empty()) {
      disk.rename(second_name, file);
      disk.remove(second_name);  // which stays if the file was not replaced
    } else if (!text) {
      disk.remove(file);
    } else if (!is_known_to_hold(file, *text)) {
      replace_file(file, *text, disk);
    }
  }
}

EarlierFiles::~EarlierFiles() {
  for (const Kept& each : kept_) {
    if (!each.second_name.empty()) unlink(each.second_name.c_str());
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

void remove_unbegun_run(const Path& folder, Disk& guarded) {
  const auto disk = make_system_disk();
  guarded.remove(manifest_file(folder));
  guarded.remove(spare_manifest_file(folder));
  remove_model_copy(folder, guarded);
  remove_tenures(folder);
  remove_probes(folder, {});
  bool is_clear = true;
  for (const std::string& name : disk->list(folder)) {
    const Path path = folder / name;
    const std::string_view wanted = final_name(name);  // a process may have been ended as it wrote
    if (is_numbered(wanted, "machine-", ".json") || is_numbered(wanted, "generation-", ".json"))
      disk->remove(path);
    if (name == "status" || name == "checkpoints" || name == "record") disk->remove(path);  // if it is empty
  }
  for (const char* name : {"status", "rendezvous", "lock-probe"}) is_clear &= !is_there(folder / name);
  if (is_clear) disk->remove(folder / "lock");  // which shows whose those are
  disk->sync_folder(folder);
}

}  // namespace spikemux::launch
