#include "launch/conversion/conversion.hpp"

#include <fmt/format.h>

#include "base/reading.hpp"
#include "launch/conversion/earlier_edges.hpp"
#include "launch/conversion/earlier_origins.hpp"
#include "launch/conversion/earlier_sums.hpp"
#include "launch/conversion/judgement.hpp"
#include "launch/conversion/safe_runs.hpp"
#include "launch/folder/checks/earlier_results.hpp"
#include "launch/folder/files/checked_json.hpp"
#include "launch/folder/files/model_copy.hpp"
#include "launch/folder/files/spares.hpp"
#include "launch/system/files.hpp"
#include "simulator/model/branches/lineage.hpp"
#include "simulator/model/branches/restarts.hpp"
#include "simulator/model/branches/section_names.hpp"
#include "simulator/model/document/document.hpp"
#include "simulator/model/document/document_difference.hpp"
#include "simulator/model/document/edge_store.hpp"

namespace spikemux::conversion {
namespace {

using launch::Manifest;
using launch::model_folder;
using launch::StoredFile;

/// The converted manifest, so that of the members that share a folder only the first reads the edge files.
Path staged_file(const Path& folder) { return model_folder(folder) / launch::converted_name("run.json"); }

bool is_edge_file(const StoredFile& file) { return file.name.ends_with(".csv"); }

void add_sum_keys(const EarlierModel& read, Manifest& manifest) {
  const sim::Model& own = read.model;
  const sim::Model& origin = own.origin ? own.origin->model : own;
  if (had_coarser_grid(own, read.edition) || had_coarser_grid(origin, read.edition))
    manifest.sum_keys = {plane_bits_in(read.edition, own), plane_bits_in(read.edition, origin)};
}

/// What the run's model.toml stands for.
struct Meaning {
  toml::table document;
  Release edition;   ///< Whose reading of the edge files counts.
  bool needs_files;  ///< False if today's release takes the folder's own copy the same way.
};

Meaning meaning_of(const Path& copy, Manifest& manifest) {
  const EarlierManifest earlier(std::exchange(manifest.earlier_text, {}));
  manifest.names = sim::names_digest(copy / launch::model_name);
  if (manifest.origin) manifest.recordings_unknown_until = last_untold_step(copy, manifest, earlier);
  if (manifest.origin &&
      !manifest.restarts) {  // The machines of such a branch did not compare their origins.
    manifest.restarts = sim::restarts_in(copy).digest();
    manifest.origins_gains = digest_of_origins_gains(copy);
  }
  const bool has_edges = std::ranges::any_of(manifest.files, is_edge_file);
  if (earlier.edition == Release::v0_5_1)
    return {sim::load_document(copy / launch::model_name, {}), earlier.edition, has_edges};
  EarlierModel read(copy, manifest, earlier.edition);
  if (read.model.digest != manifest.model) manifest.copy_digest = read.model.digest;
  manifest.earlier_results = doubt_about(read, manifest, earlier);
  manifest.awaits_acceptance = !manifest.earlier_results.empty();
  add_sum_keys(read, manifest);
  return {std::move(read.document), read.edition,
          has_edges || read.edition == Release::v0_2 || !read.has_todays_defaults};
}

Meaning judge(const Path& folder, const Path& copy, Manifest& manifest) {
  Meaning meaning = meaning_of(copy, manifest);
  add_mistakes(folder, {meaning.document, copy, edge_reader_of(meaning.edition)}, manifest);
  return meaning;
}

/// A branch has its origin's rows, so origin.toml needs no files of its own.
toml::table converted_origin(const Path& copy, toml::table& branch, Release edition) {
  toml::table origin = sim::load_document(copy / sim::origin_name, {});
  spell_defaults_out(origin, edition);
  const std::vector<toml::table*> own = sim::sections_of(branch, "projection");
  for (std::size_t at = 0; toml::table * projection : sim::sections_of(origin, "projection")) {
    const toml::table& same = *own.at(at++);
    projection->erase("part");
    if (const auto* file = same["file"].as_string()) projection->insert_or_assign("file", *file);
    if (const auto* part = same["part"].as_table()) projection->insert("part", *part);
  }
  return origin;
}

/// Writes today's files into the folder `to`, and lists them in place of the edge files.
std::vector<std::string> write_files(const Path& copy, Meaning meaning, const Path& to, Manifest& manifest) {
  toml::table& document = meaning.document;
  std::vector<std::string> names = sim::store_edge_files(document, copy, to, edge_reader_of(meaning.edition));
  const auto write_if_changed = [&](const toml::table& now, const char* name) {
    if (now != sim::load_document(copy / name, {}))
      sim::write_document(now, to / names.emplace_back(launch::converted_name(name)));
  };
  write_if_changed(document, launch::model_name);
  if (manifest.has_file(sim::origin_name))
    write_if_changed(converted_origin(copy, document, meaning.edition), sim::origin_name);
  std::erase_if(manifest.files, is_edge_file);
  for (const std::string& name : names) manifest.files.push_back(launch::describe_file(to, name).value());
  return names;
}

/// Empty unless it was made from this very run.json, and its files are intact.
std::optional<Manifest> staged_manifest(const Path& folder, const Manifest& earlier) try {
  Manifest staged = launch::manifest_from(read_file(staged_file(folder)).value_or(""));
  const auto is_listed = [&](const StoredFile& file) {
    return is_edge_file(file) || std::ranges::count(staged.files, file) > 0;
  };
  if (!staged.is_judged() || staged.run != earlier.run || staged.model != earlier.model ||
      staged.origin != earlier.origin || !std::ranges::all_of(earlier.files, is_listed) ||
      !launch::find_damage(model_folder(folder), staged.files).empty())
    return {};
  staged.awaits_acceptance = !staged.earlier_results.empty();
  staged.revision = earlier.revision;
  staged.options = earlier.options;
  return staged;
} catch (const FormatError&) {
  return {};
}

void add_to_copy(const Path& folder, const Path& draft, std::span<const std::string> names,
                 const Manifest& manifest) {
  const Path copy = model_folder(folder);
  if (!launch::can_add_to_model_folder(folder)) {
    throw InputError(
        fmt::format("{} is an earlier release's, and needs further files; allow that with: chmod u+w {}",
                    copy.string(), launch::shell_word(copy)));
  }
  const auto disk = make_system_disk();
  launch::replace_file(staged_file(folder), to_text(manifest));  // first, since it tells what to take back
  for (const std::string& name : names) {
    launch::sync_file(draft / name);
    disk->rename(draft / name, copy / name);
  }
  disk->sync_folder(copy);
}

}  // namespace

Manifest earlier_manifest(Manifest common, std::string_view text) {
  const EarlierManifest earlier(text);
  common.salt = earlier.salt();
  common.has_checksum = earlier.format > 1;
  common.earlier_text = text;
  return common;
}

std::string text_of_earlier(const Manifest& manifest) {
  launch::Json json = launch::parse_checked(manifest.earlier_text, launch::manifest_format);
  json["revision"] = manifest.revision;
  json["options"] = manifest.options;
  return launch::checked_text(json);
}

Manifest judged(const Path& folder, Manifest manifest) {
  return judged(folder, model_folder(folder), std::move(manifest));
}

Manifest judged(const Path& folder, const Path& copy, Manifest manifest) {
  if (manifest.is_earlier()) {
    judge(folder, copy, manifest);
  } else if (!manifest.is_judged()) {
    add_mistakes(folder, {sim::load_document(copy / manifest.name_of(launch::model_name), {}), copy},
                 manifest);
  }
  return manifest;
}

Step recordings_unknown_until(const Path& folder, const Manifest& manifest) {
  if (!manifest.is_earlier()) return manifest.recordings_unknown_until;
  return last_untold_step(model_folder(folder), manifest, EarlierManifest(manifest.earlier_text));
}

std::pair<Manifest, sim::Model> read_in_memory(const Path& folder, Manifest manifest,
                                               sim::ModelOverrides overrides) {
  const Meaning meaning = judge(folder, model_folder(folder), manifest);
  return {manifest, model_of(meaning.document, model_folder(folder) / launch::model_name, meaning.edition,
                             std::move(overrides))};
}

std::pair<Manifest, Path> convert_into(const std::function<Path()>& make_scratch, const Path& folder,
                                       const Manifest& manifest) try {
  const Path copy = model_folder(folder);
  Manifest converted = manifest;
  Meaning meaning = judge(folder, copy, converted);
  if (!meaning.needs_files) return {converted, copy};
  const Path scratch = make_scratch();
  write_files(copy, std::move(meaning), scratch, converted);
  for (const StoredFile& file : manifest.files)
    create_symlink(absolute(copy / file.name), scratch / file.name);
  return {converted, scratch};
} catch (const std::filesystem::filesystem_error& error) {
  throw DiskError(error.what());
}

void refuse_files_in_the_way(const Path& folder) {
  constexpr int first_format_with_spares = 4;
  const std::optional<Manifest> held = launch::readable_manifest(folder);
  if (held && held->is_earlier() && EarlierManifest(held->earlier_text).format < first_format_with_spares)
    launch::refuse_foreign_spares(folder, *held);
}

Manifest convert_in_place(const Path& folder, const Manifest& manifest, Rank member, bool is_accepted) try {
  if (const std::optional<Manifest> staged = staged_manifest(folder, manifest)) {
    if (!is_accepted) launch::refuse_earlier_results(folder, *staged);
    return *staged;
  }
  Manifest converted = manifest;
  Meaning meaning = judge(folder, model_folder(folder), converted);
  if (!is_accepted) launch::refuse_earlier_results(folder, converted);
  if (!meaning.needs_files) return converted;
  const launch::ModelCopyDraft draft(folder, member);
  const std::vector<std::string> names =
      write_files(model_folder(folder), std::move(meaning), draft.path(), converted);
  if (!names.empty()) add_to_copy(folder, draft.path(), names, converted);
  return converted;
} catch (const std::filesystem::filesystem_error& error) {
  throw DiskError(error.what());
}

void keep_earlier_manifest(const Path& folder, launch::EarlierFiles& changed) {
  const std::optional<Manifest> held = launch::readable_manifest(folder);
  if (!held || !held->is_earlier()) return;
  const Path kept = launch::manifest_file(folder) +=
      fmt::format(".format{}", EarlierManifest(held->earlier_text).format);
  if (is_name_taken(kept)) return;
  changed.keep(kept);
  launch::replace_file(kept, held->earlier_text);
}

void take_back(const Path& folder) {
  const std::optional<Manifest> held = launch::readable_manifest(folder);
  const std::optional<std::string> staged = read_file(staged_file(folder));
  if (!held || !held->is_earlier() || !staged) return;
  const auto disk = make_system_disk();
  for (const StoredFile& file : launch::manifest_from(*staged).files) {
    if (!held->has_file(file.name)) disk->remove(model_folder(folder) / file.name);
  }
  disk->remove(staged_file(folder));
}

}  // namespace spikemux::conversion
