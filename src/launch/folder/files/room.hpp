// On one disk the record is kept twice, which earlier releases did not do. Their folder is refused if it has
// no room for that, while they can still go on with it.
#pragma once

#include <string>

#include "base/descriptor.hpp"
#include "spikemux/digest.hpp"
#include "spikemux/disk.hpp"

namespace spikemux::launch {

/// Of the files below `folder` whose names end so.
std::uintmax_t bytes_in(const Path& folder, std::string_view ending = "");
/// The largest number, if the file system does not tell.
std::uintmax_t free_bytes(const Path& folder);

/// Equal for the machines that share the record of the run in `folder`. 0 if it has no file.
Digest record_identity(const Path& folder);

/// Holds the room for the record's copy and the next save, since only taking it shows a quota.
class RoomForCopy {
 public:
  explicit RoomForCopy(const Path& folder);
  /// For the user. Empty if there is room.
  const std::string& shortage() const { return shortage_; }

 private:
  Descriptor ballast_;
  std::string shortage_;
};

}  // namespace spikemux::launch
