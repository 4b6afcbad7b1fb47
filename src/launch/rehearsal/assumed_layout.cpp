#include "launch/rehearsal/assumed_layout.hpp"

#include <fmt/format.h>

#include "launch/system/cores.hpp"
#include "launch/system/limits.hpp"

namespace spikemux::launch {
namespace {

Machines machines_for(Rank processes, Machine count) {
  if (count == 0 || count > processes)
    throw InputError(fmt::format("--machines must be from 1 to --processes, {}, not {}", processes, count));
  return Machines::in_blocks(std::vector<std::string>(count), processes);
}

unsigned cores_per_process(const Machines& machines) {
  return std::max<unsigned>(1, usable_core_count() / machines.ranks_on(0).size());
}

}  // namespace

AssumedLayout::AssumedLayout(const Settings& settings, std::optional<Machine> machine_count)
    : machines(machines_for(settings.processes, machine_count.value_or(settings.processes))),
      threads(settings.engine.threads),
      workers(workers_for(threads, cores_per_process(machines), settings.workers)) {}

std::string AssumedLayout::text() const {
  const auto plural = [](std::uint32_t count) { return count == 1 ? "" : "s"; };
  return fmt::format("Assuming {} x {} on {} machine{} (--machines), with {} worker{} a process (--workers)",
                     machines.processes(), threads, machines.count(), plural(machines.count()), workers,
                     plural(workers));
}

}  // namespace spikemux::launch
