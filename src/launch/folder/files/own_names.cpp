#include "launch/folder/files/own_names.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/reading.hpp"
#include "launch/folder/files/checked_json.hpp"
#include "launch/folder/files/manifest.hpp"
#include "launch/folder/files/spares.hpp"
#include "launch/system/files.hpp"
#include "simulator/changes/change_log.hpp"
#include "simulator/model/branches/copy_mark.hpp"
#include "simulator/model/branches/lineage.hpp"
#include "simulator/model/branches/recordings.hpp"

namespace spikemux::launch {
namespace {

using std::filesystem::file_type;

/// Of a link itself, and not of its target.
file_type type_of(const Path& path) { return link_status_of(path).type(); }

bool is_file_of_at_most(const Path& path, std::uintmax_t bytes) {
  return size_of_file(path).value_or(0) <= bytes;
}

bool is_checked_json(const Path& file) try {
  return parse_checked(read_file(file).value_or(""), INT_MAX).is_object();
} catch (const FormatError&) {
  return false;
}

bool is_machine_file(std::string_view name) {
  return is_numbered(name, "machine-", ".json") || is_numbered(name, "generation-", ".json");
}

/// A checkpoint's, a segment's or a mark's.
bool tells_of_a_step(std::string_view name) {
  return (name.starts_with("step") || name.starts_with("saved")) && name.find("-epoch") != name.npos;
}

/// A damaged one counts, as does a damaged run.json.
bool has_machine_file(const Path& folder) { return std::ranges::any_of(names_in(folder), is_machine_file); }

/// The name alone may be a user's.
bool has_marked_model(const Path& folder) {
  const Path file = folder / "model/model.toml";
  return type_of(file) == file_type::regular &&
         read_file(file).value_or("").find(fmt::format("{} = ", sim::copy_mark_key)) != std::string::npos;
}

/// Without its run.json, no single sign is enough: a command that only waited leaves a lock, a library's
/// application leaves checkpoints, and users copy a run's model.
bool has_held_a_run(const Path& folder) {
  if (readable_manifest(folder)) return true;
  const auto copy_has = [&](const char* name) {
    return type_of(folder / "model" / name) == file_type::regular;
  };
  const bool has_copy = copy_has(sim::given_name) || copy_has(sim::origin_name) || copy_has(spare_model_name);
  if (has_stored_files(folder))
    return is_locked_folder(folder) || has_copy || has_manifest(folder) || has_spare_manifest(folder) ||
           has_machine_file(folder) || has_marked_model(folder);
  return is_locked_folder(folder) && has_copy;
}

/// For a folder that has held no run, where a command may yet have left its files.
bool is_foreign(const Path& folder, const std::string& name) {
  const Path path = folder / name;
  if (name == "run.json" || name == "trace.json") return true;
  if (path == spare_manifest_file(folder)) return !has_spare_manifest(folder);
  if (name == "model") return !is_locked_folder(folder) || !is_a_folder(path) || !entries_of(path).empty();
  if (name == "lock") return !is_file_of_at_most(path, 0);
  if (name == "lock-probe") return !is_locked_folder(folder) || !is_file_of_at_most(path, 8);
  if (name == "status" || name == "rendezvous" || is_numbered(name, "model.", ".tmp"))
    return !is_locked_folder(folder);
  if (name == "report.json" || is_machine_file(name))
    return !is_locked_folder(folder) || !is_checked_json(path);
  return false;
}

}  // namespace

bool is_numbered(std::string_view name, std::string_view prefix, std::string_view suffix) {
  if (name.size() <= prefix.size() + suffix.size() || !name.starts_with(prefix) || !name.ends_with(suffix))
    return false;
  const std::string_view number = name.substr(prefix.size(), name.size() - prefix.size() - suffix.size());
  return number.find_first_not_of("0123456789") == std::string_view::npos &&
         (number == "0" || number.front() != '0');
}

std::string_view final_name(std::string_view name) {
  if (!name.ends_with(".tmp")) return name;
  const std::string_view stem = name.substr(0, name.rfind('.'));
  const std::size_t dot = stem.find_last_not_of("0123456789abcdef");
  return dot != std::string_view::npos && stem[dot] == '.' ? stem.substr(0, dot) : name;
}

bool is_draft_of_log(std::string_view name) {
  const std::string_view wanted = final_name(name);
  return wanted != name && (wanted == sim::change_log_name || wanted == sim::spare_log_in({}).native());
}

bool belongs_to_model_copy(std::string_view name) {
  if (is_draft_of_log(name)) return true;
  if (name.ends_with(spare_suffix)) name.remove_suffix(spare_suffix.size());
  if (name == converted_name("run.json")) return true;
  if (name.starts_with(converted_name(""))) name.remove_prefix(converted_name("").size());
  constexpr std::string_view migrated = "migrated-";
  if (name.starts_with(migrated)) return name.size() == migrated.size() + hex(0).size();
  return name == "model.toml" || name == sim::given_name || name == sim::origin_name ||
         name == sim::origin_given_name || name == sim::saved_with_name ||
         name == sim::recorded_before_name || name == sim::change_log_name ||
         is_numbered(name, "edges_", ".csv") || is_numbered(name, "edges_", sim::set_edges_ending) ||
         is_numbered(name, "edges_", ".rows") || is_numbered(name, "edges_", "_set.rows");
}

bool is_own_folder(std::string_view name) {
  return std::ranges::find(own_folders, name) != own_folders.end();
}

bool is_own_file(std::string_view name) {
  return name == "run.json" || name == spare_manifest_file({}).native() || name == "report.json" ||
         name == earlier_report_name || name == "trace.json" || std::ranges::count(answers_names, name) > 0 ||
         is_machine_file(name) || is_numbered(name, "run.json.format", "") || name == answers_seal_name ||
         name == copied_answers_seal_name || name == log_seal_name ||
         std::ranges::count(log_summary_names, name) > 0;
}

bool is_transient_name(std::string_view name) {
  return name == "lock" || name == "lock-probe" || name == "status" || name == "rendezvous";
}

bool is_stored_name(std::string_view name) {
  return tells_of_a_step(name) || name == "bases" || name == "slices" || name == "copies" ||
         name == "copied-slices" || name == "spare-bases" || name == "kept" ||
         is_numbered(name, "part", ".state") || is_numbered(name, "copy", ".state") ||
         belongs_to_model_copy(name);
}

bool is_probe(std::string_view name) { return name.starts_with("machine") && name.ends_with(".probe"); }

bool is_locked_folder(const Path& folder) { return type_of(folder / "lock") == file_type::regular; }

bool has_stored_files(const Path& folder) {
  return std::ranges::any_of(names_in(folder / "record"), tells_of_a_step) ||
         std::ranges::any_of(names_in(folder / "checkpoints"), tells_of_a_step);
}

void refuse_foreign_names(const Path& folder) try {
  if (readable_manifest(folder)) return;
  // The names first: another member may be filling the folder, and then its signs are there by now.
  const std::vector<std::string> names = names_in(folder);
  if (has_held_a_run(folder)) return;
  const auto foreign = std::ranges::find_if(names, std::bind_front(is_foreign, folder));
  if (foreign == names.end()) return;
  throw InputError(
      fmt::format("{} is in the way: {} holds no run, and a run needs that name; move it, or "
                  "choose another folder",
                  (folder / *foreign).string(), folder.string()));
} catch (const ReadFailure& error) {
  if (!error.is_denied()) throw;
  throw InputError(error.what());
}

}  // namespace spikemux::launch
