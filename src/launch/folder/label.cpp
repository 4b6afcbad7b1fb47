#include "launch/folder/label.hpp"

#include "spikemux/record.hpp"

namespace spikemux::launch {

Digest label_of(const Manifest& manifest) { return stored_digest(manifest.model, manifest.origin); }

void require_own_label(const Path& folder) {
  const std::optional<Manifest> manifest = readable_manifest(folder);
  const Digest label = stored_steps(*make_system_disk(), folder).label;
  if (!manifest || label == 0 || label == label_of(*manifest)) return;
  throw InputError(folder.string() +
                   " holds a record that was saved for another model than its run.json names, as when one "
                   "run is copied over another");
}

}  // namespace spikemux::launch
