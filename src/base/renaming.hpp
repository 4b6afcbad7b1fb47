// A rename whose outcome is also right on NFS.
#pragma once

#include <sys/stat.h>

#include <cerrno>
#include <cstdio>
#include <filesystem>

namespace spikemux {

/// Returns the errno, or 0. An NFS server that repeats a rename whose answer was lost reports that the file
/// is missing. If the caller has the file open, its `descriptor` spares a look-up.
[[nodiscard]] inline int rename_or_error(const std::filesystem::path& from, const std::filesystem::path& to,
                                         int descriptor = -1) {
  struct stat before {};
  bool was_there = descriptor < 0 && ::lstat(from.c_str(), &before) == 0;
  if (::rename(from.c_str(), to.c_str()) == 0) return 0;
  const int error = errno;
  if (descriptor >= 0) was_there = ::fstat(descriptor, &before) == 0;
  struct stat after {};
  const bool is_done =
      error == ENOENT && was_there && ::lstat(to.c_str(), &after) == 0 && after.st_ino == before.st_ino;
  return is_done ? 0 : error;
}

}  // namespace spikemux
