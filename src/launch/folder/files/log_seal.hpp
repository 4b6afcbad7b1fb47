// A seal beside a script's log or answers says how much of that file one launch of the run has synced. Its
// recoveries check that part for damage, and write anew only what follows. A later launch trusts no seal.
// See journal/a-scripts-age.md.
#pragma once

#include <functional>
#include <set>

#include "launch/folder/files/script_place.hpp"
#include "launch/folder/guards/disk_watch.hpp"
#include "simulator/changes/change_log.hpp"

namespace spikemux::launch {

/// A shorter file is simply read whole, and has no seal or summary.
inline constexpr std::uint64_t long_log_bytes = 64 << 10;

struct Sealed {
  sim::LogPlace place;      ///< Without entries if nothing is.
  ScriptPlace script = {};  ///< Only for answers: the script's, after that place.
};

class LogSeal {
 public:
  /// It keeps the reference. `file` is the seal's own.
  LogSeal(DiskWatch& watch, Path file, std::function<void()> check_folder);

  /// In every epoch, with the first rank's Job::launch. With 0, it neither trusts nor sets any.
  void use_for(std::uint64_t launch);

  /// Nothing is, unless all these files are sound up to there. It reads each once in an epoch.
  Sealed find(std::span<const Path> files) const;
  /// Once the files are synced. Without room for it, the next recovery only takes longer. A check of
  /// the files would also read `further_bytes` of others.
  void set(const Sealed& sealed, std::uint64_t further_bytes = 0) const;
  /// If a sealed part has proved damaged.
  void remove() const;

  /// A sealed file, for writing. With a `size`, it is cut there.
  std::unique_ptr<File> reopen(const Path& file, std::optional<std::uint64_t> size = {}) const;

 private:
  bool holds(const Path& file, const sim::LogPlace& place) const;

  DiskWatch& watch_;
  Path file_;
  std::function<void()> check_folder_;
  std::uint64_t launch_ = 0;
  mutable std::set<std::pair<Path, Digest>> checked_;
};

/// By one checksum, which shows whose entries precede it, but not whether they are damaged.
bool has_place(const Path& file, const sim::LogPlace& place);

}  // namespace spikemux::launch
