#include "launch/start/task_environment.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <cstring>
#include <filesystem>
#include <sstream>

#include "launch/start/machine_list.hpp"

namespace spikemux::launch {
namespace {

/// From a list such as "2(x3),1", in which three nodes have two tasks each and the next has one.
std::optional<Rank> tasks_on_node(const char* counts, std::optional<std::uint32_t> node) {
  if (counts == nullptr || !node) return {};
  std::istringstream entries(counts);
  for (std::string entry; std::getline(entries, entry, ',');) {
    unsigned tasks = 0;
    unsigned nodes = 1;
    if (std::sscanf(entry.c_str(), "%u(x%u)", &tasks, &nodes) < 1) return {};
    if (*node < nodes) return tasks;
    *node -= nodes;
  }
  return {};
}

/// Whether this process was started from a shell that `srun --pty` or `salloc` opened, and so only inherits
/// that task's variables. SLURM_PTY_PORT does not tell: the steps that are started from such a shell inherit
/// it too.
bool is_below_a_task_on_a_terminal(std::optional<std::uint32_t> task_pid) {
  if (!task_pid || *task_pid == static_cast<std::uint32_t>(getpid())) return false;
  std::error_code ignored;
  const auto input = std::filesystem::read_symlink(fmt::format("/proc/{}/fd/0", *task_pid), ignored);
  return input.parent_path() == "/dev/pts";
}

}  // namespace

TaskEnvironment read_task_environment(const EnvironmentLookUp& variable) {
  const auto number = [&](const char* name) -> std::optional<std::uint32_t> {
    const char* text = variable(name);
    std::uint32_t value = 0;
    if (text == nullptr || std::from_chars(text, text + std::strlen(text), value).ec != std::errc())
      return {};
    return value;
  };
  TaskEnvironment task;
  const auto take = [&](const char* rank, const char* size) {
    if (!number(rank) || number(rank) >= number(size)) return false;
    task.rank = *number(rank);
    task.size = *number(size);
    return true;
  };

  // mpirun inside a job inherits Slurm's variables.
  const bool by_open_mpi = take("OMPI_COMM_WORLD_RANK", "OMPI_COMM_WORLD_SIZE");
  const bool by_hydra = !by_open_mpi && number("MPI_LOCALNRANKS") && take("PMI_RANK", "PMI_SIZE");
  if (by_open_mpi || by_hydra) {
    task.size_here = number(by_hydra ? "MPI_LOCALNRANKS" : "OMPI_COMM_WORLD_LOCAL_SIZE").value_or(1);
    task.one_machine = task.size_here == task.size;
    task.offers_mpi = true;
    task.starter = fmt::format("mpirun -n {} ", task.size);
  } else if (!is_below_a_task_on_a_terminal(number("SLURM_TASK_PID")) &&
             take("SLURM_PROCID", "SLURM_STEP_NUM_TASKS")) {
    const Rank nodes = std::max(number("SLURM_STEP_NUM_NODES").value_or(task.size), 1U);
    task.size_here = tasks_on_node(variable("SLURM_STEP_TASKS_PER_NODE"), number("SLURM_NODEID"))
                         .value_or((task.size + nodes - 1) / nodes);
    task.one_machine = nodes == 1;
    task.offers_mpi = variable("PMI_RANK") != nullptr || variable("PMIX_RANK") != nullptr;
    task.starter = "srun ";
  } else if (take("PMI_RANK", "PMI_SIZE")) {
    task.one_machine = false;
    task.offers_mpi = true;
    task.starter = fmt::format("mpiexec -n {} ", task.size);
  }
  task.size_here = std::max(task.size_here, 1U);
  for (const char* name : {"OMP_NUM_THREADS", "SLURM_CPUS_PER_TASK"}) {
    if (number(name) > 0U) task.threads = number(name);
  }
  task.host_name = this_host_name();
  return task;
}

}  // namespace spikemux::launch
