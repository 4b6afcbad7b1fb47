#include "spikemux/stored_checkpoint.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "checkpoint/part.hpp"
#include "spikemux/record.hpp"

namespace spikemux {

using namespace checkpoint;

namespace {

/// The items of all parts of one checkpoint.
class AllItems final : public ItemReader {
 public:
  AllItems(Disk& disk, const Path& run_folder, const CheckpointId& id) : disk_(disk), parts_(id.parts) {
    for (const Path& root : run_folders_in(disk, run_folder)) {
      const Path folder = checkpoints_in(root) / id.name();
      for (const PartName& name : parse_all<PartName>(disk.list(folder))) {
        if (name.part < id.parts) add_file(id, name.part, folder / name.name());
      }
    }
    std::sort(items_.begin(), items_.end(),
              [](const Item& a, const Item& b) { return a.entry.id < b.entry.id; });
  }

  Digest model() const { return model_; }
  bool is_whole() const {
    return std::none_of(parts_.begin(), parts_.end(), [](const Part& part) { return part.files.empty(); });
  }

  void read(SourceId id, Bytes& item) override {
    if (id >= items_.size() || items_[id].entry.id != id) {
      throw UsageError(fmt::format("the checkpoint has no source {}", id));
    }
    const Part& part = parts_[items_[id].part];
    for (std::size_t i = 0;; ++i) {
      try {
        if (i == 0 && part.open) return read_item(*part.open, items_[id].entry, item);
        return read_item(SealedFile(disk_, part.files[i], FileKind::part), items_[id].entry, item);
      } catch (const Damage&) {
        if (i + 1 == part.files.size()) throw;
      }
    }
  }

 private:
  static constexpr Rank most_open_files = 256;

  struct Part {
    std::vector<Path> files;  // with equal bytes
    std::optional<SealedFile> open;
  };

  struct Item {
    ItemEntry entry;
    Rank part = 0;
  };

  void add_file(const CheckpointId& id, Rank number, const Path& path) {
    Part& part = parts_[number];
    try {
      const PartReader reader(disk_, path);
      if (reader.header().checkpoint != id || reader.header().part != number) return;
      if (part.files.empty()) {
        if (number < most_open_files) part.open.emplace(disk_, path, FileKind::part);
        for (const ItemEntry& entry : reader.index()) items_.push_back({entry, number});
        model_ = reader.header().model;
      }
      part.files.push_back(path);
    } catch (const Damage&) {  // a copy may still turn up
    }
  }

  Disk& disk_;
  Digest model_ = 0;
  std::vector<Part> parts_;
  std::vector<Item> items_;
};

/// Only those that the folder has a share of: a subfolder may hold some other run's.
std::vector<CheckpointId> candidates(Disk& disk, const Path& folder, Step step) {
  std::vector<CheckpointId> ids = parse_all<CheckpointId>(disk.list(checkpoints_in(folder)));
  std::erase_if(ids, [&](const CheckpointId& id) { return id.step != step; });
  sort_newest_first(ids);
  return ids;
}

}  // namespace

StoredCheckpoint open_checkpoint(Disk& disk, const Path& folder) {
  // A run that goes on removes its older checkpoints, so files are missing only if nothing new was saved.
  for (Step saved = last_saved_step(disk, folder);;) {
    if (saved == 0) throw InputError(fmt::format("{} holds no saved checkpoint", folder.string()));
    for (const CheckpointId& id : candidates(disk, folder, saved)) {
      auto items = std::make_unique<AllItems>(disk, folder, id);
      if (items->is_whole()) return {id.step, items->model(), std::move(items)};
    }
    if (const Step now = last_saved_step(disk, folder); std::exchange(saved, now) != now) continue;
    throw InputError(
        fmt::format("parts of the checkpoint of step {} are missing or damaged in {}; if the run used "
                    "several machines, copy their folders into this one",
                    saved, folder.string()));
  }
}

Origin origin_in(Disk& disk, const Path& folder) {
  const Step saved = last_saved_step(disk, folder);
  for (const CheckpointId& id : candidates(disk, folder, saved)) {
    const Path parts = checkpoints_in(folder) / id.name();
    for (const PartName& name : parse_all<PartName>(disk.list(parts))) {
      try {
        return {folder, saved, PartReader(disk, parts / name.name()).header().model};
      } catch (const Damage&) {  // another part will do
      }
    }
  }
  throw InputError(fmt::format("{} holds no intact saved checkpoint", folder.string()));
}

}  // namespace spikemux
