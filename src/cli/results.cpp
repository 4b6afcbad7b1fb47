// The commands that read a run's record and weights.
#include <fmt/format.h>

#include <array>

#include "cli/commands.hpp"
#include "cli/copying_disk.hpp"
#include "cli/printing.hpp"
#include "cli/run_reader.hpp"
#include "launch/folder/checks/earlier_results.hpp"
#include "launch/folder/files/change_file.hpp"
#include "launch/folder/files/parting_edit.hpp"
#include "launch/folder/guards/run_files.hpp"
#include "launch/rank/saved_changes.hpp"
#include "launch/status/console.hpp"
#include "launch/status/outcome.hpp"
#include "launch/status/run_status.hpp"
#include "launch/status/vitals_file.hpp"
#include "launch/system/open_files.hpp"
#include "simulator/changes/changed_model.hpp"
#include "simulator/engine/state/weights.hpp"
#include "simulator/model/branches/section_names.hpp"
#include "spikemux/record.hpp"

namespace spikemux::cli {
namespace {

bool has_finished(const Path& folder) {
  const std::optional<launch::Ending> ending = launch::read_ending(folder);
  return ending && ending->state == launch::State::finished;
}

/// The folder of a command that writes --output.
const Path& folder_to_export(const Arguments& arguments) {
  launch::refuse_run_file(arguments.output, arguments.request.folder);
  return arguments.request.folder;
}

/// The names of projections and stimuli leave no trace in a record.
bool differ_only_in_names(const Path& a, const Path& b) {
  const auto names_in = [](const Path& run) {
    return sim::names_digest(launch::model_folder(run) / "model.toml", {}, sim::Ids::are_left_out);
  };
  const std::optional<launch::Manifest> of_a = launch::readable_manifest(a);
  const std::optional<launch::Manifest> of_b = launch::readable_manifest(b);
  return of_a && of_b && of_a->model == of_b->model && names_in(a) != names_in(b);
}

/// A script's model is read for one step, and its learned weights may then come from another.
void require_same_wiring(const Path& folder, Step saved, Step modelled) {
  const auto rewirings = [&](Step step) {
    return sim::changed_model(launch::model_folder(folder), step).rewirings;
  };
  if (rewirings(saved) == rewirings(modelled)) return;
  throw InputError(
      fmt::format("the script of {} has changed connections between step {}, whose weights are saved, and "
                  "step {}; try again, or resume the run if it has stopped",
                  folder.string(), saved, modelled));
}

/// On NFS a live run can take a checkpoint away before it is copied. `open` then begins with the newer one.
void open_before_removal(const Path& folder, const std::function<void()>& open) {
  constexpr int most_tries = 20;
  const auto disk = make_system_disk();
  for (int tries = 1;; ++tries) {
    const Step saved = last_saved_step(*disk, folder);
    try {
      return open();
    } catch (const DiskError&) {
      if (tries == most_tries || last_saved_step(*disk, folder) == saved) throw;
    }
  }
}

void export_chosen_weights(const Arguments& arguments, const sim::Model& model, SynapseType type,
                           const std::function<sim::WeightReader&()>& reader) {
  const sim::WeightSummary& summary = arguments.summary;
  const auto scan = [&](Worker workers, const sim::WeightTerm& add, const auto& end_portion) {
    reader().scan(workers, add, end_portion);
  };
  if ((summary.bins || summary.has_means) && arguments.weight_format != sim::WeightFormat::csv)
    throw InputError("--histogram and --means give only CSV");
  if (summary.bins) {
    const auto type_as_saved = [&] { return model.synapse_types[type].in_step(reader().step()); };
    sim::export_weight_histogram(type_as_saved, summary, scan, arguments.output);
  } else if (summary.has_means) {
    sim::export_weight_means(model, summary.groups, scan, arguments.output);
  } else {
    sim::export_weights(model, type, arguments.weight_format, arguments.output,
                        [&](const sim::WeightRow& row) { reader().visit(row); });
  }
}

}  // namespace

int compare(const Arguments& arguments) {
  launch::allow_many_descriptors();  // Each weight_sampler has a reader of its own.
  const std::array runs{Recorded(arguments.request.folder), Recorded(arguments.second_folder)};
  const sim::Comparison comparison = sim::compare_runs(runs[0].folder(), runs[1].folder());
  for (const Recorded& run : runs) {
    if (!comparison.equal || comparison.steps > 0 || run.has_finished()) continue;
    throw InputError(run.folder().path.string() + " holds nothing to compare; the run has not finished");
  }
  if (comparison.equal && differ_only_in_names(arguments.request.folder, arguments.second_folder)) {
    fmt::print(answers(), "the spikes agree, but the sections of the two models have different names\n");
    return launch::exit_other;
  }
  fmt::print(answers(), "{}\n", comparison.summary);
  if (comparison.equal) runs[runs[0].has_finished() ? 1 : 0].note_if_unfinished(comparison.steps);
  return comparison.equal ? launch::exit_finished : launch::exit_other;
}

int spikes(const Arguments& arguments) {
  const Recorded run(folder_to_export(arguments));
  run.note_if_unfinished(
      sim::export_spikes(run.folder(), arguments.format, arguments.filter, arguments.output));
  return launch::exit_finished;
}

int stats(const Arguments& arguments) {
  const Recorded run(folder_to_export(arguments));
  run.note_if_unfinished(
      sim::export_statistics(run.folder(), arguments.filter, arguments.windows, arguments.output));
  return launch::exit_finished;
}

int traces(const Arguments& arguments) {
  const Recorded run(folder_to_export(arguments));
  run.note_if_unfinished(sim::export_traces(run.folder(), arguments.recorder, arguments.trace_format,
                                            arguments.filter, arguments.output));
  return launch::exit_finished;
}

int plot(const Arguments& arguments) {
  const Recorded run(folder_to_export(arguments));
  const Path& folder = run.folder().path;
  const std::optional<launch::Manifest> manifest = launch::readable_manifest(folder);
  const sim::VitalsCourse vitals =
      manifest ? launch::read_vitals(folder, manifest->run) : sim::VitalsCourse();
  run.note_if_unfinished(sim::plot_run(run.folder(), arguments.filter, arguments.output, vitals));
  return launch::exit_finished;
}

int weights(const Arguments& arguments) {
  const Path& folder = folder_to_export(arguments);
  launch::allow_many_descriptors();  // for the checkpoint's parts
  const launch::Manifest manifest = manifest_for_wiring(folder);
  const Step reached = manifest.has_changes() ? launch::require_change_log(folder, manifest) : 0;
  const launch::ReadModel stored = launch::read_model_copy(folder, manifest);
  launch::mention_earlier_results(folder, stored.manifest);
  const sim::Model& model = stored.model;
  const sim::WeightChoice choice =
      sim::choose_synapses(model, launch::model_folder(folder) / "model.toml", arguments.synapses);
  const SynapseType type = choice.type;
  const bool are_learned = sim::needs_checkpoint(model, type);
  if (are_learned) launch::require_saved_end(folder, manifest, model.last_step);
  // A script sends learned weights at once, and static ones only with its other changes.
  const bool are_scripts = manifest.has_changes() && !are_learned;
  if (are_scripts) launch::require_parting_edit(folder, reached);
  if (manifest.has_changes()) launch::mention_lost_parting_edit(folder);
  const std::unique_ptr<CopyingDisk> disk = make_copying_disk();
  const auto check = [&](const StoredCheckpoint& saved) {
    if (!has_finished(folder)) disk->copy_open_files();  // A finished run removes nothing.
    if (!manifest.has_changes()) return;
    launch::require_same_changes(saved.step, saved.items->totals(),
                                 launch::digest_of_changes_in(folder, saved.step), folder);
    if (saved.step != reached) require_same_wiring(folder, saved.step, reached);
  };
  sim::WeightReader::Options options{check, [&] { require_same_run(folder, manifest); }};
  std::optional<launch::ReadModel> as_saved;  // The script may have changed a rule since then.
  if (manifest.has_changes() && !manifest.is_earlier()) {
    options.model_of = [&](Step step) -> const sim::Model& {
      return as_saved.emplace(launch::read_model_copy(folder, manifest, step)).model;
    };
  }
  std::optional<sim::WeightReader> reader;  // It opens the checkpoint, so mistakes in the request come first.
  export_chosen_weights(arguments, model, type, [&]() -> sim::WeightReader& {
    if (!reader) open_before_removal(folder, [&] { reader.emplace(model, *disk, folder, choice, options); });
    return reader.value();
  });
  const Step step = are_scripts ? reached : reader.value().step();
  if (are_scripts ? step < sim::FoundLog(launch::model_folder(folder)).end.last_step
                  : step > 0 && step < model.last_step) {
    launch::say(fmt::format("the run has not finished; these are the weights after step {}", step));
  }
  return launch::exit_finished;
}

}  // namespace spikemux::cli
