// A member's copy of the list of files that the script's recorders have made. A later job may replace only
// those, also if the first machine has lost its own list. The script writes the lines, and alone reads them.
#pragma once

#include <set>
#include <span>
#include <string>

#include "spikemux/disk.hpp"

namespace spikemux::launch {

/// A disk's error only loses lines, for which the script refuses a file and does not replace it.
class RecordersFiles {
 public:
  /// In the folder of the script's runs. If those are gone, it forgets the list: its files are all that is
  /// left of them.
  explicit RecordersFiles(const Path& out);

  /// Whether an earlier job has listed it.
  bool knows(const std::string& line) const { return earlier_.contains(line); }
  /// And syncs them.
  void add(std::span<const std::string> lines);

 private:
  Path file_;
  std::set<std::string> earlier_;
  std::set<std::string> added_;
};

}  // namespace spikemux::launch
