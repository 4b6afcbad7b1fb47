#include "checkpoint/witness/folder_calls.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>

namespace spikemux {
namespace {

int error_of(int result) { return result == 0 ? 0 : errno; }

/// An NFS mount with `nocto` would go by an old listing, or by the size that a file had while it was written.
void refresh_attributes(const Path& path) {
  struct statx status {};
  ::statx(AT_FDCWD, path.c_str(), AT_STATX_FORCE_SYNC, STATX_BASIC_STATS, &status);
}

class SystemFolderCalls final : public FolderCalls {
 public:
  int make_folder(const Path& folder) override { return error_of(::mkdir(folder.c_str(), 0777)); }
  int remove_folder(const Path& folder) override { return error_of(::rmdir(folder.c_str())); }
  int rename(const Path& from, const Path& to) override {
    return error_of(::rename(from.c_str(), to.c_str()));
  }

  bool shows_nothing_at(const Path& path) override {
    // A client remembers a missing name until it sees that its folder has changed.
    for (const Path& folder : {path.parent_path().parent_path(), path.parent_path()})
      refresh_attributes(folder);
    struct statx status {};
    const auto examine = [&](const Path& each) {
      return error_of(::statx(AT_FDCWD, each.c_str(), 0, STATX_UID, &status));
    };
    if (const int error = examine(path); error != EACCES) return error == ENOENT || error == ENOTDIR;
    for (Path closed = path; closed.has_relative_path();) {
      if (examine(closed = closed.parent_path()) == 0) return status.stx_uid != geteuid();
    }
    return false;
  }

  std::vector<std::string> list(const Path& folder) override {
    refresh_attributes(folder);
    return disk_->list(folder);
  }

  Bytes read(const Path& file) override {
    refresh_attributes(file);
    const auto opened = disk_->open(file);
    if (!opened) return {};
    Bytes content(opened->size());
    content.resize(opened->read(0, content));
    return content;
  }

  void write(const Path& file, ByteView content) override {
    const auto created = disk_->create(file);
    created->write(0, content);
    created->sync();
  }

  void remove_file(const Path& file) override { disk_->remove(file); }
  void sync_folder(const Path& folder) override { disk_->sync_folder(folder); }

 private:
  std::unique_ptr<Disk> disk_ = make_system_disk();
};

}  // namespace

std::unique_ptr<FolderCalls> make_system_folder_calls() { return std::make_unique<SystemFolderCalls>(); }

}  // namespace spikemux
