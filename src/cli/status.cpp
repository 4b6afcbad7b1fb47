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
#include "launch/status/vitals_file.hpp"
#include "launch/status/vitals_text.hpp"
#include "simulator/model/values/names.hpp"
#include "spikemux/kept_checkpoints.hpp"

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

/// The state is worth showing without them.
sim::VitalsCourse last_vitals_of(const Path& folder) try {
  const std::optional<launch::Manifest> manifest = launch::readable_manifest(folder);
  return manifest ? launch::read_last_vitals(folder, manifest->run) : sim::VitalsCourse();
} catch (const DiskError& error) {
  launch::say(error.what());
  return {};
}

/// Without the digits that a float does not have.
double rounded(double number) { return std::stod(fmt::format("{:.6g}", number)); }

/// Names are values and never keys, since job scripts search this text for keys.
void add_vitals(nlohmann::ordered_json& json, const sim::Vitals& vitals, const sim::VitalsLegend& legend) {
  json["measured_step"] = vitals.step;
  for (std::size_t at = 0; at < vitals.rates_hz.size(); ++at)
    json["rates"].push_back(
        {{"population", legend.populations[at]}, {"rate_hz", rounded(vitals.rates_hz[at])}});
  for (std::size_t at = 0; at < vitals.weights.size(); ++at) {
    const sim::VitalsLegend::Group& group = legend.groups[at];
    json["weights"].push_back({{"projections", group.projections},
                               {"source", group.source},
                               {"target", group.target},
                               {"synapse_type", group.synapse_type},
                               {"mean", rounded(vitals.weights[at].mean)},
                               {"at_zero", rounded(vitals.weights[at].at_zero)},
                               {"at_wmax", rounded(vitals.weights[at].at_wmax)}});
  }
}

}  // namespace

int status(const Arguments& arguments) {
  const launch::RunStatus run = status_of(arguments.request.folder);
  const std::string doubt = launch::mention_earlier_results(arguments.request.folder);
  const sim::VitalsCourse vitals = last_vitals_of(arguments.request.folder);
  const auto disk = make_system_disk();
  const std::vector<Step> kept = kept_steps(*disk, arguments.request.folder);
  const std::vector<Step> lacking = kept_steps(*disk, arguments.request.folder, KeptCondition::lacks_copies);
  const std::vector<Step> incomplete = kept_steps(*disk, arguments.request.folder, KeptCondition::incomplete);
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
    if (!kept.empty()) json["kept_steps"] = kept;
    if (!lacking.empty()) json["kept_steps_lacking_copies"] = lacking;
    if (!incomplete.empty()) json["incomplete_kept_steps"] = incomplete;
    if (run.runaway)
      json["runaway"] = {{"population", run.runaway->population}, {"rate_hz", rounded(run.runaway->rate_hz)}};
    if (!vitals.readings.empty()) add_vitals(json, vitals.readings.back(), vitals.legend);
    fmt::print(answers(), "{}\n", json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
    return launch::exit_finished;
  }
  fmt::print(answers(), "state            {}\ndone step        {}\nlast saved step  {}\n", name_of(run.state),
             run.done_step, run.last_saved_step);
  if (!kept.empty()) fmt::print(answers(), "kept steps       {}\n", fmt::join(kept, " "));
  if (!lacking.empty()) fmt::print(answers(), "lacking copies   {}\n", fmt::join(lacking, " "));
  if (!incomplete.empty()) fmt::print(answers(), "incomplete       {}\n", fmt::join(incomplete, " "));
  if (!run.waiting_for.empty())
    fmt::print(answers(), "waiting for      {}\n", launch::name_ranks(run.waiting_for));
  if (!run.witness_away.empty())
    fmt::print(answers(), "waiting for      the witness: {}\n", run.witness_away);
  if (!run.witness.empty()) fmt::print(answers(), "witness          {}\n", run.witness);
  if (!run.evicted.empty())
    fmt::print(answers(), "evicted          --host-index {}\n", fmt::join(run.evicted, ", "));
  if (!run.pids.empty()) fmt::print(answers(), "pids             {}\n", fmt::join(run.pids, " "));
  if (run.runaway) {
    fmt::print(answers(), "ran away         {} at {:.4g} Hz\n", sim::in_quotes(run.runaway->population),
               run.runaway->rate_hz);
  }
  if (!vitals.readings.empty())
    fmt::print(answers(), "{}", launch::table_of(vitals.readings.back(), vitals.legend));
  return launch::exit_finished;
}

}  // namespace spikemux::cli
