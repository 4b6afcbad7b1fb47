#include "launch/folder/model_copy.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "launch/folder/own_names.hpp"
#include "launch/folder/past_recordings.hpp"
#include "launch/folder/spares.hpp"
#include "launch/system/secret.hpp"
#include "simulator/model/lineage.hpp"
#include "simulator/model/migration.hpp"
#include "simulator/model/temporary_folder.hpp"

namespace spikemux::launch {
namespace {

/// Empty if there is no such file.
std::optional<StoredFile> describe(const Path& copy, const std::string& name) {
  const auto file = make_system_disk()->open(copy / name);
  if (!file) return {};
  StoredFile stored{name};
  Bytes buffer(1 << 16);
  while (const std::size_t size = file->read(stored.size, buffer)) {
    stored.checksum = checksum(std::span(buffer).first(size), stored.checksum);
    stored.size += size;
  }
  return stored;
}

void remove_tree(const Path& path) {
  std::error_code ignored;  // what is left makes the next step fail, with a better message
  std::filesystem::remove_all(path, ignored);
}

void sync_files(const Path& folder) {
  const auto disk = make_system_disk();
  for (const std::string& name : disk->list(folder)) disk->open(folder / name)->sync();
  disk->sync_folder(folder);
}

/// Empty if the copy in that folder is refused.
std::optional<sim::Model> try_loading(const Path& copy, const sim::ModelOverrides& overrides,
                                      std::span<const sim::Projection> surveyed = {}) try {
  return sim::load_model(copy / "model.toml", overrides, surveyed);
} catch (const InputError&) {
  return {};
}

/// A migrated copy's folder has the digest in its name, so one that is damaged is just made again.
std::string migrated_name(Digest digest) { return "migrated-" + hex(digest); }

std::optional<sim::Model> find_migrated(const Path& parent, const sim::ModelOverrides& overrides) {
  for (const std::string& name : make_system_disk()->list(parent)) {
    auto model = name.starts_with("migrated-") ? try_loading(parent / name, overrides) : std::nullopt;
    if (model && name == migrated_name(model->digest)) return model;
  }
  return {};
}

/// Makes a migrated copy in `parent`, where other processes may be doing the same. Empty if the run's copy is
/// not that of an earlier release.
std::optional<sim::Model> migrate(const Path& copy, Digest digest, const Path& parent,
                                  const sim::ModelOverrides& overrides) {
  const Path draft = parent / fmt::format("{}.tmp", hex(random_id()));
  const std::unique_ptr<const Path, void (*)(const Path*)> remover(
      &draft, [](const Path* path) { remove_tree(*path); });
  make_system_disk()->make_folder(draft);
  if (sim::migrate_model(copy / "model.toml", draft) != digest) return {};
  sync_files(draft);
  const Path place = parent / migrated_name(sim::load_model(draft / "model.toml", overrides).digest);
  std::error_code taken;
  std::filesystem::rename(draft, place, taken);
  if (auto model = find_migrated(parent, overrides)) return model;
  remove_tree(place);  // a damaged one
  make_system_disk()->rename(draft, place);
  return find_migrated(parent, overrides);
}

sim::Model load_or_migrate(const Path& folder, const Manifest& manifest,
                           std::span<const sim::Projection> surveyed, const Path& migrate_into) {
  const Path copy = model_folder(folder);
  const sim::ModelOverrides overrides = {.duration_ms = settings_from(manifest.options).duration_ms,
                                         .edition = manifest.edition};
  std::optional<sim::Model> model = find_migrated(copy, overrides);
  if (!model) {
    model = try_loading(copy, overrides, surveyed);
    if (model && model->digest == manifest.model) return *std::move(model);
    // The copy may be in order, and only the duration wrong.
    if (!model &&
        try_loading(copy, {.edition = manifest.edition}).value_or(sim::Model()).digest == manifest.model)
      return sim::load_model(copy / "model.toml", overrides);
    model = migrate(copy, manifest.model, migrate_into, overrides);
  }
  if (!model) {
    sim::load_model(copy / "model.toml", overrides);  // to tell the cause, if it is refused
    throw InputError(
        fmt::format("{} is not the model that this run started with", (copy / "model.toml").string()));
  }
  model->digest = manifest.model;  // The checkpoints and the record go by it.
  return *std::move(model);
}

sim::Model with_origin(sim::Model model, const Path& folder, const Manifest& manifest) {
  model.is_branch = manifest.origin.has_value();
  if (manifest.origin)
    model.origin = sim::load_origin_model(model_folder(folder), model, manifest.origin->step);
  return model;
}

}  // namespace

Path model_folder(const Path& folder) { return folder / "model"; }

bool owns_model_folder(const Path& folder) {
  std::error_code ignored;
  return is_directory(symlink_status(model_folder(folder), ignored));
}

bool can_add_to_model_folder(const Path& folder) {
  return owns_model_folder(folder) && ::eaccess(model_folder(folder).c_str(), W_OK) == 0;
}

void remove_model_copy(const Path& folder) {
  const auto disk = make_system_disk();
  const Path copy = model_folder(folder);
  std::error_code ignored;
  std::vector<std::string> names = is_symlink(copy, ignored) ? std::vector<std::string>() : disk->list(copy);
  // To the last, these files show whose the folder is.
  std::partition(names.begin(), names.end(),
                 [](const std::string& name) { return name != sim::given_name && name != spare_model_name; });
  for (const std::string& name : names) {
    if (belongs_to_model_copy(name)) remove_tree(copy / name);
  }
  disk->remove(copy);
}

std::string find_damage(const Path& copy, const std::vector<StoredFile>& files) try {
  for (const StoredFile& file : files) {
    const auto found = describe(copy, file.name);
    if (found == file) continue;
    return fmt::format("{} {}", (copy / file.name).string(),
                       found ? "was changed after the run started" : "is missing");
  }
  return {};
} catch (const BrokenFile& error) {
  return error.what();
}

sim::Model load_model_copy(const Path& folder, const Manifest& manifest,
                           std::span<const sim::Projection> surveyed) {
  sim::Model model =
      with_origin(load_or_migrate(folder, manifest, surveyed, model_folder(folder)), folder, manifest);
  model.on_unreadable_edges = [copy = model_folder(folder), files = manifest.files] {
    if (const std::string damage = find_damage(copy, files); !damage.empty()) throw DamagedModelCopy(damage);
  };
  return model;
}

bool was_copied_from(const Path& folder, const Manifest& manifest, Digest model) {
  if (model == manifest.model) return true;
  const auto copy = try_loading(model_folder(folder), {.edition = manifest.edition});
  return copy && copy->digest == model;
}

StoredModel::StoredModel(const Path& folder, const Manifest& manifest)
    : scratch_(sim::temporary_folder() / ("spikemux-" + hex(random_id()))) {
  try {
    model_ = with_origin(load_or_migrate(folder, manifest, {}, scratch_), folder, manifest);
  } catch (...) {
    remove_tree(scratch_);
    throw;
  }
}

StoredModel::~StoredModel() { remove_tree(scratch_); }

ModelCopyDraft::ModelCopyDraft(const Path& folder, Rank writer)
    : folder_(folder), path_(folder / fmt::format("model.{}.tmp", writer)) {
  remove_tree(path_);
  make_system_disk()->make_folder(path_);
}

ModelCopyDraft::~ModelCopyDraft() { remove_tree(path_); }

std::vector<StoredFile> ModelCopyDraft::copy_from(const Path& model_file,
                                                  const sim::ModelOverrides& overrides) {
  std::vector<StoredFile> files;
  for (const auto copy : {sim::copy_model, sim::copy_lineage}) {
    for (const std::string& name : copy(model_file, overrides, path_))
      files.push_back(describe(path_, name).value());
  }
  if (const auto& inheritance = overrides.inheritance; inheritance && inheritance->first_step > 0) {
    sim::write_recordings(past_recordings_of(inheritance->copy.parent_path()),
                          path_ / sim::recorded_before_name);
    files.push_back(describe(path_, sim::recorded_before_name).value());
  }
  return files;
}

void ModelCopyDraft::install() {
  const auto disk = make_system_disk();
  // A copy from before 0.4.0 has no file that shows whose it is until run.json is written.
  if (!disk->open(path_ / sim::given_name)) disk->create(path_ / spare_model_name);
  sync_files(path_);
  const Path copy = model_folder(folder_);
  remove_model_copy(folder_);
  if (disk->is_folder(copy)) {  // with files of the user's
    for (const std::string& name : disk->list(path_)) disk->rename(path_ / name, copy / name);
    disk->sync_folder(copy);
  } else {
    disk->rename(path_, copy);
  }
  disk->sync_folder(folder_);
}

}  // namespace spikemux::launch
