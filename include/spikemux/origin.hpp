// Where a branch comes from: a run that begins with another run's saved state and record.
#pragma once

#include <optional>

#include "spikemux/digest.hpp"
#include "spikemux/disk.hpp"

namespace spikemux {

/// If only the folder is set, and perhaps `changes`, run() finds the rest on whichever machine has it.
struct Origin {
  Path folder;  ///< The other run's, on this machine. It is only read, and may be missing on some machines.
  Step step = 0;
  Digest model = 0;    ///< As that run's files have it.
  Digest changes = 0;  ///< Of whatever else sets the branch apart, beside its model.
  /// Where that run has finished without a checkpoint, if it has. Then no branch begins, unless you clear
  /// this to say that you do mean the earlier `step`.
  Step unsaved_end = 0;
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

/// The last saved step of the run in `folder`. Throws InputError if the folder has no intact file of it.
Origin origin_in(Disk& disk, const Path& folder);

}  // namespace spikemux
