// Which releases have worked on a run, and whether their results may be built on.
#pragma once

#include "launch/folder/manifest.hpp"
#include "simulator/model/model.hpp"

namespace spikemux::launch {

/// For a run.json from before format 3, which names no releases: tells them from the folder's files.
void infer_releases(const Path& folder, Manifest& manifest);

/// Throws InputError if an earlier release has simulated this run wrongly.
void refuse_flawed_run(const Path& folder, const Manifest& manifest, const sim::Model& model,
                       Step saved_elsewhere = 0);

}  // namespace spikemux::launch
