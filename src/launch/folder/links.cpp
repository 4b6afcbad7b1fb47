#include "launch/folder/links.hpp"

#include <fmt/format.h>

#include "launch/folder/checked_json.hpp"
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
  const std::string home = canonical(folder, ignored);
  if (read_file(home_file(folder, run)) != home) replace_file(home_file(folder, run), home);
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
  std::error_code ignored;
  for (const Path& link : links_in(folder)) {
    require_target(link);
    for (const std::string& name : make_system_disk()->list(folder)) {
      if (!is_claim(name)) continue;
      const Path home = read_file(folder / name).value_or("");
      if (home.empty() || equivalent(home, folder, ignored) ||
          !equivalent(home / link.filename(), link, ignored))
        continue;
      throw InputError(
          fmt::format("{} leads to the files of {}, of which this folder is a copy; copy it with cp -aL, or "
                      "remove one of the two links",
                      link.string(), home.string()));
    }
  }
}

}  // namespace spikemux::launch
