#include "checkpoint/offline/source_disk.hpp"

#include "checkpoint/files/names.hpp"
#include "checkpoint/files/sealed_file.hpp"

namespace spikemux::checkpoint {

bool SourceDisk::is_of_source(const Path& path) const {
  return path.native().starts_with(record_in(source_).native()) ||
         path.native().starts_with(checkpoints_in(source_).native());
}

std::unique_ptr<File> SourceDisk::open(const Path& file) {
  return is_of_source(file) ? lenient_.open(file) : disk_.open(file);
}

std::vector<std::string> SourceDisk::list(const Path& folder) {
  return is_of_source(folder) ? list_unless_broken(lenient_, folder) : disk_.list(folder);
}

bool SourceDisk::is_folder(const Path& path) try {
  return disk_.is_folder(path);
} catch (const DiskError& error) {
  if (!is_of_source(path)) throw;
  unexamined_ = error.what();
  return false;
}

}  // namespace spikemux::checkpoint
