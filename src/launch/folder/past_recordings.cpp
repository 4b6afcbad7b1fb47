#include "launch/folder/past_recordings.hpp"

#include "launch/folder/label.hpp"
#include "launch/folder/model_copy.hpp"
#include "launch/folder/spares.hpp"
#include "simulator/model/lineage.hpp"

namespace spikemux::launch {
namespace {

using Recordings = std::vector<sim::Recording>;

/// Empty if the origin's folder is gone or damaged, or now holds another run.
Recordings recordings_in(const Origin& origin) try {
  const std::optional<Manifest> manifest = manifest_of(origin);
  if (!manifest) return {};
  require_intact(origin.folder, manifest->files, {"model.toml"});
  Recordings all = past_recordings_of(origin.folder);
  if (all.empty() || all.back().until < origin.step) {
    all.push_back(
        sim::recording_of(sim::load_populations(model_folder(origin.folder) / "model.toml"), origin.step));
  }
  return all;
} catch (const Error&) {
  return {};
}

}  // namespace

Recordings past_recordings_of(const Path& folder) {
  const Path copy = model_folder(folder);
  // Only a branch needs its run.json for this.
  const auto manifest = sim::inheritance_of(copy) ? read_manifest(folder) : readable_manifest(folder);
  if (!manifest || !manifest->origin) return {};
  require_intact(folder, manifest->files, {sim::origin_name, sim::recorded_before_name});
  if (manifest->begun_by < sim::Release::v0_5)
    require_intact(folder, manifest->files, {sim::saved_with_name});
  Recordings own = sim::load_past_recordings(copy, manifest->origin->step);
  if (own.empty() || manifest->edition >= sim::Release::v0_5) return own;
  if (manifest->begun_by >= sim::Release::v0_5_1 && own.front().is_known) return own;
  // An earlier release did not hand them all on, so the origins may know more.
  Recordings known = recordings_in(*manifest->origin);
  return known.size() >= own.size() ? known : own;
}

}  // namespace spikemux::launch
