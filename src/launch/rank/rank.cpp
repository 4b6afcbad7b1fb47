#include "launch/rank/rank.hpp"

#include <fmt/format.h>

#include "launch/conversion/earlier_report.hpp"
#include "launch/folder/checks/finish.hpp"
#include "launch/folder/checks/identity.hpp"
#include "launch/folder/checks/label.hpp"
#include "launch/folder/files/model_copy.hpp"
#include "launch/folder/files/syncing.hpp"
#include "launch/folder/guards/guarded_disk.hpp"
#include "launch/rank/balanced_engine.hpp"
#include "launch/rank/learning_report.hpp"
#include "launch/rank/rank_workers.hpp"
#include "launch/rank/report.hpp"
#include "launch/rank/steered_engine.hpp"
#include "launch/rank/storage_report.hpp"
#include "launch/system/files.hpp"
#include "spikemux/trace.hpp"

namespace spikemux::launch {
namespace {

/// `again` went on from `first` after a move, or repeated its ending.
RunResult with_times_of(const RunResult& first, RunResult again) {
  again.first_step = first.first_step;
  // A move counts as simulating, so that the real-time factor pays for it.
  if (!first.finished && again.last_step > first.last_step) {
    again.simulate += first.final_save + again.start;
  } else {
    again.final_save += first.final_save;
  }
  again.simulate += first.simulate;
  again.start = first.start;
  again.checkpoint += first.checkpoint;
  again.saving_cost += first.saving_cost;
  again.replay += first.replay;
  again.whole_checkpoints += first.whole_checkpoints;
  again.brief_checkpoints += first.brief_checkpoints;
  again.bases += first.bases;
  again.longest_unsaved = std::max(again.longest_unsaved, first.longest_unsaved);
  return again;
}

class RankRun {
 public:
  RankRun(const Job& job, const RankContext& context)
      : job_(job),
        context_(context),
        communicator_(context.transport, *scheduler_,
                      {agreement_digest(job.manifest), job.settings.routing, job.settings.timeout,
                       job.settings.progress_timeout, job.launchers,
                       job.settings.traced_intervals > 0 ? &trace_ : nullptr, nullptr, !job.can_evict,
                       [this](const std::exception& error) { monitor_.on_failure(error); }}),
        monitor_(communicator_, job, context.status, context.notes, binding_,
                 Progress(job.model, communicator_.machines(), communicator_.rank(), context.shows_progress),
                 context.end_now, context.is_starved) {}

  Outcome run() {
    monitor_.disk_watch().during("write", job_.folder / "status", context_.open_status);
    Outcome outcome = build_and_simulate();
    monitor_.finish(outcome);  // now, since closing the links to a silent peer takes a while
    return outcome;
  }

 private:
  Outcome build_and_simulate() {
    try {
      if (speaks_for_machine(communicator_.rank(), communicator_.machines(), {})) sync_terms_or_fetch_them();
      workers_.emplace(job_.settings, communicator_.machines().count(), context_.cores.workers(),
                       context_.cores.of(context_.core_share), binding_, [this](const std::string& text) {
                         monitor_.on_notice(fmt::format("rank {} {}", communicator_.rank(), text));
                       });
      engine_ = job_.manifest.has_changes()
                    ? &steered_.emplace(job_, communicator_, *workers_, monitor_).balanced()
                    : &plain_.emplace(job_, communicator_, *workers_, monitor_);
      while (!simulate_and_leave()) continue;
    } catch (const std::exception& error) {
      // Once the report is there, all results are safe, and only the farewell failed.
      if (!ending_) return fail(error);
    }
    return outcome_of(*ending_);
  }

  void sync_terms_or_fetch_them() try {
    sync_terms(*disk_, job_.folder, job_.manifest);
  } catch (const DiskError&) {
    if (context_.notes.has_other_disks) try {
        job_.check_folder();
        // If the model is the cause, the machine rejoins, and gets it from another disk.
        monitor_.disk_watch().during("read", model_folder(job_.folder), job_.model.on_unreadable_edges);
      } catch (const DamagedModelCopy&) {  // It cannot rejoin, so the disk's error counts.
      }
    throw;
  }

