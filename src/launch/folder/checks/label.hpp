// The digest in a run's files covers its wiring, which readers do not build. So the run also labels them.
#pragma once

#include "launch/folder/files/manifest.hpp"

namespace spikemux::launch {

/// A model's `digest` as this run's files have it.
Digest as_begun(const Manifest& manifest, Digest digest);

/// For RunOptions::label.
Digest label_of(const Manifest& manifest);

/// Throws InputError if the checkpoints and the record in `folder` are known to be of another model or run
/// than its run.json.
void require_own_label(const Path& folder);

}  // namespace spikemux::launch
