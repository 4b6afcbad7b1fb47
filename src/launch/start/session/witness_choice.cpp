#include "launch/start/session/witness_choice.hpp"

#include <algorithm>
#include <cstdlib>

#include "launch/system/files.hpp"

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

std::vector<Path> candidates_for(const Request& request) {
  const Path& secret = request.host_options.secret_file;
  std::vector<Path> folders;
  for (const Path& each :
       {secret.empty() ? Path() : absolute(secret).parent_path(), jobs_folder(), path_in_variable("HOME")}) {
    if (!each.empty() && std::ranges::count(folders, plain_absolute(each)) == 0)
      folders.push_back(plain_absolute(each));
  }
  return folders;
}

}  // namespace

WitnessOptions witness_options(const Request& request, const Settings& settings) {
  WitnessOptions options{.trusts_first_machine = request.is_served()};
  if (request.is_temporary) return options;
  options.address = settings.witness;
  options.candidates = candidates_for(request);
  // A stored --evict-after does nothing under mpirun or srun.
  options.is_required = settings.evict_after && !request.host_options.hosts.empty();
  return options;
}

}  // namespace spikemux::launch
