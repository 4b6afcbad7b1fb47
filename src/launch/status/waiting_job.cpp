#include "launch/status/waiting_job.hpp"

#include <fcntl.h>

#include <thread>

#include "base/reading.hpp"
#include "launch/folder/files/manifest.hpp"
#include "launch/system/file_locks.hpp"
#include "launch/system/files.hpp"

namespace spikemux::launch {
namespace {

/// Far behind the file's end, and one for each folder, since a copy by hard links shares the file.
LockRange sign_of(const Path& folder) {
  constexpr std::int64_t first = std::int64_t{1} << 60;
  return {first + static_cast<std::int64_t>(Inode(folder).number % first), 1};
}

Descriptor open_manifest(const Path& folder) {
  return Descriptor(open(manifest_file(folder).c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
}

}  // namespace

std::future<Descriptor> show_waiting_job(const Path& folder) {
  std::packaged_task<Descriptor()> give_sign([folder] {
    Descriptor file = open_manifest(folder);
    if (file) try_lock(file, sign_of(folder), LockMode::shared);
    return file;
  });
  std::future<Descriptor> sign = give_sign.get_future();
  std::thread(std::move(give_sign)).detach();
  return sign;
}

bool has_waiting_job(const Path& folder) try {
  const Descriptor file = open_manifest(folder);
  return file && locked_by_another(file, sign_of(folder));
} catch (const Error&) {  // An archive's file system may have no locks.
  return false;
}

}  // namespace spikemux::launch
