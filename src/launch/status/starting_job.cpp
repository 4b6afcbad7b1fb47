#include "launch/status/starting_job.hpp"

#include <fcntl.h>

#include <thread>

#include "base/reading.hpp"
#include "launch/folder/files/manifest.hpp"
#include "launch/folder/guards/shared_folder.hpp"
#include "launch/status/report_file.hpp"
#include "launch/system/file_locks.hpp"

namespace spikemux::launch {
namespace {

struct Place {
  Descriptor file;
  /// Folders share their parent, and a copy by hard links shares the files.
  std::uint64_t folder = 0;

  /// Far behind the file's end.
  LockRange sign(State state) const {
    constexpr std::int64_t first = std::int64_t{1} << 60;
    return {first + 2 * static_cast<std::int64_t>(folder % first) + (state == State::waiting ? 1 : 0), 1};
  }
};

Descriptor open_to_lock(const Path& path) {
  return Descriptor(open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
}

Place place_of_signs(const Path& folder) {
  for (const Path& path : {report_file(folder), manifest_file(folder), mark_of_shared_folder(folder)}) {
    if (Descriptor file = open_to_lock(path)) return {std::move(file), Inode(folder).number};
  }
  // A refused run must leave nothing behind. Network file systems keep a folder's locks on their machine.
  const Path whole = (absolute(folder) / "").lexically_normal().parent_path();
  return {open_to_lock(whole.parent_path()), checksum(text_bytes(whole.filename().native()))};
}

}  // namespace

Descriptor show_starting_job(const Path& folder, State state) try {
  Place place = place_of_signs(folder);
  if (place.file) try_lock(place.file, place.sign(state), LockMode::shared);
  return std::move(place.file);
} catch (const std::exception&) {  // A run must not end because it cannot be watched.
  return {};
}

std::future<Descriptor> show_starting_job_soon(const Path& folder, State state) {
  std::packaged_task<Descriptor()> give_sign([=] { return show_starting_job(folder, state); });
  std::future<Descriptor> sign = give_sign.get_future();
  std::thread(std::move(give_sign)).detach();
  return sign;
}

std::optional<State> state_of_starting_job(const Path& folder) try {
  const Place place = place_of_signs(folder);
  for (const State state : {State::waiting, State::building}) {
    if (place.file && locked_by_another(place.file, place.sign(state))) return state;
  }
  return {};
} catch (const std::exception&) {  // An archive's file system may have no locks.
  return {};
}

}  // namespace spikemux::launch