  /// False after a stop for a move, or if a process was replaced during the last steps. Its successor starts
  /// with run(), so all must.
  bool simulate_and_leave() try {
    const Consent consent = context_.notes.started == 0 ? job_.consent : Consent();
    RunOptions options{job_.folder,
                       job_.settings.engine.placement(job_.model, communicator_.size()),
                       job_.model.interval_steps,
                       job_.model.last_step,
                       checkpoint_policy(job_.settings, job_.model.step_ms),
                       origin_to_load(job_.manifest),
                       job_.evicted.empty() || consent.lost_steps,
                       label_of(job_.manifest),
                       consent.lost_steps,
                       /*needs_final_state=*/false,
                       job_.witness,
                       job_.manifest.run};
    if (!sim::can_replay(job_.model)) options.checkpoints.replayable = CheckpointPolicy::Replayable::copied;
    // A script's logs are put right only at the end of a recovery.
    if (!steered_) options.checkpoints.longest_wait_for_copies = std::chrono::seconds(2);
    options.checkpoints.has_spares = job_.settings.spares > 0;
    options.left_out = job_.evicted;
    options.racks = job_.settings.racks;
    options.witness.accepts_missing_disks = consent.missing_disks;
    options.witness.accepts_new_witness = consent.new_witness;
    options.witness.key = job_.manifest.witness_key;
    options.witness.memory = job_.memory.get();
    options.disk_budget = job_.settings.disk_budget;
    options.witness.open = [this](const std::string& address, std::uint64_t key) {
      return monitor_.witness_watch().watch(job_.witness.open(address, key), address);
    };
    if (steered_) steered_->adjust(options);
    Simulation& simulation = steered_ ? static_cast<Simulation&>(*steered_) : *engine_;
    RunResult result = spikemux::run(simulation, communicator_, *disk_, options, monitor_);
    if (!result_) result.start -= std::min(result.start, engine_->build_time());
    result_ = result_ ? with_times_of(*result_, result) : result;
    if (!result.finished && !user_wants_stop()) {
      engine_->change_workers();
      return false;
    }
    if (!result.finished) monitor_.keep_stopping();
    job_.check_folder();
    if (result.finished && communicator_.rank() == 0) check_beside_record(job_.folder, job_.manifest);
    if (result.finished && communicator_.rank() != 0) monitor_.check_terms_on_disk();
    Report report =
        gather_report(communicator_, job_.model, steered_ ? steered_->options() : job_.manifest.options,
                      {*result_, engine_->stats(), engine_->build_time(), communicator_.traffic(),
                       monitor_.interval_times(), workers_->size(), binding_.holds()},
                      *engine_);
    if (!job_.manifest.earlier_results.empty()) report["earlier_results"] = job_.manifest.earlier_results;
    if (steered_) report["neurons"] = steered_->growing_sources().value();
    report["transport"] = context_.transport.name();
    add_learning(report, communicator_, *engine_, *result_);
    add_storage(report, communicator_, monitor_.disk_watch());
    if (job_.settings.traced_intervals > 0) write_trace();
    job_.check_folder();
    if (speaks_for_machine(communicator_.rank(), communicator_.machines(), {}))
      monitor_.disk_watch().during("write", report_file(job_.folder), [&] {
        conversion::add_earlier_weights_digest(job_.folder, report);
        write_report(job_.folder, report, [&] {
          job_.check_folder();
          return job_.has_gone_on_since(communicator_.liveness().epoch);
        });
      });
    context_.notes.has_reported = true;
    communicator_.barrier(Channel::main);  // so that a failed write fails the run everywhere
    ending_ = ending_of(report);
    communicator_.allow_departures();
    communicator_.leave();
    return true;
  } catch (const EpochEnded&) {
    return false;
  }

  /// Collective.
  bool user_wants_stop() {
    return all_reduce(communicator_, Channel::main, {monitor_.user_wants_stop() ? 1U : 0U},
                      Reduction::max)[0] != 0;
  }

  /// Collective.
  void write_trace() {
    const std::string json = trace_.gather(communicator_);
    job_.check_folder();
    if (communicator_.rank() == 0) replace_file(job_.folder / "trace.json", json);
  }

  Outcome fail(const std::exception& error) {
    monitor_.on_failure(error);
    Outcome outcome = outcome_of(error);
    if (outcome.first_hand) communicator_.abort(outcome.exit_status, outcome.message);
    if (const auto* timeout = dynamic_cast<const PeerTimeout*>(&error)) {  // every rank gets this one
      outcome.first_hand = speaks_for_machine(communicator_.rank(), communicator_.machines(), timeout->ranks);
    }
    return outcome;
  }

  const Job& job_;
  const RankContext& context_;
  std::unique_ptr<Scheduler> scheduler_ = make_system_scheduler();
  Trace trace_{*scheduler_, job_.settings.traced_intervals};
  Communicator communicator_;  // before the build, so that it answers peers meanwhile
  Binding binding_{context_.cores.of(context_.core_share)};
  Monitor monitor_;
  std::unique_ptr<Disk> disk_ = monitor_.disk_watch().watch(make_guarded_disk(
      job_.folder, job_.check_folder, job_.on_failed_creation, &monitor_.disk_watch().metadata_calls));
  std::optional<RankWorkers> workers_;
  std::optional<BalancedEngine> plain_;
  std::optional<SteeredEngine> steered_;
  BalancedEngine* engine_ = nullptr;  // of one of those two
  std::optional<RunResult> result_;
  std::optional<Ending> ending_;
};

}  // namespace

Outcome run_rank(const Job& job, const RankContext& context) { return RankRun(job, context).run(); }

}  // namespace spikemux::launch
