// Runs the reference into a folder that reads like any other run's.
#include "simulator/reference/reference.hpp"

#include <fmt/format.h>

#include "launch/folder/checks/label.hpp"
#include "launch/folder/files/change_file.hpp"
#include "launch/folder/files/model_copy.hpp"
#include "launch/folder/files/parting_edit.hpp"
#include "launch/folder/guards/guarded_disk.hpp"
#include "launch/launch.hpp"
#include "launch/start/members/machine_list.hpp"
#include "launch/start/session/session.hpp"
#include "launch/system/files.hpp"
#include "launch/system/limits.hpp"
#include "launch/system/secret.hpp"
#include "spikemux/record.hpp"

namespace spikemux::launch {
namespace {

/// Keeps the status file and the progress line going from a thread of its own.
class ReferenceWatch {
 public:
  ReferenceWatch(const sim::Model& model, StatusFile& status)
      : progress_(model, machines_, 0, true), thread_([this, &status] {
          do {
            status.status().done_step = done_step_;
            status.publish(status.status().done_step == 0 ? State::building : State::running);
            progress_.update(status.status(), {}, std::chrono::steady_clock::now());
          } while (!end_->wait(std::chrono::milliseconds(100)));
        }) {}
  ~ReferenceWatch() { end_->notify(); }

  void on_step(Step step) { done_step_.store(step, std::memory_order_relaxed); }

 private:
  Machines machines_ = MachineList("").machines(1);
  Progress progress_;
  std::atomic<Step> done_step_{0};
  std::unique_ptr<Signal> end_ = make_system_scheduler()->make_signal();
  std::jthread thread_;
};

Report reference_report(const Job& job, StatusFile& status) {
  const auto disk = make_guarded_disk(job.folder, job.check_folder);
  RecordWriter record(*disk, job.folder, label_of(job.manifest), job.manifest.run);
  ReferenceWatch watch(job.model, status);
  sim::LogReader log(model_folder(job.folder) / sim::change_log_name);
  RunResult result;
  const bool audit = job.settings.engine.audit;
  const auto reference = sim::run_reference(
      job.model, audit,
      [&](Step step, std::span<const Spike> spikes, std::span<const Sample> samples) {
        record.add(spikes, samples);
        result.recorded_spikes += spikes.size();
        for (const Spike spike : spikes) result.record_digest += digest_of(spike);
        for (const Sample& sample : samples) result.sample_digest += digest_of(sample);
        watch.on_step(step);
      },
      job.manifest.has_changes() ? &log : nullptr);
  record.finish(job.model.last_step);

  result.finished = true;
  result.last_step = result.last_saved_step = job.model.last_step;
  result.simulate = reference.simulate;
  result.totals.resize(sim::total_count);
  result.totals[sim::total_synaptic_events] = reference.synaptic_events;
  result.totals[sim::total_delivery_digest] = reference.delivery_digest;
  result.totals[sim::total_unaudited_steps] = audit ? 0 : 1;
  Report report = common_report(job.model, result, reference.synapses, reference.build);
  report["neurons"] = reference.neurons;
  if (reference.weights_digest) report["weights_digest"] = hex(*reference.weights_digest);
  report["memory_bytes"] = {{"peak_rss", peak_rss_bytes()}};
  return report;
}

/// The run lasts as long as its script's, unless the user says otherwise.
sim::LogPlace fit_to_log(const Path& log, Request& request) {
  const sim::LogPlace end = sim::end_of_log(log);
  const sim::Model model = sim::load_model(request.model_file.value(), request.overrides);
  if (end.entries == 0 || end.model != model.digest) {
    throw InputError(fmt::format("{} is no log of changes to {}; name model.toml and changes.log of one run",
                                 log.string(), model.file.string()));
  }
  if (!end.goal.is_release())
    throw InputError(log.string() + " is damaged, or its run has not finished; resume that run first");
  request.options.emplace("duration", number_text(end.last_step * model.step_ms));
  const Path folder = std::filesystem::absolute(log).lexically_normal().parent_path().parent_path();
  if (std::llround(settings_from(request.options).duration_ms.value_or(0) / model.step_ms) > end.last_step)
    require_parting_edit(folder, sim::KnownLog({log}, end), end.last_step);
  return end;
}

/// A run's copy of its model keeps the first duration. Its run.json has the present one.
void fit_to_stored_run(Request& request) {
  const auto sets_duration = [](const std::string& text) {
    return text.starts_with("simulation.duration_ms");
  };
  if (std::ranges::any_of(request.overrides.assignments, sets_duration) ||
      request.options.contains("duration"))
    return;
  const Path file = std::filesystem::absolute(request.model_file.value()).lexically_normal();
  const Path folder = file.parent_path().parent_path();
  if (file != model_folder(folder) / model_name) return;
  const std::optional<Manifest> stored = readable_manifest(folder);
  if (!stored || (stored->has_changes() && !stored->script_end)) return;  // Its log tells.
  if (stored->options.contains("duration"))
    request.options.emplace("duration", stored->options.at("duration"));
}

}  // namespace

int simulate_reference(Request request) {
  request.options.emplace("threads", "1");
  fit_to_stored_run(request);
  const std::optional<Path> log = request.changes;
  const sim::LogPlace end = log ? fit_to_log(*log, request) : sim::LogPlace();
  const std::string resume = fmt::format("{} resume {}", request.program, shell_word(request.folder));
  Session session(std::move(request), {.role = Role::rank, .command = random_id(), .resume_command = resume},
                  true);
  session.agree();
  if (log)
    copy_log(*make_system_disk(), sim::KnownLog({*log}, end),
             model_folder(session.job().folder) / sim::change_log_name);
  const Report report = reference_report(session.job(), session.status());
  session.job().check_folder();
  write_report(session.job().folder, report);
  session.tell(outcome_of(ending_of(report)));
  return exit_finished;
}

}  // namespace spikemux::launch
