#include "launch/folder/links.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include "launch/folder/checked_json.hpp"
#include "launch/folder/inode.hpp"
#include "launch/folder/manifest.hpp"
#include "launch/system/files.hpp"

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

struct Home {
  Path path;
  std::uint64_t inode = 0;
  std::uint64_t birth = 0;  ///< A removed folder's inode is given to a new one.

  bool is_at(const Path& folder) const {
    const std::uint64_t born = birth_of(folder);
    return Inode(folder).number == inode && (born == birth || born == 0 || birth == 0);
  }
  friend bool operator==(const Home&, const Home&) = default;
};

std::optional<Home> read_home(const Path& file) try {
  const Json json = parse_checked(read_file(file).value_or(""), INT_MAX);
  return Home{path_from(json.at("path")), json.at("inode"), json.value("birth", std::uint64_t{0})};
} catch (const FormatError&) {
  return {};
} catch (const Json::exception&) {
  return {};
}

void refuse_if_copy(const Path& link, const Path& folder, const Path& note) {
  const std::optional<Home> home = read_home(note);
  if (!home) return;
  std::error_code ignored;
  const Path theirs = home->path / link.filename();
  if (!equivalent(home->path, folder, ignored) && equivalent(theirs, link, ignored)) {
    throw InputError(
        fmt::format("{} leads to the files of {}, of which this folder is a copy; copy it with cp -aL, or "
                    "remove one of the two links",
                    link.string(), home->path.string()));
  }
  // This is the original, or that is in its place and has other files.
  if (home->is_at(folder) || home->is_at(home->path)) return;
  throw InputError(
      fmt::format("{} is a link, and its folder is a copy of what was {}, or was moved from another file "
                  "system; copy with "
                  "cp -aL, or if no other folder has a link to the same place, go on after: rm {}",
                  link.string(), home->path.string(), shell_word(note)));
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
  if (links_in(folder).empty()) return;
  std::error_code ignored;
  const Home home{canonical(folder, ignored), Inode(folder).number, birth_of(folder)};
  if (read_home(home_file(folder, run)) == home) return;
  replace_file(
      home_file(folder, run),
      checked_text(
          {{"format", 2}, {"path", json_of_path(home.path)}, {"inode", home.inode}, {"birth", home.birth}}));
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
    for (const std::string& name : make_system_disk()->list(folder)) {
      if (is_claim(name)) refuse_if_copy(link, folder, folder / name);
    }
  }
}

}  // namespace spikemux::launch
