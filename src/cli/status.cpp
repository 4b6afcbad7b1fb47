// The command that shows a run's state.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include "cli/commands.hpp"
#include "cli/printing.hpp"
#include "launch/folder/checks/earlier_results.hpp"
#include "launch/folder/guards/intake.hpp"
#include "launch/status/console.hpp"
#include "launch/status/outcome.hpp"
#include "launch/status/run_status.hpp"
#include "launch/status/waiting_job.hpp"

namespace spikemux::cli {

int status(const Arguments& arguments) {
  launch::RunStatus run = launch::read_run_status(arguments.request.folder);
  if (has_ended(run.state)) {
    if (const std::optional<Path> later = launch::mention_later_subfolder(arguments.request.folder)) {
      const launch::RunStatus theirs = launch::read_run_status(*later);
      if (has_ended(theirs.state)) run = theirs;
    }
  }
  // A lost node keeps its sign for minutes, which must not hide that a later job has finished the run.
  const bool is_unfinished = run.state == launch::State::stopped || run.state == launch::State::failed;
  if (is_unfinished && launch::has_waiting_job(arguments.request.folder)) run.state = launch::State::waiting;
  const std::string doubt = launch::mention_earlier_results(arguments.request.folder);
  if (arguments.json) {
    nlohmann::ordered_json json = {{"state", name_of(run.state)},
                                   {"done_step", run.done_step},
                                   {"last_saved_step", run.last_saved_step},
                                   {"waiting_for", run.waiting_for},
                                   {"pids", run.pids}};
    if (!run.evicted.empty()) json["evicted"] = run.evicted;
    if (!doubt.empty()) json["earlier_results"] = doubt;
    fmt::print(answers(), "{}\n", json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
    return launch::exit_finished;
  }
  fmt::print(answers(), "state            {}\ndone step        {}\nlast saved step  {}\n", name_of(run.state),
             run.done_step, run.last_saved_step);
  if (!run.waiting_for.empty())
    fmt::print(answers(), "waiting for      {}\n", launch::name_ranks(run.waiting_for));
  if (!run.evicted.empty())
    fmt::print(answers(), "evicted          --host-index {}\n", fmt::join(run.evicted, ", "));
  if (!run.pids.empty()) fmt::print(answers(), "pids             {}\n", fmt::join(run.pids, " "));
  return launch::exit_finished;
}

}  // namespace spikemux::cli
