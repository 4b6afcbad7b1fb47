// The calls that a witness in a folder rests on, behind one seam so that tests can play a network file
// system.
#pragma once

#include "spikemux/witness.hpp"

namespace spikemux {

class FolderCalls {
 public:
  virtual ~FolderCalls() = default;

  // These change names, so a file server answers them itself, and no cache does. Only ENOENT may come from a
  // cache, and a call that was sent twice gets the second one's answer. They return the errno, or 0.
  virtual int make_folder(const Path& folder) = 0;
  virtual int remove_folder(const Path& folder) = 0;
  virtual int rename(const Path& from, const Path& to) = 0;

  /// Without a write. Whether a name is seen to be missing, or to lie in a folder that its owner keeps from
  /// this user. Otherwise only the calls above can tell.
  virtual bool shows_nothing_at(const Path& /*path*/) { return false; }

  // These throw DiskError.
  /// It may be out of date, and may lack a name that is being changed. Empty if there is no such folder.
  virtual std::vector<std::string> list(const Path& folder) = 0;
  /// Empty if there is no such file.
  virtual Bytes read(const Path& file) = 0;
  /// Creates the file, and syncs its content.
  virtual void write(const Path& file, ByteView content) = 0;
  virtual void remove_file(const Path& file) = 0;
  virtual void sync_folder(const Path& folder) = 0;
};

std::unique_ptr<FolderCalls> make_system_folder_calls();

std::unique_ptr<Witness> open_folder_witness(const Path& folder, std::uint64_t key,
                                             std::unique_ptr<FolderCalls> calls);

/// The last part of an address of pointers begins so.
constexpr std::string_view pointer_folder_prefix = ".spikemux-user-";

}  // namespace spikemux
