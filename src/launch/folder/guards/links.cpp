#include "launch/folder/guards/links.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "launch/folder/files/own_names.hpp"
#include "launch/system/files.hpp"

namespace spikemux::launch {
namespace {

bool is_link(const Path& path) {
  std::error_code ignored;
  return is_symlink(path, ignored);
}

void refuse_mount(const Path& path) {
  if (is_link(path) || !make_system_disk()->leads_elsewhere(path)) return;
  throw InputError(fmt::format(
      "{} is a mount, and a run's folder must be one unit; unmount it, and put a copy of its files "
      "in its place",
      path.string()));
}

/// Among the run's names in `folder`, at any depth. One that leads nowhere is just a damaged file.
std::optional<Path> link_in(const Path& folder) {
  std::optional<Path> found;
  std::error_code ignored;
  // The listing tells the kinds, which spares a network file system one request for each part.
  for (std::filesystem::directory_iterator entry(folder, ignored), end; entry != end;
       entry.increment(ignored)) {
    if (!is_stored_name(entry->path().filename().native())) continue;
    if (entry->is_symlink(ignored)) {
      if (!found && entry->exists(ignored)) found = entry->path();
    } else if (entry->is_directory(ignored)) {
      refuse_mount(entry->path());
      if (const std::optional<Path> below = link_in(entry->path()); !found) found = below;
    }
  }
  return found;
}

/// It never changes what a link leads to, and removes nothing until the copy is safe.
std::string command_to_replace(const Path& path) {
  Path copy = path;
  std::error_code ignored;
  do copy += ".copy";
  while (exists(symlink_status(copy, ignored)));
  return fmt::format("cp -aL {0} {1} && sync -f {1} && rm -r {0} && mv {1} {0}", shell_word(path),
                     shell_word(copy));
}

}  // namespace

void refuse_links(const Path& folder) try {
  // So that no path in the command looks like an option.
  const Path root = folder.native().starts_with('-') ? "." / folder : folder;
  std::optional<Path> first;
  std::vector<std::string> commands;
  const auto add = [&](const Path& link, std::string command) {
    if (!first) first = link;
    commands.push_back(std::move(command));
  };
  for (const std::string& name : make_system_disk()->list(folder)) {
    const Path path = root / name;
    std::error_code ignored;
    if (is_transient_name(name)) {
      for (const Path& each : {path, path / "notes"}) {
        if (!is_link(each)) continue;
        add(each, "rm " + shell_word(each));
        break;
      }
    } else if (is_own_folder(name)) {
      require_target(path);
      refuse_mount(path);
      if (const std::optional<Path> link = is_link(path) ? path : link_in(path))
        add(*link, command_to_replace(path));
    } else if (is_own_file(name) && is_link(path) && exists(path, ignored)) {
      add(path, command_to_replace(path));
    }
  }
  if (!first) return;
  throw InputError(fmt::format(
      "{} is a link, and a run writes through no link inside its folder; to keep a run on another disk, make "
      "the whole folder a link. This leaves the link's target as it is, and mends the folder: {}",
      first->string(), fmt::join(commands, " && ")));
} catch (const DiskError& error) {
  throw InputError(error.what());
}

void require_no_link(const Path& folder, const Path& path) {
  const auto disk = make_system_disk();
  Path inside = folder;
  for (const Path& name : path.lexically_relative(folder)) {
    if (name == "." || name == "..") return;
    if (!disk->leads_elsewhere(inside /= name)) continue;
    throw DiskError(
        fmt::format("{} has become a link or a mount; nothing is written through it", inside.string()));
  }
}

void require_target(const Path& link) {
  std::error_code ignored;
  // Only the user knows whether the disk was wiped, or is just not mounted.
  if (is_link(link) && status(link, ignored).type() == std::filesystem::file_type::not_found) {
    throw InputError(fmt::format(
        "{} is a link to {}, which is missing; mount its disk, or if that was lost, remove the link",
        link.string(), read_symlink(link, ignored).string()));
  }
}

}  // namespace spikemux::launch
