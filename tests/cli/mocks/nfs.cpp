// Like an NFS client, remembers that a name was missing until its folder is next opened.
#include <dirent.h>
#include <dlfcn.h>
#include <sys/stat.h>

#include <cerrno>
#include <filesystem>
#include <mutex>
#include <set>

namespace {

std::mutex mutex;
std::set<std::filesystem::path> missing;

template <class Function>
Function* systems(const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

}  // namespace

extern "C" int stat(const char* file, struct stat* buf) noexcept {
  const std::lock_guard lock(mutex);
  if (missing.contains(file)) {
    errno = ENOENT;
    return -1;
  }
  const int result = systems<int(const char*, struct stat*)>("stat")(file, buf);
  if (result != 0 && errno == ENOENT && std::filesystem::path(file).has_parent_path()) missing.insert(file);
  return result;
}

extern "C" int mkdir(const char* path, mode_t mode) noexcept {
  const std::lock_guard lock(mutex);
  missing.erase(path);
  return systems<int(const char*, mode_t)>("mkdir")(path, mode);
}

extern "C" DIR* opendir(const char* name) {
  const std::lock_guard lock(mutex);
  std::erase_if(missing, [&](const std::filesystem::path& path) { return path.parent_path() == name; });
  return systems<DIR*(const char*)>("opendir")(name);
}
