#include "spikemux/machines.hpp"

#include <fmt/format.h>

#include "spikemux/errors.hpp"

namespace spikemux {

Machines::Machines(std::vector<std::string> names, std::vector<Machine> machine_of_rank)
    : names_(std::move(names)), machine_of_rank_(std::move(machine_of_rank)), ranks_(names_.size()) {
  if (machine_of_rank_.empty() || machine_of_rank_.size() > max_processes) {
    throw UsageError(
        fmt::format("a run has 1 to {} processes, not {}", max_processes, machine_of_rank_.size()));
  }
  if (of(0) != 0) throw UsageError("rank 0 must be on machine 0");
  for (Rank rank = 0; rank < processes(); ++rank) {
    if (of(rank) >= count()) throw UsageError(fmt::format("rank {} is on a machine without a name", rank));
    ranks_[of(rank)].push_back(rank);
  }
  for (Machine machine = 0; machine < count(); ++machine) {
    if (ranks_[machine].empty()) throw UsageError(fmt::format("machine {} has no process", name(machine)));
  }
}

Machines Machines::in_blocks(std::vector<std::string> names, Rank processes) {
  std::vector<Machine> machine_of_rank;
  for (Machine machine = 0; machine < names.size(); ++machine) {
    const std::size_t share = processes / names.size() + (machine < processes % names.size() ? 1 : 0);
    machine_of_rank.insert(machine_of_rank.end(), share, machine);
  }
  return {std::move(names), std::move(machine_of_rank)};
}

}  // namespace spikemux
