#include "launch/folder/checks/identity.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <array>

#include "launch/folder/files/change_file.hpp"
#include "launch/system/files.hpp"
#include "spikemux/errors.hpp"

namespace spikemux::launch {
namespace {

bool shows_other_changes(const Path& folder, const Manifest& branch) {
  const std::optional<Manifest> there = readable_manifest(folder);
  if (!there || !there->has_changes() || there->run == branch.origins_run) return false;
  return !branch.origins_log ||
         digest_of_changes_in(folder, branch.origin.value().step) != branch.origins_log;
}

}  // namespace

std::string other_identity(const Manifest& wanted, const Manifest& held) {
  const auto differ = [](std::optional<Digest> a, std::optional<Digest> b) { return a && b && a != b; };
  if (differ(wanted.origins_log, held.origins_log)) {
    if (wanted.origins_run != held.origins_run) return "a branch of another origin";
    return fmt::format(
        "a branch from another step, and the script has made changes in between; give --from-step {}",
        std::max(wanted.origin.value().step, held.origin.value().step));
  }
  if (wanted.model != held.model) return "a run of another model or seed";
  if (wanted.names != held.names && wanted.names != 0 && held.names != 0)
    return "a run whose model gives its sections other names, or its neurons other ids";
  if (held.has_changes() && !wanted.has_changes())
    return "a script's run, whose record is not that of its model alone";
  if (!wanted.origin) return held.origin ? "a branch, whose record is not that of its model alone" : "";
  if (!held.origin) return "a run that is no branch";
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

std::uint64_t key_of_command(const Path& folder, const Manifest& run) {
  const Origin origin = run.origin.value_or(Origin());
  const std::array<std::uint64_t, 7> facts{
      geteuid(), run.model, run.names, run.origins_run, origin.step, origin.model, run.restarts.value_or(0)};
  return checksum(std::as_bytes(std::span(facts)), checksum(text_bytes(plain_absolute(folder).native()))) | 1;
}

bool has_other_changes(const Path& folder, const Manifest& branch) try {
  return shows_other_changes(folder, branch);
} catch (const Error&) {  // A branch that has begun needs nothing there.
  return false;
}

// A name that leads nowhere fails only a branch that still needs its origin, and shows the reason.
std::optional<Origin> origin_to_load(const Manifest& manifest) {
  std::optional<Origin> origin = manifest.origin;
  if (!origin) return {};
  try {
    if (shows_other_changes(origin->folder, manifest))
      origin->folder += " (as it was before it was replaced)";
  } catch (const Error& error) {
    origin->folder += fmt::format(" ({})", error.what());
  }
  return origin;
}

void refuse_other_run(const Path& folder, const Manifest& wanted, const Manifest& held) {
  const std::string other = other_identity(wanted, held);
  if (other.empty()) return;
  const bool may_be_read_otherwise = !held.earlier_results.empty() && wanted.model != held.model;
  throw InputError(
      folder.string() + " is not what this command asks for: it holds " + other +
      (may_be_read_otherwise ? "; if an earlier release read this file otherwise, go on with resume" : ""));
}

}  // namespace spikemux::launch
