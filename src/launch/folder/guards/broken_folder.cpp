#include "launch/folder/guards/broken_folder.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "base/reading.hpp"
#include "launch/folder/files/own_names.hpp"
#include "launch/folder/guards/folder_lock.hpp"
#include "launch/status/console.hpp"
#include "launch/system/files.hpp"
#include "launch/system/secret.hpp"

namespace spikemux::launch {
namespace {

constexpr std::string_view note_name = "is-broken";
constexpr std::string_view other_disks_name = "has-other-disks";

bool is_of_run(std::string_view name) {
  return is_own_folder(name) || is_own_file(name) || is_transient_name(name) || name == note_name ||
         name == other_disks_name;
}

bool is_corrupt(const Path& path) try {
  // A zeroed block is listed as empty, but a look-up in it fails.
  if (link_status_of(path).type() == std::filesystem::file_type::directory) link_status_of(path / "any");
  return false;
} catch (const DiskError& error) {
  return tells_of_corruption(error);
}

/// Checkpoints and the record have copies of their own, so a broken file among them bars nothing.
bool bars_the_run(const Path& path) try {
  if (is_corrupt(path)) return true;
  if (path.filename() == "checkpoints" || path.filename() == "record" || is_a_link(path) ||
      !is_a_folder(path))
    return false;
  return std::ranges::any_of(names_in(path),
                             [&](const std::string& name) { return bars_the_run(path / name); });
} catch (const DiskError& error) {
  return tells_of_corruption(error);
}

/// Each machine of the list has a file in its folder. The folder that a command works in cannot be replaced.
bool can_be_replaced(const Path& folder, Role role) {
  const auto is_sign = [role](const std::string& name) {
    return role == Role::launcher ? is_numbered(name, "machine-", ".json") : name == other_disks_name;
  };
  const Path place = resolved(folder);
  return std::ranges::count_if(names_in(folder), is_sign) == 1 &&
         *resolved(".").lexically_relative(place).begin() == ".." &&
         !make_system_disk()->leads_elsewhere(place);
}

void set_aside(const Path& folder) {
  const auto disk = make_system_disk();
  const Path place = (resolved(folder) / "").parent_path();
  const Path aside = fmt::format("{}.broken-{:x}", place.string(), random_id() >> 32);
  disk->rename(place, aside);
  disk->make_folder(place);
  std::filesystem::permissions(place, status_of(aside).permissions());
  for (const std::string& name : names_in(aside)) {
    if (!is_of_run(name) && !is_corrupt(aside / name)) disk->rename(aside / name, place / name);
  }
  for (const Path& each : {place, place.parent_path()}) disk->sync_folder(each);
  say(fmt::format(
      "the file system finds {} corrupt, so this machine goes on with an empty folder; the old one is "
      "now {}, which you may remove once the run has saved again",
      folder.string(), aside.string()));
}

}  // namespace

// By the system's words, since a failed write keeps no number. A wrong checksum is EBADMSG.
bool tells_of_corruption(const DiskError& error) {
  return std::ranges::any_of(std::array{EUCLEAN, EBADMSG}, [&](int each) {
    return std::string_view(error.what()).ends_with(std::generic_category().message(each));
  });
}

void note_other_disks(const Path& folder, bool has_others, Disk& disk) {
  const Path note = folder / other_disks_name;
  if (!has_others) {
    if (!is_name_taken(note)) return;
    disk.remove(note);
    return disk.sync_folder(folder);
  }
  try {
    if (is_name_taken(note)) return;
    disk.create(note)->sync();
    disk.sync_folder(folder);
  } catch (const DiskError&) {  // The folder is then never set aside.
    return;
  }
}

bool note_broken_folder(const Path& folder, Role role) try {
  if (!can_be_replaced(folder, role) || eaccess(resolved(folder / "..").c_str(), W_OK) != 0) return false;
  open_or_create(folder / note_name);
  return true;
} catch (const Error&) {
  return false;
}

bool set_aside_if_broken(const Path& folder, Role role) {
  const auto is_broken = [&] {
    return std::ranges::any_of(names_in(folder), [&](const std::string& name) {
      return name == note_name || (is_of_run(name) && bars_the_run(folder / name));
    });
  };
  Descriptor turn;
  try {
    // In this order, since a shared folder is never replaced.
    if (!can_be_replaced(folder, role) || !is_broken()) return false;
    // A node's ranks take turns. The file `lock` cannot serve, since it may be what is broken.
    turn = Descriptor(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (flock(turn.get(), LOCK_EX) != 0 && role == Role::rank) return false;
    if (!can_be_replaced(folder, role)) return true;  // Another has done it.
  } catch (const DiskError&) {                        // The command's own reads will tell of it.
    return false;
  }
  bool is_done = false;
  const auto change = [&] {
    set_aside(folder);
    is_done = true;
  };
  is_corrupt(folder / "lock") ? change() : FolderLock::if_unused(folder, {}, change);
  return is_done;
}

}  // namespace spikemux::launch
