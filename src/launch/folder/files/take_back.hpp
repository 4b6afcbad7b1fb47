// A command that is refused leaves its folder as it found it.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "spikemux/disk.hpp"

namespace spikemux::launch {

/// The small files that a command changes before its ranks can judge the folder, as they were.
class EarlierFiles {
 public:
  EarlierFiles() = default;
  EarlierFiles(const EarlierFiles&) = delete;
  EarlierFiles& operator=(const EarlierFiles&) = delete;
  ~EarlierFiles();

  /// Call it before the file is changed.
  void keep(const Path& file);
  /// In the opposite order, which shows no state that the changes did not.
  void put_back(Disk& disk);

 private:
  struct Kept {
    Path file;
    std::optional<std::string> text;
    Path second_name;  ///< In place of the text, for a file that cannot be read.
  };
  std::vector<Kept> kept_;
};

/// A rank that is slow to end after a refusal is killed, and leaves its machine's probes.
std::set<Path> probes_in(const Path& folder);
void remove_probes(const Path& folder, const std::set<Path>& but);

/// For a folder in which no run has begun, and no other command or member is at work. Removes all that
/// commands have made in it.
void remove_unbegun_run(const Path& folder, Disk& guarded);

}  // namespace spikemux::launch
