// Like an NFS client, remembers that a name was missing until its folder is next opened.
// From the start, it takes those of MOCK_NFS_MISSING for missing, with colons between them.
// With MOCK_NFS_FULL, writes to the file of that name fail only when it is closed.
#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <cerrno>
#include <cstdarg>
#include <filesystem>
#include <mutex>
#include <set>
#include <sstream>

#include "interpose.hpp"

namespace {

std::mutex mutex;

std::set<std::filesystem::path>& missing() {
  static auto& names = *[] {
    auto* given = new std::set<std::filesystem::path>();
    const char* text = getenv("MOCK_NFS_MISSING");
    std::istringstream list(text != nullptr ? text : "");
    for (std::string name; std::getline(list, name, ':');) given->insert(name);
    return given;
  }();
  return names;
}

/// Sets `errno` if so.
bool seems_missing(const char* file) {
  const std::lock_guard lock(mutex);
  for (std::filesystem::path path = file; path.has_relative_path(); path = path.parent_path()) {
    if (missing().contains(path)) return errno = ENOENT, true;
  }
  return false;
}

}  // namespace

extern "C" int stat(const char* file, struct stat* buf) noexcept {
  if (seems_missing(file)) return -1;
  const std::lock_guard lock(mutex);
  const int result = systems<int(const char*, struct stat*)>("stat")(file, buf);
  if (result != 0 && errno == ENOENT && std::filesystem::path(file).has_parent_path()) missing().insert(file);
  return result;
}

extern "C" int mkdir(const char* path, mode_t mode) noexcept {
  const std::lock_guard lock(mutex);
  missing().erase(path);
  return systems<int(const char*, mode_t)>("mkdir")(path, mode);
}

extern "C" int open(const char* file, int flags, ...) {
  va_list more;
  va_start(more, flags);
  const mode_t mode = (flags & O_CREAT) != 0 ? va_arg(more, mode_t) : 0;
  va_end(more);
  if ((flags & O_CREAT) == 0 && getenv("MOCK_NFS_MISSING") != nullptr && seems_missing(file)) return -1;
  return systems<int(const char*, int, ...)>("open")(file, flags, mode);
}

extern "C" int close(int descriptor) {
  const char* full = getenv("MOCK_NFS_FULL");
  const bool fails = full != nullptr && path_of(descriptor) == full;
  const int result = systems<int(int)>("close")(descriptor);
  return fails ? (errno = ENOSPC, -1) : result;
}

extern "C" DIR* opendir(const char* name) {
  if (getenv("MOCK_NFS_MISSING") != nullptr && seems_missing(name)) return nullptr;
  const std::lock_guard lock(mutex);
  std::erase_if(missing(), [&](const std::filesystem::path& path) { return path.parent_path() == name; });
  return systems<DIR*(const char*)>("opendir")(name);
}
