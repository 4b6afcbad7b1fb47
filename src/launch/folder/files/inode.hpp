// What a file or folder is, whatever it is called by now.
#pragma once

#include <sys/stat.h>

#include <cstdint>

#include "base/descriptor.hpp"
#include "spikemux/disk.hpp"

namespace spikemux::launch {

/// All 0 if the file cannot be examined.
struct Inode {
  std::uint64_t number = 0;  ///< Equal on all machines that share the file system.
  std::uint64_t device = 0;
  std::uint64_t names = 0;  ///< More than one after a copy by hard links.

  explicit Inode(const Path& path) {
    if (struct stat status{}; stat(path.c_str(), &status) == 0) take(status);
  }
  explicit Inode(const Descriptor& file) {
    if (struct stat status{}; fstat(file.get(), &status) == 0) take(status);
  }

  bool is(const Inode& other) const {
    return number != 0 && number == other.number && device == other.device;
  }

 private:
  void take(const struct stat& status) {
    number = status.st_ino;
    device = status.st_dev;
    names = status.st_nlink;
  }
};

}  // namespace spikemux::launch
