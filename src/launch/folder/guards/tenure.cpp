#include "launch/folder/guards/tenure.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "launch/folder/files/model_copy.hpp"
#include "launch/folder/files/own_names.hpp"
#include "launch/folder/guards/links.hpp"
#include "launch/system/files.hpp"
#include "launch/system/many_files.hpp"
#include "launch/system/open_files.hpp"
#include "launch/system/secret.hpp"

namespace spikemux::launch {
namespace {

constexpr std::string_view prefix = "place-";

Path status_folder(const Path& folder) { return folder / "status"; }

/// Such as "place-3", or empty for another file.
std::string place_of(const Path& file) {
  const std::string name = file.filename();
  const std::string place = name.substr(0, name.rfind('-'));
  return is_numbered(place, prefix) && is_numbered(name, place + "-") ? place : "";
}

std::vector<Path> tenures_in(const Path& status) {
  std::vector<Path> files;
  for (const std::string& name : names_in(status)) {
    if (!place_of(name).empty()) files.push_back(status / name);
  }
  return files;
}

/// A user's file may have a name that only resembles a draft's, with a short number.
std::vector<Path> drafts_in(const Path& folder, const std::vector<Path>& tenures) {
  constexpr std::size_t shortest_ending = std::string_view(".0123456789.tmp").size();
  std::set<std::string> copies;
  for (const Path& each : tenures)
    copies.insert(fmt::format("model.{}.tmp", place_of(each).substr(prefix.size())));
  std::vector<Path> drafts;
  for (const std::string& name : names_in(folder)) {
    const std::string_view wanted = final_name(name);
    if (copies.contains(name) || (is_own_file(wanted) && name.size() >= wanted.size() + shortest_ending))
      drafts.push_back(folder / name);
  }
  return drafts;
}

}  // namespace

Tenure::Tenure(const Path& folder, Rank member, const std::function<bool()>& is_alone)
    : file_(status_folder(folder) / fmt::format("{}{}-{}", prefix, member, random_id())) {
  const Path status = status_folder(folder);
  require_no_link(folder, status);
  const auto disk = make_system_disk();
  disk->make_folder(status);
  // Listed before the question, so that a sleep after it removes nothing of a later command.
  std::vector<Path> earlier = tenures_in(status);
  const std::vector<Path> drafts = drafts_in(folder, earlier);
  open_or_create(file_);
  const bool alone = is_alone();
  if (!alone) std::erase_if(earlier, [&](const Path& each) { return place_of(each) != place_of(file_); });
  for_many_files(earlier, [&](const Path& each) { disk->remove(each); });
  if (alone) std::ranges::for_each(drafts, remove_tree);
}

bool Tenure::has_passed_on() const { return !is_there(file_) && !tenures_in(file_.parent_path()).empty(); }

void remove_tenures(const Path& folder) {
  for (const Path& file : tenures_in(status_folder(folder))) make_system_disk()->remove(file);
}

}  // namespace spikemux::launch
