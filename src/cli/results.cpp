// The commands that read a run's record and weights.
#include <fmt/format.h>

#include <array>

#include "cli/commands.hpp"
#include "cli/synapse_finder.hpp"
#include "launch/folder/model_copy.hpp"
#include "launch/status/console.hpp"
#include "launch/status/outcome.hpp"
#include "launch/status/run_status.hpp"
#include "simulator/engine/state/weights.hpp"
#include "simulator/model/names.hpp"
#include "spikemux/record.hpp"

namespace spikemux::cli {
namespace {

/// Readers take the time grid and the populations from the model file, so that must be intact.
const Path& run_in(const Path& folder) {
  if (!launch::has_manifest(folder)) throw InputError(fmt::format("{} holds no run", folder.string()));
  auto files = launch::readable_manifest(folder).value_or(launch::Manifest()).files;
  std::erase_if(files, [](const launch::StoredFile& file) { return file.name != "model.toml"; });
  const std::string damage = launch::find_damage(launch::model_folder(folder), files);
  if (!damage.empty()) throw InputError(damage);
  return folder;
}

SynapseType synapse_type_named(const sim::Model& model, const std::string& name) {
  sim::Names names;
  for (const sim::SynapseTypeSpec& type : model.synapse_types) names.push_back(type.name);
  const auto found = std::find(names.begin(), names.end(), name);
  if (found == names.end()) throw InputError(sim::describe_unknown("synapse type", name, names));
  return static_cast<SynapseType>(found - names.begin());
}

constexpr std::string_view where_the_record_is =
    "the whole record is on the machine with host index 0, or after an eviction on the first that remained";

/// A folder that is asked for its record.
class Recorded {
 public:
  /// Refuses a folder whose record is shorter than its report says, or without a report, than its mark does.
  explicit Recorded(const Path& folder) : folder_(run_in(folder)), ending_(launch::read_ending(folder)) {
    const Step held = RecordReader(*make_system_disk(), folder).last_step();
    const StoredSteps stored = stored_steps(*make_system_disk(), folder);
    lacks_report_ = !ending_ && stored.ended;
    if (lacks_report_ && held == 0 && stored.saved == 0)
      throw InputError(fmt::format("{} holds no record; {}", folder.string(), where_the_record_is));
    const Step ended_at = ending_ ? ending_->last_step : lacks_report_ ? stored.saved : 0;
    if (held >= ended_at) return;
    throw InputError(fmt::format(
        "{} holds the record only up to step {} of {}; {}, and resume restores it if it was lost there",
        folder.string(), held, ended_at, where_the_record_is));
  }

  const Path& folder() const { return folder_; }
  bool has_finished() const { return ending_ && ending_->state == launch::State::finished; }

  void note_if_unfinished(Step last_read) const {
    if (has_finished()) return;
    launch::say(fmt::format("{}; this is the record up to step {}",
                            lacks_report_ ? "report.json is missing or damaged" : "the run has not finished",
                            last_read));
  }

 private:
  Path folder_;
  std::optional<launch::Ending> ending_;
  bool lacks_report_ = false;
};

}  // namespace

int compare(const Arguments& arguments) {
  const std::array runs{Recorded(arguments.request.folder), Recorded(arguments.second_folder)};
  const sim::Comparison comparison = sim::compare_runs(runs[0].folder(), runs[1].folder());
  for (const Recorded& run : runs) {
    if (!comparison.equal || comparison.steps > 0 || run.has_finished()) continue;
    throw InputError(run.folder().string() + " holds nothing to compare; the run has not finished");
  }
  fmt::print("{}\n", comparison.summary);
  return comparison.equal ? launch::exit_finished : launch::exit_other;
}

int spikes(const Arguments& arguments) {
  const Recorded run(arguments.request.folder);
  run.note_if_unfinished(
      sim::export_spikes(run.folder(), arguments.format, arguments.filter, arguments.output));
  return launch::exit_finished;
}

int traces(const Arguments& arguments) {
  const Recorded run(arguments.request.folder);
  SynapseFinder finder(run.folder(), arguments.recorder);
  const sim::FindSynapses find_synapses = std::ref(finder);
  run.note_if_unfinished(sim::export_traces(run.folder(), arguments.recorder, arguments.trace_format,
                                            arguments.filter, find_synapses, arguments.output));
  return launch::exit_finished;
}

int plot(const Arguments& arguments) {
  const Recorded run(arguments.request.folder);
  run.note_if_unfinished(sim::plot_run(run.folder(), arguments.filter, arguments.output));
  return launch::exit_finished;
}

int weights(const Arguments& arguments) {
  const Path& folder = run_in(arguments.request.folder);
  const launch::Manifest manifest = launch::read_manifest(folder).value();
  const launch::StoredModel stored(folder, manifest);
  const sim::Model& model = stored.model();
  const SynapseType type = synapse_type_named(model, arguments.synapse_type);
  if (sim::needs_checkpoint(model, type)) launch::require_saved_end(folder, manifest, model.last_step);
  Step step = 0;
  sim::export_weights(model.step_ms, arguments.weight_format, arguments.output,
                      [&](const sim::WeightRow& row) { step = sim::read_weights(model, folder, type, row); });
  if (step > 0 && step < model.last_step) {
    launch::say(fmt::format("the run has not finished; these are the weights after step {}", step));
  }
  return launch::exit_finished;
}

}  // namespace spikemux::cli
