// The command that shows a run's state.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include "cli/commands.hpp"
#include "cli/printing.hpp"
#include "launch/folder/checks/earlier_results.hpp"
#include "launch/status/console.hpp"
#include "launch/status/outcome.hpp"
#include "launch/status/run_status.hpp"
#include "launch/status/starting_job.hpp"

namespace spikemux::cli {
namespace {

launch::RunStatus status_of(const Path& folder) {
  // The sign first, since a process gives it up once its status is there.
  const std::optional<launch::State> starting = launch::state_of_starting_job(folder);
  if (starting && !launch::has_manifest(folder) && launch::read_process_statuses(folder).empty())
    return {.state = *starting, .waiting_for = {}, .pids = {}, .evicted = {}};
  launch::RunStatus run = launch::read_run_status(folder);
  if (has_ended(run.state)) run.state = starting.value_or(run.state);
  return run;
}

}  // namespace

int status(const Arguments& arguments) {
  const launch::RunStatus run = status_of(arguments.request.folder);
  const std::string doubt = launch::mention_earlier_results(arguments.request.folder);
  if (arguments.json) {
    nlohmann::ordered_json json = {{"state", name_of(run.state)},
                                   {"done_step", run.done_step},
                                   {"last_saved_step", run.last_saved_step},
                                   {"waiting_for", run.waiting_for},
                                   {"pids", run.pids}};
    if (!run.evicted.empty()) json["evicted"] = run.evicted;
    if (!run.witness.empty()) json["witness"] = run.witness;
    if (!run.witness_away.empty()) json["witness_away"] = run.witness_away;
    if (!doubt.empty()) json["earlier_results"] = doubt;
    fmt::print(answers(), "{}\n", json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
    return launch::exit_finished;
  }
  fmt::print(answers(), "state            {}\ndone step        {}\nlast saved step  {}\n", name_of(run.state),
             run.done_step, run.last_saved_step);
  if (!run.waiting_for.empty())
    fmt::print(answers(), "waiting for      {}\n", launch::name_ranks(run.waiting_for));
  if (!run.witness_away.empty())
    fmt::print(answers(), "waiting for      the witness: {}\n", run.witness_away);
  if (!run.witness.empty()) fmt::print(answers(), "witness          {}\n", run.witness);
  if (!run.evicted.empty())
    fmt::print(answers(), "evicted          --host-index {}\n", fmt::join(run.evicted, ", "));
  if (!run.pids.empty()) fmt::print(answers(), "pids             {}\n", fmt::join(run.pids, " "));
  return launch::exit_finished;
}

}  // namespace spikemux::cli
