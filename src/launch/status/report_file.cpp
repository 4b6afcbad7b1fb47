#include "launch/status/report_file.hpp"

#include <fmt/format.h>

#include "base/reading.hpp"
#include "launch/folder/files/checked_json.hpp"
#include "launch/folder/files/manifest.hpp"
#include "launch/folder/files/own_names.hpp"
#include "launch/system/files.hpp"
#include "simulator/model/values/names.hpp"
#include "simulator/numerics/vector_targets.hpp"
#include "spikemux/record.hpp"

namespace spikemux::launch {
namespace {

constexpr int format_version = 1;

/// A backup that was refreshed without deleting keeps an earlier command's report.
bool fits_manifest(const Report& report, const Manifest& manifest) {
  if (report.at("model_digest") != hex(manifest.model)) return false;
  return manifest.reference || report.at("options").at("duration") == manifest.options.at("duration");
}

/// A run that ends without a checkpoint has saved less than it has done, and only two disks hold its record.
bool fits_mark(const Ending& ending, const StoredSteps& mark) {
  return mark.saved == ending.last_step || (mark.ended && mark.saved <= ending.last_saved_step &&
                                            (mark.recorded == ending.last_step || mark.recorded == 0));
}

}  // namespace

Report common_report(const sim::Model& model, const RunResult& result, std::uint64_t synapses,
                     Duration build) {
  const double simulated_s = (result.last_step - result.first_step) * model.step_ms / 1000;
  Totals totals = result.totals;
  totals.resize(sim::total_count);  // A run of no steps has none.
  Report report = {
      {"format", format_version},
      {"version", SPIKEMUX_VERSION},
      {"state", name_of(result.finished ? State::finished : State::stopped)},
      {"seed", model.seed},
      {"model_digest", hex(model.digest)},
      {"vector_target", sim::active_vector_target()},
      {"step_ms", model.step_ms},
      {"interval_steps", model.interval_steps},
      {"first_step", result.first_step},
      {"last_step", result.last_step},
      {"last_saved_step", result.last_saved_step},
      {"recoveries", result.recoveries},
      {"neurons", model.neurons()},
      {"synapses", synapses},
      {"spikes", result.recorded_spikes},
      {"intervals", (result.last_step + model.interval_steps - 1) / model.interval_steps},
      {"synaptic_events", totals.at(sim::total_synaptic_events)},
      {"record_digest", hex(result.record_digest)},
      {"sample_digest", hex(result.sample_digest)},
  };
  if (totals.at(sim::total_unaudited_steps) == 0) {
    report["delivery_digest"] = hex(totals.at(sim::total_delivery_digest));
  }
  report["build_s"] = to_seconds(build);
  report["start_s"] = to_seconds(result.start);
  report["simulate_s"] = to_seconds(result.simulate);
  report["final_save_s"] = to_seconds(result.final_save);
  report["longest_unsaved_s"] = to_seconds(result.longest_unsaved);
  report["real_time_factor"] = simulated_s > 0 ? to_seconds(result.simulate) / simulated_s : 0.0;
  return report;
}

Path report_file(const Path& folder) { return folder / "report.json"; }

void write_report(const Path& folder, const Report& report, const std::function<bool()>& has_gone_on) {
  const Step known = std::max(report.at("last_step").get<Step>(), report.at("last_saved_step").get<Step>());
  // The draft comes first: whoever saves after this look removes it before.
  replace_file(report_file(folder), [&](const Path& /*draft*/) {
    if (last_saved_step(*make_system_disk(), folder) > known || (has_gone_on && has_gone_on()))
      throw DiskError(fmt::format("the run in {} has gone on without this machine", folder.string()));
    return checked_text(report);
  });
}

void remove_drafts_of_report(const Path& folder) {
  std::error_code ignored;
  for (const std::string& name : make_system_disk()->list(folder)) {
    if (name.ends_with(".tmp") && final_name(name) == report_file({}).native())
      std::filesystem::remove(folder / name, ignored);
  }
}

void remove_report(const Path& folder, Disk& disk) {
  if (!is_name_taken(report_file(folder))) return;
  disk.remove(report_file(folder));
  disk.sync_folder(folder);
}

Ending ending_of(const Report& report) {
  const bool finished = report.at("state") == name_of(State::finished);
  Ending ending{
      finished ? State::finished : State::stopped, report.at("last_step"), report.at("last_saved_step"), {}};
  ending.first_step = report.value("first_step", Step());
  ending.release = report.value("version", "");
  std::string how = finished ? "finished" : "stopped on request";
  if (const auto runaway = report.find("runaway"); runaway != report.end()) {
    ending.runaway = {runaway->at("population"), runaway->at("rate_hz")};
    how = fmt::format("{} fired at {:.4g} Hz, which is beyond --stop-above; stopped",
                      sim::in_quotes(ending.runaway->population), ending.runaway->rate_hz);
  }
  ending.summary = fmt::format(
      "{} at {:.10g} ms with {} spikes; built in {:.3g} s, simulated in {:.3g} s, real-time factor {:.3g}",
      how, ending.last_step * report.at("step_ms").get<double>(), report.at("spikes").get<std::uint64_t>(),
      report.at("build_s").get<double>(), report.at("simulate_s").get<double>(),
      report.at("real_time_factor").get<double>());
  return ending;
}

std::optional<Ending> read_ending(const Path& folder) try {
  const auto text = read_file(report_file(folder));
  if (!text) return {};
  const Report report = parse_checked(*text, format_version);
  const Ending ending = ending_of(report);
  if (const auto manifest = readable_manifest(folder); manifest && !fits_manifest(report, *manifest))
    return {};
  const auto disk = make_system_disk();
  if (format_of_mark(*disk, folder) != 0 && !fits_mark(ending, stored_steps(*disk, folder))) return {};
  return ending;
} catch (const DiskError&) {
  throw;
} catch (const std::exception&) {  // A damaged report is none.
  return {};
}

Step reported_step_in(const Path& folder) try {
  return read_ending(folder).value_or(Ending()).last_step;
} catch (const DiskError&) {
  return 0;
}

}  // namespace spikemux::launch
