// Tells apart the histories of a script's run whose machines have gone on without each other.
//
// Every log of a run is a beginning of what its one script has done, and then perhaps a release. So a history
// is named by the place at which the script's part of it ends.
#pragma once

#include <algorithm>
#include <span>

#include "launch/folder/files/manifest.hpp"

namespace spikemux::launch {

/// Which history a folder has.
struct Course {
  std::string folder = {};  ///< For the user.
  std::string log = {};     ///< Likewise.
  Step reached = 0;         ///< The last step that it has saved or recorded.
  ScriptEnd logged = {};
  bool is_released = false;
  std::optional<ScriptEnd> stored = {};  ///< In run.json, which tells it if the log is gone.
  std::string failure = {};              ///< Of a read, so the log may be longer than `logged`.
  Epoch epoch = 0;                       ///< The last in which it has taken part.

  /// `manifest` may be missing or damaged. Unless `others_have_copies`, a log that cannot be read is a
  /// DiskError.
  static Course of(const Path& folder, const std::optional<Manifest>& manifest, Step reached,
                   bool others_have_copies = false);
  ScriptEnd end() const { return is_released ? logged : stored.value_or(logged); }
  /// Whether it has saved a step that depends on where the script has ended.
  bool is_bound() const { return (is_released || stored) && reached > 0 && reached >= end().step; }
  /// Whether the script has taken this end back in a later job, and has simulated further in `other`. Whoever
  /// then reads both logs checks the rest.
  bool is_outdated_by(const Course& other) const {
    return is_released && stored != logged && reached <= logged.step && logged.step < other.logged.step &&
           (logged.step < other.reached || epoch < other.epoch);
  }

  void put(ByteWriter& writer) const;
  static Course get(ByteReader& reader);
};

/// The end that the folders' common history has from now on. Empty if damage hides it. Throws InputError if
/// they have parted, or DiskError if a failed read may only make it seem so. Outdated ones have no say.
std::optional<ScriptEnd> common_end(std::span<const Course> all);

}  // namespace spikemux::launch
