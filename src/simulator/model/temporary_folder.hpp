// Where a reader of a run keeps what does not fit its memory, or must not go into the run's folder.
#pragma once

#include <cstdlib>
#include <filesystem>

namespace spikemux::sim {

/// $TMPDIR or /tmp. Unlike temp_directory_path() it does not throw if that is missing, since most commands
/// never use it.
inline std::filesystem::path temporary_folder() {
  const char* chosen = std::getenv("TMPDIR");
  return chosen != nullptr && *chosen != '\0' ? chosen : "/tmp";
}

}  // namespace spikemux::sim
