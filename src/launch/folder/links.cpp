#include "launch/folder/links.hpp"

#include <fmt/format.h>

#include "launch/folder/model_copy.hpp"
#include "launch/system/files.hpp"

namespace spikemux::launch {
namespace {

std::vector<Path> links_in(const Path& folder) {
  std::vector<Path> links = {folder / "checkpoints", folder / "record"};
  std::error_code ignored;
  std::erase_if(links, [&](const Path& each) { return !is_symlink(each, ignored); });
  return links;
}

}  // namespace

Path home_file(const Path& folder) { return model_folder(folder) / "home"; }

void note_home(const Path& folder) {
  if (links_in(folder).empty() || !owns_model_folder(folder)) return;
  std::error_code ignored;
  const std::string home = canonical(folder, ignored);
  if (read_file(home_file(folder)) != home) replace_file(home_file(folder), home);
}

void check_linked_folders(const Path& folder) {
  std::error_code ignored;
  for (const Path& link : links_in(folder)) {
    // Only the user knows whether the disk was wiped, or is just not mounted.
    if (status(link, ignored).type() == std::filesystem::file_type::not_found) {
      throw InputError(fmt::format(
          "{} is a link to {}, which is missing; mount its disk, or if that was lost, make the folder anew",
          link.string(), read_symlink(link, ignored).string()));
    }
    const Path home = read_file(home_file(folder)).value_or("");
    if (home.empty() || equivalent(home, folder, ignored) ||
        !equivalent(home / link.filename(), link, ignored))
      continue;
    throw InputError(
        fmt::format("{} leads to the files of {}, of which this folder is a copy; copy it with cp -aL, or "
                    "remove one of the two links",
                    link.string(), home.string()));
  }
}

}  // namespace spikemux::launch
