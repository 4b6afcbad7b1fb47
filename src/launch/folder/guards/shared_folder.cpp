#include "launch/folder/guards/shared_folder.hpp"

#include <fmt/format.h>

#include "base/reading.hpp"
#include "launch/system/files.hpp"

namespace spikemux::launch {

Path mark_of_shared_folder(const Path& folder) { return folder / "is-shared"; }

void require_shared_folder(const Path& folder) {
  const Path mark = mark_of_shared_folder(folder);
  if (std::getenv("SPIKEMUX_SHARED_FOLDER") == nullptr || is_there(mark)) return;
  throw InputError(fmt::format(
      "this node does not see {}: it lacks the mount, or no two nodes could write to that folder; "
      "if the folder is right, give this where you can see it, and submit the job again: "
      "mkdir -p {} && touch {}",
      mark.string(), shell_word(folder), shell_word(mark)));
}

}  // namespace spikemux::launch
