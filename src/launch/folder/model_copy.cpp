#include "launch/folder/model_copy.hpp"

#include <fmt/format.h>

namespace spikemux::launch {
namespace {

/// Empty if there is no such file.
std::optional<StoredFile> describe(const Path& copy, const std::string& name) {
  const auto file = make_system_disk()->open(copy / name);
  if (!file) return {};
  StoredFile stored{name};
  Bytes block(1 << 16);
  while (const std::size_t size = file->read(stored.size, block)) {
    stored.checksum = checksum(std::span(block).first(size), stored.checksum);
    stored.size += size;
  }
  return stored;
}

void remove_tree(const Path& path) {
  std::error_code ignored;  // what is left makes the next step fail, with a better message
  std::filesystem::remove_all(path, ignored);
}

}  // namespace

Path model_folder(const Path& folder) { return folder / "model"; }

std::string find_damage(const Path& copy, const std::vector<StoredFile>& files) {
  for (const StoredFile& file : files) {
    const auto found = describe(copy, file.name);
    if (found == file) continue;
    return fmt::format("{} {}", (copy / file.name).string(),
                       found ? "was changed after the run started" : "is missing");
  }
  return {};
}

sim::Model load_model_copy(const Path& folder, const Manifest& manifest,
                           std::span<const sim::Projection> surveyed) {
  const Path file = model_folder(folder) / "model.toml";
  sim::Model model =
      sim::load_copy(file, {.duration_ms = settings_from(manifest.options).duration_ms}, surveyed);
  if (model.digest != manifest.model) {
    throw InputError(fmt::format("{} is not the model that this run started with", file.string()));
  }
  return model;
}

ModelDraft::ModelDraft(const Path& folder, Rank writer)
    : folder_(folder), path_(folder / fmt::format("model.{}.tmp", writer)) {
  remove_tree(path_);
  make_system_disk()->make_folder(path_);
}

ModelDraft::~ModelDraft() { remove_tree(path_); }

std::vector<StoredFile> ModelDraft::copy_from(const Path& model_file, const sim::ModelOverrides& overrides) {
  std::vector<StoredFile> files;
  for (const std::string& name : sim::copy_model(model_file, overrides, path_)) {
    files.push_back(describe(path_, name).value());
  }
  return files;
}

void ModelDraft::install() {
  const auto disk = make_system_disk();
  for (const std::string& name : disk->list(path_)) disk->open(path_ / name)->sync();
  disk->sync_folder(path_);
  remove_tree(model_folder(folder_));
  disk->rename(path_, model_folder(folder_));
  disk->sync_folder(folder_);
}

}  // namespace spikemux::launch
