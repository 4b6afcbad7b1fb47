#include "launch/folder/identity.hpp"

#include "launch/folder/checked_json.hpp"
#include "launch/folder/model_copy.hpp"
#include "simulator/model/restarts.hpp"
#include "spikemux/record.hpp"

namespace spikemux::launch {
namespace {

/// Empty if it is not known. 0, which no begun run has, for that of a later release.
std::optional<std::uint64_t> run_in(const Path& folder) try {
  const std::optional<Manifest> manifest = readable_manifest(folder);
  return manifest ? std::optional(manifest->run) : std::nullopt;
} catch (const LaterFormat&) {
  return 0;
}

bool may_be_of(std::optional<std::uint64_t> run, const Path& subfolder) {
  return !run || run_in(subfolder).value_or(*run) == *run;
}

void add_subfolders(std::optional<std::uint64_t> run, const Path& parent, int levels,
                    std::vector<Path>& found) {
  std::vector<std::string> names;
  try {
    names = make_system_disk()->list_folders(parent);
  } catch (const DiskError&) {  // someone else's, such as lost+found
  }
  for (const std::string& name : names) {
    const bool is_own = name == "checkpoints" || name == "record" || name == "status" || name == "rendezvous";
    if (is_own || !may_be_of(run, parent / name)) continue;
    found.push_back(parent / name);
    if (levels > 1) add_subfolders(run, parent / name, levels - 1, found);
  }
}

}  // namespace

std::string other_identity(const Manifest& wanted, const Manifest& held) {
  if (wanted.model != held.model) return "a run of another model or seed";
  if (!wanted.origin) return held.origin ? "a branch, whose record is not that of its model alone" : "";
  if (!held.origin) return "a run that is no branch";
  const auto differ = [](std::optional<Digest> a, std::optional<Digest> b) { return a && b && a != b; };
  // At one step, two runs of a model have one state. At two, neither is an old disk of the other.
  const bool are_two_runs =
      wanted.origins_run != 0 && held.origins_run != 0 && wanted.origins_run != held.origins_run;
  if (are_two_runs && wanted.origin->step != held.origin->step)
    return "a branch of another origin, from another step";
  if (wanted.origin->model != held.origin->model || differ(wanted.origins_gains, held.origins_gains))
    return "a branch of another origin";
  if (differ(wanted.restarts, held.restarts))
    return "a branch that restarts other initial values, or whose origin does";
  return {};
}

void refuse_other_run(const Path& folder, const Manifest& wanted, const Manifest& held) {
  const std::string other = other_identity(wanted, held);
  if (!other.empty())
    throw InputError(folder.string() + " is not what this command asks for: it holds " + other);
}

Manifest with_restarts(const Path& folder, Manifest manifest) {
  if (!manifest.origin || manifest.restarts) return manifest;
  manifest.restarts = sim::restarts_in(model_folder(folder)).digest();
  manifest.origins_gains = sim::digest_of_origins_gains(model_folder(folder));
  return manifest;
}

SubfolderFilter subfolder_filter(const Path& folder, std::uint64_t run) {
  return [folder, run](const Path& root, const Path& subfolder) {
    return may_be_of(root == folder ? run : run_in(root), subfolder);
  };
}

Epoch epoch_of_run(const Path& folder) {
  return newest_epoch(
      *make_system_disk(), folder,
      [run = run_in(folder)](const Path&, const Path& subfolder) { return may_be_of(run, subfolder); });
}

std::vector<Path> subfolders_of_run(const Path& folder) {
  std::vector<Path> found;
  add_subfolders(run_in(folder), folder, 2, found);
  return found;
}

std::vector<MachinesFolder> leavers_in(const Path& folder, const Manifest& manifest) {
  std::vector<MachinesFolder> leavers;
  if (manifest.run == 0) return leavers;
  for (Path& subfolder : subfolders_of_run(folder)) {
    std::optional<Manifest> theirs = readable_manifest(subfolder);
    if (theirs && theirs->run == manifest.run) leavers.push_back({std::move(subfolder), *std::move(theirs)});
  }
  return leavers;
}

Manifest with_latest_options(Manifest manifest, const std::vector<MachinesFolder>& leavers) {
  for (const auto& [folder, theirs] : leavers) {
    if (theirs.revision <= manifest.revision) continue;
    manifest.revision = theirs.revision;
    manifest.options = changed(manifest.options, common_part(theirs.options));
  }
  return manifest;
}

}  // namespace spikemux::launch
