#include "launch/folder/links.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include "launch/folder/checked_json.hpp"
#include "launch/folder/inode.hpp"
#include "launch/folder/manifest.hpp"
#include "launch/system/files.hpp"
#include "launch/system/secret.hpp"

namespace spikemux::launch {
namespace {

std::vector<Path> links_in(const Path& folder) {
  std::vector<Path> links = {folder / "checkpoints", folder / "record"};
  std::error_code ignored;
  std::erase_if(links, [&](const Path& each) { return !is_symlink(each, ignored); });
  return links;
}

std::string claim_of(std::uint64_t run) { return fmt::format("run-{}.claim", hex(run)); }

void refuse_other_claims(Disk& disk, const Path& link, std::uint64_t run) {
  for (const std::string& name : disk.list(link)) {
    if (!is_claim(name) || name == claim_of(run)) continue;
    throw InputError(fmt::format(
        "{} leads to a folder that another run uses; link it to one of its own, or if that run is "
        "gone, remove {}",
        link.string(), (link / name).string()));
  }
}

/// In nanoseconds. 0 if the file system does not tell.
std::uint64_t birth_of(const Path& folder) {
  struct statx status {};
  if (statx(AT_FDCWD, folder.c_str(), 0, STATX_BTIME, &status) != 0 || (status.stx_mask & STATX_BTIME) == 0)
    return 0;
  return static_cast<std::uint64_t>(status.stx_btime.tv_sec) * 1'000'000'000 + status.stx_btime.tv_nsec;
}

/// In nanoseconds. No copy keeps it. 0 if there is no such file.
std::uint64_t last_change_of(const Path& file) {
  struct stat status {};
  if (stat(file.c_str(), &status) != 0) return 0;
  return static_cast<std::uint64_t>(status.st_ctim.tv_sec) * 1'000'000'000 + status.st_ctim.tv_nsec;
}

/// A removed folder's inode is given to a new one, so a time tells the two apart.
struct Home {
  Path path;
  std::uint64_t inode = 0;
  std::uint64_t birth = 0;
  std::uint64_t lock = 0;  ///< Nothing is written into that file, so its last change stands in for a birth.

  static Home of(const Path& folder) {
    std::error_code ignored;
    return {canonical(folder, ignored), Inode(folder).number, birth_of(folder),
            last_change_of(folder / "lock")};
  }
  bool has_moved_to(const Home& now) const {
    if (inode != now.inode) return false;
    return birth != 0 && now.birth != 0 ? birth == now.birth : now.lock == 0 || lock == now.lock;
  }
  friend bool operator==(const Home&, const Home&) = default;
};

std::optional<Home> read_home(const Path& file) try {
  const Json json = parse_checked(read_file(file).value_or(""), INT_MAX);
  return Home{path_from(json.at("path")), json.at("inode"), json.at("birth"), json.at("lock")};
} catch (const FormatError&) {
  return {};
} catch (const Json::exception&) {
  return {};
}

/// No number tells a second mount from a cloned disk, but a new file shows under both mounts.
bool are_one_folder(const Path& folder, const Path& other) {
  std::error_code ignored;
  const auto disk = make_system_disk();
  const std::string probe = fmt::format("mount.{}.tmp", hex(random_id()));
  disk->create(folder / probe);
  const bool shows = exists(other / probe, ignored);
  disk->remove(folder / probe);
  return shows;
}

/// The user's word names the folder's inode, so that it does not hold for a copy.
std::string advice(const Path& note) {
  return fmt::format(
      "copy with cp -aL, or if no other folder has a link to the same place, go on after: stat -Lc %i {} > "
      "{}",
      shell_word(note.parent_path()), shell_word(note));
}

void refuse_if_copy(const Path& link, const Path& folder, const Path& note) {
  const std::optional<Home> home = read_home(note);
  if (!home) return;
  std::error_code ignored;
  if (!equivalent(home->path, folder, ignored) && equivalent(home->path / link.filename(), link, ignored) &&
      !are_one_folder(folder, home->path)) {
    throw InputError(
        fmt::format("{} leads to the files of {}, of which this folder is a copy; copy it with cp -aL, or "
                    "remove one of the two links",
                    link.string(), home->path.string()));
  }
  if (home->has_moved_to(Home::of(folder))) return;
  throw InputError(fmt::format(
      "{} is a link, and its folder is a copy of what was {}, or was moved from another file system; {}",
      link.string(), home->path.string(), advice(note)));
}

/// Without a note, a folder and its copy are alike. Earlier releases left none.
void refuse_if_unnoted(const Path& link, const Path& folder) {
  const std::optional<Manifest> manifest = readable_manifest(folder);
  if (!manifest || manifest->run == 0 || manifest->reference) return;
  const Path note = home_file(folder, manifest->run);
  if (read_file(note) == fmt::format("{}\n", Inode(folder).number) || read_home(note)) return;
  throw InputError(
      fmt::format("{} is a link, and its folder cannot be told from a copy, since it is an earlier release's "
                  "or lacks a note of its own; {}",
                  link.string(), advice(note)));
}

}  // namespace

bool is_claim(std::string_view name) { return name.starts_with("run-") && name.ends_with(".claim"); }

void claim_linked_folders(const Path& folder, std::uint64_t run, EarlierFiles& earlier) {
  const auto disk = make_system_disk();
  for (const Path& link : links_in(folder)) {
    const Path claim = link / claim_of(run);
    if (disk->open(claim)) continue;
    refuse_other_claims(*disk, link, run);
    earlier.keep(claim);
    try {
      disk->create(claim);
    } catch (const DiskError&) {
      if (!disk->open(claim)) throw;  // Or else another of the run's machines was quicker.
    }
    refuse_other_claims(*disk, link, run);  // Of two that come at once, one at least sees the other.
  }
}

void release_linked_folders(const Path& folder, std::uint64_t run) {
  for (const Path& link : links_in(folder)) make_system_disk()->remove(link / claim_of(run));
  make_system_disk()->remove(home_file(folder, run));
}

Path home_file(const Path& folder, std::uint64_t run) { return folder / claim_of(run); }

void note_home(const Path& folder, std::uint64_t run) {
  const Home home = Home::of(folder);
  if (read_home(home_file(folder, run)) == home) return;
  replace_file(home_file(folder, run), checked_text({{"format", 2},
                                                     {"path", json_of_path(home.path)},
                                                     {"inode", home.inode},
                                                     {"birth", home.birth},
                                                     {"lock", home.lock}}));
}

void require_target(const Path& link) {
  std::error_code ignored;
  // Only the user knows whether the disk was wiped, or is just not mounted.
  if (is_symlink(link, ignored) && status(link, ignored).type() == std::filesystem::file_type::not_found) {
    throw InputError(fmt::format(
        "{} is a link to {}, which is missing; mount its disk, or if that was lost, make the folder anew",
        link.string(), read_symlink(link, ignored).string()));
  }
}

void check_linked_folders(const Path& folder) {
  for (const Path& link : links_in(folder)) {
    require_target(link);
    const std::uint64_t run = readable_manifest(folder).value_or(Manifest()).run;
    for (const std::string& name : make_system_disk()->list(folder)) {
      // A folder that was emptied for another run may have kept the earlier one's note.
      if (run == 0 ? is_claim(name) : name == claim_of(run)) refuse_if_copy(link, folder, folder / name);
    }
    refuse_if_unnoted(link, folder);
  }
}

}  // namespace spikemux::launch
