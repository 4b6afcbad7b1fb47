// Which releases have worked on a run, and whether their results may be built on.
#pragma once

#include "launch/folder/manifest.hpp"
#include "simulator/model/model.hpp"

namespace spikemux::launch {

/// Of a checkpoint or record in that version of the formats.
sim::Release writer_of(std::uint32_t format);

/// For a run.json from before format 3, which names no releases: tells them from the files that it lists.
void infer_releases(Manifest& manifest);

/// Adds what `other`, of the same run, knows of earlier releases. Anything new is yet to be judged.
void add_earlier_work(Manifest& manifest, const Manifest& other);
/// Likewise with what the folder's files show, and those of the leavers in it.
Manifest with_earlier_work(const Path& folder, Manifest manifest);

/// Whether this is an earlier release's branch that is yet to be judged, and this machine can rule out a flaw
/// of its origins.
bool clears_origins(const Path& folder, const Manifest& manifest);

/// Throws InputError if an earlier release has simulated this run wrongly, by what `manifest` knows.
void refuse_flawed_run(const Path& folder, const Manifest& manifest, const sim::Model& model,
                       bool are_origins_cleared = false);

}  // namespace spikemux::launch
