// A disk with bad sectors, broken inodes and a quota, which links in $MOCK_BAD_DISK describe:
//
//   open-INODE, read-INODE   the errno with which that call fails on that file
//   name-INODE-NAME          the errno with which any look at that name in that folder fails
//   mkdir-INODE              the errno with which no folder can be made in that one
//   removed                  the errno with which a removed file of checkpoints cannot be read, as on NFS
//   quota                    how many files of checkpoints a folder may hold
//   free                     the bytes that every disk says are free
#include <fcntl.h>
#include <glob.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <cerrno>
#include <cstdarg>
#include <cstdlib>
#include <filesystem>

#include "interpose.hpp"

namespace {

std::string setting(const std::string& name) {
  const char* folder = std::getenv("MOCK_BAD_DISK");
  return folder == nullptr ? "" : target_of(std::string(folder) + "/" + name);
}

int error_of(const std::string& call, int descriptor) {
  struct stat file {};
  if (fstat(descriptor, &file) != 0 || !S_ISREG(file.st_mode)) return 0;
  const bool is_removed = call == "read" && file.st_nlink == 0 && !setting("removed").empty() &&
                          path_of(descriptor).find("/checkpoints/") != std::string::npos;
  return std::atoi(setting(is_removed ? "removed" : call + "-" + std::to_string(file.st_ino)).c_str());
}

std::string inode_of(const std::filesystem::path& folder) {
  struct stat status {};
  fstatat(AT_FDCWD, folder.empty() ? "." : folder.c_str(), &status, 0);
  return std::to_string(status.st_ino);
}

int error_on_the_way(const char* path) {
  std::filesystem::path folder;
  for (const std::filesystem::path& name : std::filesystem::path(path)) {
    const int error = std::atoi(setting("name-" + inode_of(folder) + "-" + name.native()).c_str());
    if (error != 0) return error;
    folder /= name;
  }
  return 0;
}

bool is_over_quota(const std::string& new_file) {
  const std::string quota = setting("quota");
  const std::size_t end = new_file.find("checkpoints/step");
  if (quota.empty() || end == std::string::npos) return false;
  glob_t files{};
  glob((new_file.substr(0, end) + "checkpoints/step*/*").c_str(), 0, nullptr, &files);
  std::size_t count = 0;
  // A file that is renamed meanwhile may be listed under both names.
  for (std::size_t nth = 0; nth < files.gl_pathc; ++nth)
    count += access(files.gl_pathv[nth], F_OK) == 0 ? 1 : 0;
  globfree(&files);
  return count >= std::stoul(quota);
}

int fail_with(int error) {
  errno = error;
  return -1;
}

}  // namespace

extern "C" int open(const char* file, int oflag, ...) {
  va_list more;
  va_start(more, oflag);
  const mode_t mode = (oflag & O_CREAT) != 0 || (oflag & O_TMPFILE) == O_TMPFILE ? va_arg(more, mode_t) : 0;
  va_end(more);
  if (const int error = error_on_the_way(file)) return fail_with(error);
  if ((oflag & O_CREAT) != 0 && is_over_quota(file)) return fail_with(EDQUOT);
  const int descriptor = systems<int(const char*, int, ...)>("open")(file, oflag, mode);
  const int error = descriptor < 0 ? 0 : error_of("open", descriptor);
  if (error == 0) return descriptor;
  close(descriptor);
  return fail_with(error);
}

extern "C" int stat(const char* file, struct stat* buf) noexcept {
  const int error = error_on_the_way(file);
  return error != 0 ? fail_with(error) : fstatat(AT_FDCWD, file, buf, 0);
}

extern "C" int lstat(const char* file, struct stat* buf) noexcept {
  const int error = error_on_the_way(file);
  return error != 0 ? fail_with(error) : fstatat(AT_FDCWD, file, buf, AT_SYMLINK_NOFOLLOW);
}

extern "C" int mkdir(const char* path, mode_t mode) noexcept {
  const int error =
      std::atoi(setting("mkdir-" + inode_of(std::filesystem::path(path).parent_path())).c_str());
  return error != 0 ? fail_with(error) : mkdirat(AT_FDCWD, path, mode);
}

extern "C" ssize_t read(int fd, void* buf, size_t nbytes) {
  static const auto real = systems<ssize_t(int, void*, size_t)>("read");
  const int error = error_of("read", fd);
  return error != 0 ? fail_with(error) : real(fd, buf, nbytes);
}

extern "C" ssize_t pread(int fd, void* buf, size_t nbytes, off_t offset) {
  static const auto real = systems<ssize_t(int, void*, size_t, off_t)>("pread");
  const int error = error_of("read", fd);
  return error != 0 ? fail_with(error) : real(fd, buf, nbytes, offset);
}

extern "C" int statvfs(const char* file, struct statvfs* buf) noexcept {
  const int result = systems<int(const char*, struct statvfs*)>("statvfs")(file, buf);
  if (const std::string free = setting("free"); result == 0 && !free.empty())
    buf->f_bavail = std::strtoull(free.c_str(), nullptr, 10) / buf->f_frsize;
  return result;
}
