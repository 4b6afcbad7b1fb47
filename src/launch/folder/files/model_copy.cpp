#include "launch/folder/files/model_copy.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "base/reading.hpp"
#include "launch/conversion/conversion.hpp"
#include "launch/folder/files/change_file.hpp"
#include "launch/folder/files/own_names.hpp"
#include "launch/folder/files/spares.hpp"
#include "launch/system/files.hpp"
#include "simulator/changes/changed_model.hpp"
#include "simulator/dynamics/input/learned_range.hpp"
#include "simulator/engine/state/stored_input.hpp"
#include "simulator/model/branches/lineage.hpp"
#include "simulator/model/branches/recordings.hpp"
#include "simulator/model/document/document.hpp"
#include "simulator/model/document/document_difference.hpp"
#include "simulator/model/sections/gain.hpp"
#include "simulator/model/temporary_folder.hpp"
#include "spikemux/record.hpp"

namespace spikemux::launch {
namespace {

void sync_files(const Path& folder) {
  const auto disk = make_system_disk();
  for (const std::string& name : disk->list(folder)) sync_file(folder / name);
  disk->sync_folder(folder);
}

sim::ModelOverrides overrides_of(const Manifest& manifest) {
  return {.duration_ms = settings_from(manifest.options).duration_ms, .quirks = manifest.quirks};
}

sim::Model load_from(const Path& copy, const Manifest& manifest, std::span<const sim::Projection> surveyed) {
  return as_stored(sim::load_model(copy / manifest.name_of(model_name), overrides_of(manifest), surveyed),
                   copy, manifest);
}

/// Notes that the sums were saved under those gains.
void note_grid_with(const std::map<std::size_t, sim::Gain>& gains, sim::Model model, sim::SumKeys& keys) {
  for (const auto& [at, gain] : gains) model.projections[at] = with_gain(model, model.projections[at], gain);
  const sim::InputGrid grid(model, sim::InputGrid::Extent::plain);
  keys.own = sim::plane_bits_for(grid.planes());
  keys.limit = std::max(keys.limit, grid.limit());
}

}  // namespace

Path new_scratch_folder() {
  std::string name = sim::temporary_folder() / "spikemux-XXXXXX";
  make_system_disk()->make_folder(sim::temporary_folder());
  if (mkdtemp(name.data()) == nullptr)
    throw DiskError(
        fmt::format("cannot create a folder in {}: {}", sim::temporary_folder().string(), errno_text()));
  return name;
}

Path model_folder(const Path& folder) { return folder / "model"; }

bool can_add_to_model_folder(const Path& folder) {
  return ::eaccess(model_folder(folder).c_str(), W_OK) == 0 || shows_broken_file(errno);
}

void remove_tree(const Path& path) {
  std::error_code ignored;  // what is left makes the next step fail, with a better message
  std::filesystem::remove_all(path, ignored);
}

void remove_model_copy(const Path& folder, Disk& disk) {
  const Path copy = model_folder(folder);
  std::vector<std::string> names = is_a_link(copy) ? std::vector<std::string>() : disk.list(copy);
  // To the last, these files show whose the folder is.
  std::partition(names.begin(), names.end(),
                 [](const std::string& name) { return name != sim::given_name && name != spare_model_name; });
  for (const std::string& name : names) {
    if (belongs_to_model_copy(name))
      is_a_folder(copy / name) ? remove_tree(copy / name) : disk.remove(copy / name);
  }
  disk.remove(copy);
}

std::optional<StoredFile> describe_file(const Path& copy, const std::string& name,
                                        const std::function<void(std::uint64_t, ByteView)>& take) {
  auto file = FileReader::open(copy / name);
  if (!file) return {};
  StoredFile stored{name};
  Bytes buffer(1 << 16);
  while (const std::size_t size = file->read_at(stored.size, buffer)) {
    stored.checksum = checksum(std::span(buffer).first(size), stored.checksum);
    if (take) take(stored.size, std::span(buffer).first(size));
    stored.size += size;
  }
  return stored;
}

std::string find_damage(const Path& copy, const std::vector<StoredFile>& files) {
  for (const StoredFile& file : files) {
    const auto found = describe_file(copy, file.name);
    if (found == file) continue;
    return fmt::format("{} {}", (copy / file.name).string(),
                       found ? "was changed after the run started" : "is missing");
  }
  return {};
}

std::string find_unusable(const Path& copy, const std::vector<StoredFile>& files) try {
  return find_damage(copy, files);
} catch (const ReadFailure& error) {
  return error.what();
}

sim::Model as_stored(sim::Model model, const Path& copy, const Manifest& manifest) {
  if (model.digest != manifest.copy_digest.value_or(manifest.model))
    throw InputError(fmt::format("{} is not the model that this run started with", model.file.string()));
  model.digest = manifest.model;  // The checkpoints and the record go by it.
  model.sum_keys = manifest.sum_keys;
  model.is_branch = manifest.origin.has_value();
  if (manifest.origin) model.origin = sim::load_origin_model(copy, model, manifest.origin->step);
  if (model.origin) sim::inherit_learned_ranges(model);
  return model;
}

sim::Model load_model_copy(const Path& folder, const Manifest& manifest,
                           std::span<const sim::Projection> surveyed) {
  sim::Model model = load_from(model_folder(folder), manifest, surveyed);
  model.on_unreadable_edges = [copy = model_folder(folder), files = manifest.files] {
    if (const std::string damage = find_unusable(copy, files); !damage.empty())
      throw DamagedModelCopy(damage);
  };
  return model;
}

ReadModel read_model_copy(const Path& folder, const Manifest& manifest, std::optional<Step> step) {
  const Path copy = model_folder(folder);
  if (manifest.is_earlier()) {
    auto [converted, model] = conversion::read_in_memory(folder, manifest, overrides_of(manifest));
    return {converted, as_stored(std::move(model), copy, converted)};
  }
  const Manifest judged = conversion::judged(folder, manifest);
  if (!judged.has_changes()) return {judged, load_from(copy, judged, {})};
  const sim::ChangedModel changed =
      sim::changed_model(copy, step ? *step : require_change_log(folder, judged));
  return {judged, sim::parse_model(changed.text, copy / model_name, overrides_of(judged))};
}

ScratchFolder::~ScratchFolder() {
  if (!path.empty()) remove_tree(path);
}

StoredModel::StoredModel(const Path& folder, const Manifest& manifest, std::optional<Step> step)
    : manifest_(manifest), copy_(model_folder(folder)) {
  if (!manifest.is_earlier()) manifest_ = conversion::judged(folder, manifest);
  if (manifest.has_changes()) {
    copy_with_changes(folder, step ? *step : last_saved_step(*make_system_disk(), folder));
    return;
  }
  if (manifest.is_earlier()) {
    const auto make_scratch = [this] { return scratch_.path = new_scratch_folder(); };
    std::tie(manifest_, copy_) = conversion::convert_into(make_scratch, folder, manifest);
  }
  model_ = load_from(copy_, manifest_, {});
}

void StoredModel::copy_with_changes(const Path& folder, Step step) try {
  require_changes_until(step, folder, manifest_);
  const sim::ChangedModel changed = sim::changed_model(model_folder(folder), step);
  copy_ = scratch_.path = new_scratch_folder();
  for (const StoredFile& file : manifest_.files) {
    if (file.name.ends_with(".toml")) {
      replace_file(copy_ / file.name, changed.text);
    } else {
      create_symlink(absolute(model_folder(folder) / file.name), copy_ / file.name);
    }
  }
  if (!changed.past.empty()) sim::write_recordings(changed.past, copy_ / sim::recorded_before_name);
  model_ = sim::load_model(copy_ / model_name, overrides_of(manifest_));
  for (sim::Projection& each : model_.projections) {
    if (changed.learned_ranges.contains(each.type)) each.past_range = changed.learned_ranges.at(each.type);
  }
  if (!changed.idle_gains.empty()) note_grid_with(changed.idle_gains, model_, manifest_.sum_keys);
} catch (const std::filesystem::filesystem_error& error) {
  throw DiskError(error.what());
}

void StoredModel::set_scripts_gains_apart() try {
  if (manifest_.scripts_gains.empty()) return;
  if (scratch_.path.empty()) {
    const Path stored = absolute(std::exchange(copy_, scratch_.path = new_scratch_folder()));
    for (const StoredFile& file : manifest_.files) create_symlink(stored / file.name, copy_ / file.name);
  }
  for (const char* name : {model_name, sim::given_name, sim::origin_name, sim::origin_given_name}) {
    if (!manifest_.has_file(name)) continue;
    toml::table document = sim::load_document(copy_ / name, {});
    const std::vector<toml::table*> projections = sim::sections_of(document, "projection");
    for (const std::size_t at : manifest_.scripts_gains) {
      toml::table& projection = *projections.at(at);
      if (learns(model_.synapse_types[model_.projections.at(at).type]))
        projection.erase("gain");  // It was idle.
      if (projection.contains("gain"))
        projection.insert_or_assign("gain", toml::table{{"script", projection["gain"]}});
    }
    remove(copy_ / name);  // a link to the run's own file
    sim::write_document(document, copy_ / name);
  }
  std::set<std::size_t> idle = manifest_.scripts_gains;
  std::erase_if(idle,
                [&](std::size_t at) { return !learns(model_.synapse_types[model_.projections[at].type]); });
  // A branch without steps has its origin's checkpoint, which goes by that origin's gains.
  if (manifest_.has_file(sim::saved_with_name)) sim::erase_saved_gains(copy_ / sim::saved_with_name, idle);
  if (manifest_.sum_keys.own == 0) note_grid_with({}, model_, manifest_.sum_keys);
  sim::Model model = sim::load_model(copy_ / model_name, overrides_of(manifest_), model_.projections);
  manifest_.copy_digest = model.digest;
  sim::keep_learned_ranges(model_);  // An idle gain was the room for the script's weights.
  const sim::Model before = std::exchange(model_, as_stored(std::move(model), copy_, manifest_));
  for (const std::size_t at : std::exchange(manifest_.scripts_gains, {}))
    model_.projections[at].past_range = before.projections[at].past_range;
} catch (const std::filesystem::filesystem_error& error) {
  throw DiskError(error.what());
}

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
      files.push_back(describe_file(path_, name).value());
  }
  const auto& inheritance = overrides.inheritance;
  if (!inheritance) return files;
  if (const auto past = sim::load_past_recordings(inheritance->copy, inheritance->first_step);
      !past.empty()) {
    sim::write_recordings(past, path_ / sim::recorded_before_name);
    files.push_back(describe_file(path_, sim::recorded_before_name).value());
  }
  return files;
}

void ModelCopyDraft::install(Disk& disk) {
  // Without that file, nothing shows whose the copy is until run.json is written.
  if (!disk.open(path_ / sim::given_name)) disk.create(path_ / spare_model_name);
  sync_files(path_);
  const Path copy = model_folder(folder_);
  remove_model_copy(folder_, disk);
  if (disk.is_folder(copy)) {  // with files of the user's
    for (const std::string& name : disk.list(path_)) disk.rename(path_ / name, copy / name);
    disk.sync_folder(copy);
  } else {
    disk.rename(path_, copy);
  }
  disk.sync_folder(folder_);
}

}  // namespace spikemux::launch
