#include "launch/folder/seat.hpp"

#include <fmt/format.h>

#include "launch/folder/checked_json.hpp"
#include "launch/system/files.hpp"

namespace spikemux::launch {
namespace {

constexpr int format_version = 2;

Path seat_file(const Path& folder, Machine index) { return folder / fmt::format("machine-{}.json", index); }

std::optional<Seat> read_seat(const Path& file) try {
  const Json json = parse_checked(read_file(file).value_or(""), format_version);
  return Seat{json.at("hosts"), json.at("host_index").get<Machine>(),
              json.at("secret_file").get<std::string>()};
} catch (const std::exception&) {
  return {};
}

/// Those in `folder`, and in the folders up to `depth` below it.
std::vector<Path> seat_files(const Path& folder, int depth = 0) {
  const auto disk = make_system_disk();
  std::vector<Path> files;
  if (!disk->is_folder(folder)) return files;
  for (const std::string& name : disk->list(folder)) {
    if (name.starts_with("machine-") && name.ends_with(".json")) {
      files.push_back(folder / name);
    } else if (depth > 0) {
      for (Path& file : seat_files(folder / name, depth - 1)) files.push_back(std::move(file));
    }
  }
  return files;
}

bool holds_another_machine(const Path& folder, const Seat& own) {
  const std::vector<Path> files = seat_files(folder, 2);
  return std::any_of(files.begin(), files.end(), [&](const Path& file) {
    const auto seat = read_seat(file);
    return seat && seat->hosts == own.hosts && seat->index != own.index;
  });
}

}  // namespace

Seat recall_seat(const Path& folder, Seat given) {
  const std::vector<Path> files = seat_files(folder);
  const auto earlier = files.empty() ? std::nullopt : read_seat(files.front());
  if (!earlier && !files.empty() &&
      given.hosts.empty()) {  // going on alone would recompute the others' state
    throw InputError(fmt::format("{} cannot be read; give --hosts, --host-index and --secret-file",
                                 files.front().string()));
  }
  if (!earlier) return given;
  const bool same_hosts = given.hosts.empty() || given.hosts == earlier->hosts;
  if (!given.index && same_hosts) {
    if (!holds_another_machine(folder, *earlier)) {
      given.index = earlier->index;
    } else if (given.hosts.empty()) {
      return {};
    }
  }
  if (given.hosts.empty()) given.hosts = earlier->hosts;
  if (given.secret_file.empty()) given.secret_file = earlier->secret_file;
  return given;
}

void remember_seat(const Path& folder, const Seat& seat) {
  // All seats in a folder are of one list, so the first speaks for the others.
  const std::vector<Path> files = seat_files(folder);
  if (!files.empty() && read_seat(files.front()).value_or(Seat{"?", {}, {}}).hosts != seat.hosts) {
    for (const Path& file : files) make_system_disk()->remove(file);
  }
  if (seat.hosts.empty()) return;
  const Json json = {{"format", format_version},
                     {"hosts", seat.hosts},
                     {"host_index", seat.index.value()},
                     {"secret_file", std::filesystem::absolute(seat.secret_file).string()}};
  const std::string text = checked_text(json);
  const Path file = seat_file(folder, *seat.index);
  if (read_file(file) != text) replace_file(file, text);
}

}  // namespace spikemux::launch
