#include "launch/folder/guards/links.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <array>
#include <cstdint>
#include <mutex>
#include <set>
#include <utility>

#include "base/reading.hpp"
#include "launch/folder/files/own_names.hpp"
#include "launch/system/files.hpp"
#include "launch/system/many_files.hpp"

namespace spikemux::launch {
namespace {

/// For a name that is no link.
void refuse_mount(const Path& path) {
  if (!make_system_disk()->leads_elsewhere(path)) return;
  throw InputError(fmt::format(
      "{} is a mount, and a run's folder must be one unit; unmount it, and put a copy of its files "
      "in its place",
      path.string()));
}

struct Contents {
  std::optional<Path> link;  ///< The first. One that leads nowhere is just a damaged file.
  std::vector<Path> folders;
};

/// Among the run's names in a folder, which must be no mount.
Contents look_into(const Path& folder) try {
  refuse_mount(folder);
  Contents contents;
  for (const auto& [path, type] : entries_of(folder)) {
    const bool is_link = type == std::filesystem::file_type::symlink;
    if (!is_link && type != std::filesystem::file_type::directory) continue;
    if (!is_stored_name(path.filename().native())) continue;
    if (!is_link) contents.folders.push_back(path);
    if (is_link && !contents.link && is_there(path)) contents.link = path;
  }
  return contents;
} catch (const DiskError&) {  // The run may do without that folder, and looks for links at each write.
  return {};
}

/// At any depth.
std::optional<Path> link_in(const Path& top) {
  std::set<Path> links;
  std::mutex mutex;
  for (std::vector<Path> folders{top}; !folders.empty();) {
    for_many_files(std::exchange(folders, {}), [&](const Path& folder) {
      const Contents contents = look_into(folder);
      const std::lock_guard lock(mutex);
      if (contents.link) links.insert(*contents.link);
      folders.insert(folders.end(), contents.folders.begin(), contents.folders.end());
    });
  }
  return links.empty() ? std::nullopt : std::optional(*links.begin());
}

/// It never changes what a link leads to, and removes nothing until the copy is safe.
std::string command_to_replace(const Path& path) {
  Path copy = path;
  do copy += ".copy";
  while (is_name_taken(copy));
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
  for (const auto& [entry, type] : entries_of(folder)) {
    const std::string name = entry.filename();
    const Path path = root / name;
    if (is_transient_name(name)) {
      for (const Path& each : {path, path / "notes"}) {
        if (!unless_denied([&] { return is_a_link(each); })) continue;
        add(each, "rm " + shell_word(each));
        break;
      }
    } else if (is_own_folder(name)) {
      const bool is_link = is_a_link(path);
      is_link ? require_target(path) : refuse_mount(path);
      if (const std::optional<Path> link = is_link ? path : link_in(path))
        add(*link, command_to_replace(path));
    } else if (is_own_file(name) && type == std::filesystem::file_type::symlink && is_there(path)) {
      add(path, command_to_replace(path));
    }
  }
  if (!first) return;
  throw InputError(fmt::format(
      "{} is a link, and a run writes through no link inside its folder; to keep a run on another disk, make "
      "the whole folder a link. This leaves the link's target as it is, and mends the folder: {}",
      first->string(), fmt::join(commands, " && ")));
} catch (const ReadFailure& error) {
  if (!error.is_denied()) throw;
  throw InputError(error.what());
}

void require_no_link(const Path& folder, const Path& path) {
  const auto disk = make_system_disk();
  Path inside = folder;
  for (const Path& name : path.lexically_relative(folder)) {
    if (name == "." || name == "..") return;
    if (!disk->leads_elsewhere(inside /= name)) continue;
    throw Misplaced(
        fmt::format("{} has become a link or a mount; nothing is written through it", inside.string()));
  }
}

bool is_plainly_inside(const Descriptor& folder, const Path& relative) {
  // The kernel's open_how, which older headers lack. Its flags refuse mounts, links and ways out.
  const std::array<std::uint64_t, 3> how = {O_PATH | O_CLOEXEC, 0, 0x01 | 0x04 | 0x08};
  constexpr long openat2 = 437;  // on every processor
  return static_cast<bool>(
      Descriptor(static_cast<int>(syscall(openat2, folder.get(), relative.c_str(), how.data(), sizeof how))));
}

void require_target(const Path& link) {
  // Only the user knows whether the disk was wiped, or is just not mounted.
  if (is_a_link(link) && !is_there(link)) {
    throw InputError(fmt::format(
        "{} is a link to {}, which is missing; mount its disk, or if that was lost, remove the link",
        link.string(), link_target(link).value_or("").string()));
  }
}

}  // namespace spikemux::launch
