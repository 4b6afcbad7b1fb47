#include "launch/folder/guards/run_files.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>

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
  const auto has = [&](const char* name) {
    std::error_code ignored;
    return exists(folder / name, ignored);
  };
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
  for (std::error_code error; !error && names.size() < most_links;
       file = file.parent_path() / read_symlink(file, error)) {
    names.push_back(absolute(file, error).lexically_normal());
    names.push_back(weakly_canonical(absolute(file, error).parent_path(), error) / file.filename());
  }
  return names;
}

/// A folder of an earlier release may keep its files elsewhere, behind links.
bool is_linked_into(const Path& folder, const Path& file) {
  std::error_code error;
  const Path target = canonical(file, error);
  const auto leads_there = [&](const Path& own) {
    return !target.empty() && canonical(own, error) == target;
  };
  for (const Path& own : std::filesystem::directory_iterator(folder, error)) {
    if (!is_own_name(own.filename())) continue;
    if (leads_there(own) || std::ranges::any_of(std::filesystem::directory_iterator(own, error), leads_there))
      return true;
  }
  return false;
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
