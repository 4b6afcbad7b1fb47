#include "launch/start/members/task_environment.hpp"

#include <fmt/format.h>
#include <fnmatch.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <cstring>
#include <sstream>

#include "launch/start/members/machine_list.hpp"
#include "launch/status/status_file.hpp"
#include "launch/system/ancestors.hpp"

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

/// Whether this process was typed into a shell that `srun --pty` or `salloc` opened, and is not run by a
/// script that all tasks run. SLURM_PTY_PORT does not tell: the steps that are started from such a shell
/// inherit it.
bool is_below_an_interactive_shell(int task, bool parent_has_a_prompt) {
  if (task == getpid() || !reads_a_terminal(task)) return false;
  if (parent_has_a_prompt) return true;
  for (int pid = getppid(); pid > 1 && pid != task; pid = parent_of(pid)) {
    if (is_typed_into(pid)) return true;
  }
  return is_typed_into(task);
}

/// `sbatch` passes on all variables of the step from which it is called. The daemon above a task names its
/// true step, unless /proc hides other users' processes.
bool is_batch_script(int task) {
  const std::string daemon = command_line_of(parent_of(task));
  if (daemon.starts_with("slurmstepd")) return daemon.find(".batch]") != std::string::npos;
  return command_line_of(task).find("/slurm_script") != std::string::npos;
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
  const auto text = [&](const char* name) { return std::string(variable(name) ? variable(name) : ""); };
  const auto digest_of = [&](std::initializer_list<const char*> names) {
    std::string values;
    for (const char* name : names) values += text(name) + '\n';
    return values.size() == names.size() ? 0 : checksum(text_bytes(values));
  };
  const auto slurm_task = static_cast<int>(number("SLURM_TASK_PID").value_or(0));
  const bool only_inherits =
      slurm_task != 0 && (is_below_an_interactive_shell(slurm_task, number("SPIKEMUX_PROMPT") == 1U) ||
                          is_batch_script(slurm_task));

  // mpirun inside a job inherits Slurm's variables.
  const bool by_open_mpi = take("OMPI_COMM_WORLD_RANK", "OMPI_COMM_WORLD_SIZE");
  const bool by_hydra = !by_open_mpi && number("MPI_LOCALNRANKS") && take("PMI_RANK", "PMI_SIZE");
  if (by_open_mpi || by_hydra) {
    task.size_here = number(by_hydra ? "MPI_LOCALNRANKS" : "OMPI_COMM_WORLD_LOCAL_SIZE").value_or(1);
    task.one_machine = task.size_here == task.size;
    task.offers_mpi = true;
    task.by_mpirun = true;
    if (by_open_mpi) task.job = digest_of({"PMIX_NAMESPACE", "OMPI_MCA_orte_precondition_transports"});
    const Ancestor proxy = by_hydra ? ancestor_with("--control-port") : Ancestor();
    task.control_port = proxy.value;
    task.child_of_proxy = proxy.child;
    if (const auto socket = number("PMI_FD"); socket && by_hydra)
      task.socket_to_proxy = static_cast<int>(*socket);
    // Open MPI would otherwise give each rank of a small job a single core.
    task.starter = fmt::format("mpirun -n {} {}", task.size, by_open_mpi ? "--bind-to none " : "");
  } else if (!only_inherits && take("SLURM_PROCID", "SLURM_STEP_NUM_TASKS")) {
    const Rank nodes = std::max(number("SLURM_STEP_NUM_NODES").value_or(task.size), 1U);
    task.size_here = tasks_on_node(variable("SLURM_STEP_TASKS_PER_NODE"), number("SLURM_NODEID"))
                         .value_or((task.size + nodes - 1) / nodes);
    task.one_machine = nodes == 1;
    // A step without MPI inherits the variables of one with it. The parts of a heterogeneous job share
    // theirs.
    const std::string step = fmt::format("{}.{}", text("SLURM_JOB_ID"), text("SLURM_STEP_ID"));
    const auto names_other_step = [&](const char* name, const std::string& prefix) {
      const std::string value = text(name);
      return !number("SLURM_HET_SIZE") && value != prefix + step &&
             fnmatch((prefix + "[0-9]*.*[0-9]").c_str(), value.c_str(), 0) == 0;
    };
    task.offers_mpi = (number("PMI_RANK") && !names_other_step("PMI_JOBID", "")) ||
                      (number("PMIX_RANK") && !names_other_step("PMIX_NAMESPACE", "slurm.pmix."));
    task.job = digest_of({"SLURM_CLUSTER_NAME", "SLURM_JOB_ID", "SLURM_RESTART_COUNT", "SLURM_STEP_ID"});
    task.starter = "srun ";
  } else if (!only_inherits && take("PMI_RANK", "PMI_SIZE")) {
    task.one_machine = false;
    task.offers_mpi = true;
    task.starter = fmt::format("mpiexec -n {} ", task.size);
  }
  task.size_here = std::max(task.size_here, 1U);
  for (const char* name : {"OMP_NUM_THREADS", "SLURM_CPUS_PER_TASK"}) {
    if (number(name) > 0U) task.threads = number(name);
  }
  task.began = calendar_time();
  task.host_name = this_host_name();
  return task;
}

}  // namespace spikemux::launch
