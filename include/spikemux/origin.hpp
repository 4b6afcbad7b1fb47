// Where a branch comes from: a run that begins with another run's saved state and record.
#pragma once

#include <optional>
#include <string>

#include "spikemux/digest.hpp"
#include "spikemux/disk.hpp"

namespace spikemux {

/// If `model` is left at 0, run() finds it on whichever machine has it. If `step` is 0 too, it takes the last
/// saved one.
struct Origin {
  Path folder;  ///< The other run's, on this machine. It is only read, and may be missing on some machines.
  Step step = 0;
  Digest model = 0;    ///< As that run's files have it.
  Digest changes = 0;  ///< Of whatever else sets the branch apart, beside its model.
  /// Where that run has finished without a checkpoint, if it has. Then no branch begins, unless you clear
  /// this to say that you do mean the earlier `step`.
  Step unsaved_end = 0;
  /// A later step that another disk of that run may have reported as saved before a crash. Then no branch
  /// begins either, unless you clear this, and set `step` to the one that you mean.
  Step doubtful_step = 0;
  friend bool operator==(const Origin&, const Origin&) = default;
};

/// In the message of the InputError that refuses a branch whose origin's state no machine has any more.
inline constexpr const char* lost_origin_words = "this run is a branch, and cannot compute";

/// What a run's files are written under. `model` is from Simulation::connect. Runs of one model with other
/// pasts must not take each other's files.
inline Digest stored_digest(Digest model, const std::optional<Origin>& origin) {
  if (!origin) return model;
  const Digest digest = mix(model + mix(origin->model + origin->step));
  return origin->changes == 0 ? digest : mix(digest + mix(origin->changes));
}

/// Where a run's witness keeps its record.
struct WitnessName {
  std::string address;
  std::uint64_t key = 0;
  friend bool operator==(const WitnessName&, const WitnessName&) = default;
};

/// How a stored file names its run.
struct StoredRun {
  std::uint64_t id = 0;               ///< From RunOptions.
  Digest digest = 0;                  ///< See stored_digest().
  std::optional<Origin> origin = {};  ///< Of a branch: its step, model and changes.
  bool is_named = true;  ///< False before version 5 of the format, which stored the digest alone.
  std::optional<WitnessName> witness = {};  ///< The one that it had when the file was written.
};

/// The last saved step of the run in `folder`. Throws InputError if the folder has no intact file of it.
Origin origin_in(Disk& disk, const Path& folder);

}  // namespace spikemux
