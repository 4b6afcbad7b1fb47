// The commands that read a run's folder.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include "cli/commands.hpp"
#include "launch/folder/model_copy.hpp"
#include "launch/status/console.hpp"
#include "launch/status/outcome.hpp"
#include "launch/status/run_status.hpp"
#include "simulator/engine/weights.hpp"
#include "simulator/model/names.hpp"
#include "spikemux/record.hpp"

namespace spikemux::cli {
namespace {

const Path& run_in(const Path& folder) {
  if (!launch::has_manifest(folder)) throw InputError(fmt::format("{} holds no run", folder.string()));
  return folder;
}

SynapseType synapse_type_named(const sim::Model& model, const std::string& name) {
  sim::Names names;
  for (const sim::SynapseTypeSpec& type : model.synapse_types) names.push_back(type.name);
  const auto found = std::find(names.begin(), names.end(), name);
  if (found == names.end()) throw InputError(sim::describe_unknown("synapse type", name, names));
  return static_cast<SynapseType>(found - names.begin());
}

constexpr std::string_view unfinished = "the run has not finished";
constexpr std::string_view held_elsewhere = "the whole record is on the machine with host index 0";

/// The last step, if the run has finished.
std::optional<Step> finished_at(const Path& folder) {
  const auto ending = launch::read_ending(folder);
  if (!ending || ending->state != launch::State::finished) return {};
  return ending->last_step;
}

void note_if_unfinished(const Path& folder, Step last_held) {
  const auto end = finished_at(folder);
  if (end && last_held >= *end) return;
  launch::say(
      fmt::format("{}; this is the record up to step {}", end ? held_elsewhere : unfinished, last_held));
}

/// Equal parts of finished runs say nothing about their records, and nor do two that have not begun.
void require_comparable_record(const Path& folder, Step last_held) {
  const auto end = finished_at(folder);
  if (end ? last_held >= *end : last_held > 0) return;
  throw InputError(fmt::format("{} holds the record only up to step {}; {}", folder.string(), last_held,
                               end ? held_elsewhere : unfinished));
}

/// Says why a finished run has no checkpoint of its end. Empty if it should have one.
std::string describe_unsaved_end(const Path& folder, const launch::Manifest& manifest) {
  if (manifest.reference) return "a reference keeps no learned weights";
  const auto ending = launch::read_ending(folder);
  if (!ending || ending->last_saved_step == ending->last_step) return {};
  return "the run ended without a checkpoint, which resume with --checkpoint-every auto makes up for";
}

}  // namespace

int compare(const Arguments& arguments) {
  const sim::Comparison comparison =
      sim::compare_runs(run_in(arguments.request.folder), run_in(arguments.second_folder));
  if (comparison.equal) {
    require_comparable_record(arguments.request.folder, comparison.steps);
    require_comparable_record(arguments.second_folder, comparison.steps);
  }
  fmt::print("{}\n", comparison.summary);
  return comparison.equal ? launch::exit_finished : launch::exit_other;
}

int spikes(const Arguments& arguments) {
  const Path& folder = run_in(arguments.request.folder);
  note_if_unfinished(folder,
                     sim::export_spikes(folder, arguments.format, arguments.filter, arguments.output));
  return launch::exit_finished;
}

int plot(const Arguments& arguments) {
  const Path& folder = run_in(arguments.request.folder);
  note_if_unfinished(folder, sim::plot_run(folder, arguments.filter, arguments.output));
  return launch::exit_finished;
}

int weights(const Arguments& arguments) {
  const Path& folder = run_in(arguments.request.folder);
  const launch::Manifest manifest = launch::read_manifest(folder).value();
  const sim::Model model = launch::load_model_copy(folder, manifest);
  const SynapseType type = synapse_type_named(model, arguments.synapse_type);
  const std::string unsaved = describe_unsaved_end(folder, manifest);
  if (!unsaved.empty() && sim::needs_checkpoint(model, type) &&
      last_saved_step(*make_system_disk(), folder) == 0) {
    throw InputError(fmt::format("{}: {}", folder.string(), unsaved));
  }
  Step step = 0;
  sim::export_weights(model.step_ms, arguments.output,
                      [&](const sim::WeightRow& row) { step = sim::read_weights(model, folder, type, row); });
  if (step > 0 && step < model.last_step) {
    const std::string_view gone = "the last checkpoint is not whole in this folder";
    const std::string_view why = !unsaved.empty() ? unsaved : finished_at(folder) ? gone : unfinished;
    launch::say(fmt::format("{}; these are the weights after step {}", why, step));
  }
  return launch::exit_finished;
}

int status(const Arguments& arguments) {
  const launch::RunStatus run = launch::read_run_status(arguments.request.folder);
  if (arguments.json) {
    const nlohmann::ordered_json json = {{"state", name_of(run.state)},
                                         {"done_step", run.done_step},
                                         {"last_saved_step", run.last_saved_step},
                                         {"waiting_for", run.waiting_for},
                                         {"pids", run.pids}};
    fmt::print("{}\n", json.dump());
    return launch::exit_finished;
  }
  fmt::print("state            {}\ndone step        {}\nlast saved step  {}\n", name_of(run.state),
             run.done_step, run.last_saved_step);
  if (!run.waiting_for.empty()) fmt::print("waiting for      {}\n", launch::name_ranks(run.waiting_for));
  if (!run.pids.empty()) fmt::print("pids             {}\n", fmt::join(run.pids, " "));
  return launch::exit_finished;
}

}  // namespace spikemux::cli
