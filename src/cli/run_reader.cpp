#include "cli/run_reader.hpp"

#include <fmt/format.h>

#include "cli/synapse_finder.hpp"
#include "launch/conversion/conversion.hpp"
#include "launch/folder/checks/earlier_results.hpp"
#include "launch/folder/checks/label.hpp"
#include "launch/folder/files/change_file.hpp"
#include "launch/folder/files/parting_edit.hpp"
#include "launch/folder/files/spares.hpp"
#include "launch/folder/guards/links.hpp"
#include "launch/status/console.hpp"
#include "launch/status/run_status.hpp"
#include "simulator/changes/changed_model.hpp"
#include "simulator/model/branches/lineage.hpp"
#include "spikemux/record.hpp"

namespace spikemux::cli {
namespace {

constexpr std::string_view where_the_record_is =
    "the whole record is on the machine with --host-index 0, or after an eviction on the first that remained";

void require_run(const Path& folder) {
  launch::look_anew_at_run(folder);
  if (!launch::has_manifest(folder)) {
    const Path of_script = folder / "run-1";
    throw InputError(
        fmt::format("{} holds no run{}", folder.string(),
                    launch::has_manifest(of_script) ? ", but " + of_script.string() + " does" : ""));
  }
  launch::require_own_label(folder);
}

std::vector<sim::Recording> past_recordings_of(const Path& folder) {
  const Path copy = launch::model_folder(folder);
  // Only a branch needs its run.json for this.
  const auto manifest =
      sim::inheritance_of(copy) ? launch::read_manifest(folder) : launch::readable_manifest(folder);
  if (manifest && manifest->has_changes()) return sim::changed_model(copy).past;
  if (!manifest || !manifest->origin) return {};
  launch::require_intact(folder, manifest->files, {sim::origin_name, sim::recorded_before_name});
  return sim::load_past_recordings(copy, manifest->origin->step,
                                   conversion::recordings_unknown_until(folder, *manifest));
}

}  // namespace

launch::Manifest manifest_for_wiring(const Path& folder) {
  require_run(folder);
  launch::Manifest manifest = launch::read_manifest(folder).value();
  // The model's digest covers the edge files.
  launch::require_intact(folder, manifest.files,
                         {launch::model_name, manifest.name_of(launch::model_name), sim::saved_with_name});
  return manifest;
}

void require_same_run(const Path& folder, const launch::Manifest& first) {
  const std::optional<launch::Manifest> now = launch::readable_manifest(folder);
  if (now && (first.run == 0 ? now->model == first.model : now->run == first.run)) return;
  throw InputError(
      fmt::format("{} was moved, or has become another run's, while it was read", folder.string()));
}

Recorded::Recorded(const Path& folder) : folder_(folder) {
  require_run(folder);
  launch::require_target(folder / "record");
  // Readers take the time grid and the populations from the model file.
  const launch::Manifest manifest = launch::readable_manifest(folder).value_or(launch::Manifest());
  launch::require_intact(folder, manifest.files, {"model.toml"});
  if (manifest.has_changes()) {
    launch::require_change_log(folder, manifest);
    launch::mention_lost_parting_edit(folder);
  }
  launch::mention_earlier_results(folder);
  folder_.past_recordings = [folder] { return past_recordings_of(folder); };
  folder_.find_synapses = [finder = std::make_shared<SynapseFinder>(folder)](const sim::Recorder& recorder) {
    return finder->of(recorder);
  };

  // A run writes its record, then its mark, then its report. Read the other way round, none is ahead of the
  // next.
  ending_ = launch::read_ending(folder);
  folder_.has_report = ending_.has_value();
  const StoredSteps stored = stored_steps(*make_system_disk(), folder);
  const Step held = RecordReader(*make_system_disk(), folder).last_step();
  const bool only_mark_has_ended = !ending_ && stored.ended;
  if (only_mark_has_ended && held == 0 && stored.saved == 0)
    throw InputError(fmt::format("{} holds no record; {}", folder.string(), where_the_record_is));
  // A live run may go back between the two looks, so there the mark itself must show what the disk lacks.
  const bool must_hold_saved = stored.ended || !stored.keeps_record;
  const Step needed = ending_ ? ending_->last_step : must_hold_saved ? stored.saved : 0;
  if (held < needed) {
    throw InputError(fmt::format(
        "{} holds the record only up to step {} of {}; {}, and resume restores it if it was lost there",
        folder.string(), held, needed, where_the_record_is));
  }
  // A run that is just ending has no report yet, and one that is just being resumed has none any more.
  lacks_report_ =
      only_mark_has_ended && has_ended(launch::read_run_status(folder).state) && !launch::read_ending(folder);
}

void Recorded::note_if_unfinished(Step last_read) const {
  if (has_finished() && last_read <= ending_.value_or(launch::Ending()).last_step) return;
  launch::say(fmt::format("{}; this is the record up to step {}",
                          lacks_report_ ? "report.json is missing or damaged" : "the run has not finished",
                          last_read));
}

}  // namespace spikemux::cli
