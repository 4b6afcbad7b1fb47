#include "launch/folder/checks/label.hpp"

#include <fmt/format.h>

#include "spikemux/record.hpp"

namespace spikemux::launch {
namespace {

constexpr std::uint32_t first_format_with_labels = 4;

/// Not only the mark is asked, since it may be an empty file.
bool has_files_without_labels(Disk& disk, const Path& folder) {
  const auto formats = last_steps_by_format(disk, folder);
  return !formats.empty() && formats.begin()->first < first_format_with_labels;
}

}  // namespace

Digest as_begun(const Manifest& manifest, Digest digest) {
  return manifest.salt == 0 ? digest : mix(digest + manifest.salt);
}

Digest label_of(const Manifest& manifest) {
  return stored_digest(as_begun(manifest, manifest.model), manifest.origin);
}

void require_own_label(const Path& folder) {
  const std::optional<Manifest> manifest = readable_manifest(folder);
  if (!manifest) return;
  const auto disk = make_system_disk();
  const StoredSteps stored = stored_steps(*disk, folder);
  const Digest label = stored.label;
  const bool is_of_model = label == label_of(*manifest);
  if (is_of_model && (stored.id == 0 || manifest->run == 0 || stored.id == manifest->run)) return;
  // A run without a salt began before there were labels, and a damaged mark has none.
  if (label == 0 && manifest->salt == 0) return;
  if (label == 0 && !has_files_without_labels(*disk, folder)) {
    model_of_files(*disk, folder);  // to refuse a record that is not of the checkpoints' run
    return;
  }
  throw InputError(
      fmt::format("{} holds a record that was saved for another {} than its run.json names, as when one run "
                  "is copied over another",
                  folder.string(), is_of_model ? "run" : "model"));
}

}  // namespace spikemux::launch
