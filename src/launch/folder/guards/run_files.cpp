#include "launch/folder/guards/run_files.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "base/reading.hpp"
#include "launch/folder/files/own_names.hpp"

namespace spikemux::launch {
namespace {

/// For a name in DIR. All that lies below such a folder is the run's too.
bool is_own_name(const Path& name) {
  return is_own_folder(name.native()) || is_own_file(name.native()) || is_transient_name(name.native());
}

/// Checkpoints, segments and marks have such names, also in the folder of an application of the library.
bool is_stored_file(const Path& file) {
  constexpr std::array endings{".spikes", ".copy", ".running", ".ended", ".summary"};
  const std::string folder = file.parent_path().filename();
  const bool is_part = is_stored_name(folder) && folder.find("-parts") != std::string::npos;
  return is_part || (is_stored_name(file.filename().native()) &&
                     std::ranges::find(endings, file.extension().native()) != endings.end());
}

/// Also one that has lost or damaged some of its files.
bool holds_run(const Path& folder) {
  const auto has = [&](const char* name) { return unless_denied([&] { return is_there(folder / name); }); };
  return has("run.json.spare") ||
         ((has("run.json") || has("lock")) && (has("model/model.toml") || has("record")));
}

bool lies_in_own_name(Path file) {
  for (; file.has_relative_path(); file = file.parent_path()) {
    if (is_own_name(file.filename()) && holds_run(file.parent_path())) return true;
  }
  return false;
}

/// `file`, and each name that its links lead through, also to a file that is not there yet.
std::vector<Path> names_of(Path file) {
  constexpr std::size_t most_links = 40;
  std::vector<Path> names;
  while (names.size() < most_links) {
    names.push_back(absolute(file).lexically_normal());
    names.push_back(unless_denied([&] { return resolved(absolute(file).parent_path()); }) / file.filename());
    const std::optional<Path> target = unless_denied([&] { return link_target(file); });
    if (!target) break;
    file = file.parent_path() / *target;
  }
  return names;
}

/// A folder of an earlier release may keep its files elsewhere, behind links.
bool is_linked_into(const Path& folder, const Path& file) {
  if (!unless_denied([&] { return is_there(file); })) return false;
  const Path target = resolved(file);
  const auto leads_there = [&](const FolderEntry& own) {
    return unless_denied([&] { return resolved(own.path) == target; });
  };
  const auto entries = [](const Path& each) { return unless_denied([&] { return entries_of(each); }); };
  return std::ranges::any_of(entries(folder), [&](const FolderEntry& own) {
    return is_own_name(own.path.filename()) &&
           (leads_there(own) || std::ranges::any_of(entries(own.path), leads_there));
  });
}

}  // namespace

void refuse_run_file(const Path& file, const Path& read) {
  if (file.empty()) return;
  const auto is_own = [](const Path& name) { return lies_in_own_name(name) || is_stored_file(name); };
  if (std::ranges::any_of(names_of(file), is_own) || is_linked_into(read, file)) {
    throw InputError(
        fmt::format("cannot write {}: a run keeps its own files there; choose another name", file.string()));
  }
}

}  // namespace spikemux::launch
