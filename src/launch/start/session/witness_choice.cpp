#include "launch/start/session/witness_choice.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>

#include "launch/folder/checks/identity.hpp"
#include "launch/system/files.hpp"
#include "launch/witness/open_witness.hpp"
#include "spikemux/witnessed_step.hpp"

namespace spikemux::launch {
namespace {

Path path_in_variable(const char* name) {
  const char* value = std::getenv(name);
  return value != nullptr ? value : "";
}

Path jobs_folder() {
  if (Path submitted = path_in_variable("SLURM_SUBMIT_DIR"); !submitted.empty()) return submitted;
  std::error_code is_gone;
  return std::filesystem::current_path(is_gone);
}

Path secrets_folder(const Request& request) {
  const Path& secret = request.host_options.secret_file;
  return secret.empty() ? Path() : absolute(secret).parent_path();
}

std::vector<Path> distinct(std::initializer_list<Path> given) {
  std::vector<Path> folders;
  for (const Path& each : given) {
    if (!each.empty() && std::ranges::count(folders, plain_absolute(each)) == 0)
      folders.push_back(plain_absolute(each));
  }
  return folders;
}

std::vector<Path> default_places(const Request& request) {
  return distinct({secrets_folder(request), jobs_folder(), path_in_variable("HOME")});
}

/// From all that the run's first command fixes. Without --from-step, that leaves a branch's first step open.
std::uint64_t pointer_key(const Path& folder, Manifest run) {
  if (run.origin && !run.names_first_step) run.origin->step = 0;
  return key_of_command(folder, run);
}

}  // namespace

WitnessOptions witness_options(const Request& request, const Manifest& run, const Settings& settings,
                               const std::string& stored) {
  WitnessOptions options{.trusts_first_machine = request.is_served()};
  if (request.is_temporary) return options;
  if (!settings.witness.empty()) check_witness_address(settings.witness);
  // run() would wait for it as for a lost mount, but a new one is more likely mistyped.
  const bool is_new = request.options.contains("witness") && settings.witness != stored;
  if (is_new && Path(settings.witness).is_absolute() && !is_a_folder(settings.witness))
    throw InputError("--witness " + settings.witness + " is no folder; make or mount it first");
  options.address = settings.witness;
  options.candidates = default_places(request);
  options.pointer_key = pointer_key(request.folder, run);
  options.pointer_places = distinct({secrets_folder(request), path_in_variable("HOME")});
  std::erase(options.pointer_places, plain_absolute(request.folder));
  // A stored --evict-after does nothing under mpirun or srun.
  options.is_required = settings.evict_after && !request.host_options.hosts.empty();
  return options;
}

std::optional<WitnessName> witness_of_origin(const Request& request, const Path& folder, const Manifest& run,
                                             const StoredSteps& steps) try {
  WitnessOptions options{.candidates = default_places(request), .pointer_key = pointer_key(folder, run)};
  if (const Path named = request.named_witness(); named.is_absolute()) options.candidates.push_back(named);
  const std::optional<WitnessName> pointed = pointed_witness(options, run.run, steps.epoch);
  return pointed ? pointed : steps.witness;
} catch (const WitnessAway& away) {
  throw UnreadPointer(fmt::format(
      "cannot tell whether {} has gone further on other disks: {}; mend that, or add --accept-lost-steps to "
      "begin at this folder's last step",
      folder.string(), away.what()));
}

}  // namespace spikemux::launch
