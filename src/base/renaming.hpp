// A rename whose outcome is also right on NFS.
#pragma once

#include <sys/stat.h>

#include <cerrno>
#include <cstdio>
#include <filesystem>

namespace spikemux {

/// Returns the errno, or 0. An NFS server that repeats a rename whose answer was lost reports that the file
/// is missing.
[[nodiscard]] inline int rename_or_error(const std::filesystem::path& from, const std::filesystem::path& to) {
  struct stat before {};
  const bool was_there = ::lstat(from.c_str(), &before) == 0;
  if (::rename(from.c_str(), to.c_str()) == 0) return 0;
  const int error = errno;
  struct stat after {};
  const bool is_done =
      error == ENOENT && was_there && ::lstat(to.c_str(), &after) == 0 && after.st_ino == before.st_ino;
  return is_done ? 0 : error;
}

}  // namespace spikemux
