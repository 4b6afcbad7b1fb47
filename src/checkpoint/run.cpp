#include "spikemux/run.hpp"

#include <fmt/format.h>

#include <cstdint>
#include <utility>

#include "checkpoint/call.hpp"
#include "checkpoint/epoch/failure.hpp"
#include "checkpoint/epoch/mark.hpp"
#include "checkpoint/interval_loop.hpp"
#include "checkpoint/moving/live_move.hpp"
#include "checkpoint/recovery/branch_start.hpp"
#include "checkpoint/recovery/going_ahead.hpp"
#include "checkpoint/recovery/kept_mending.hpp"
#include "checkpoint/recovery/origin.hpp"
#include "checkpoint/saving/keeping.hpp"
#include "checkpoint/witness/run_witness.hpp"

namespace spikemux {

using namespace checkpoint;

namespace {

void check_options(const RunOptions& options, const Communicator& communicator) {
  if (options.folder.empty()) throw UsageError("a run needs a folder");
  if (options.interval_steps == 0) throw UsageError("an interval has at least one step");
  if (options.placement.processes() != communicator.size()) {
    throw UsageError(fmt::format("the placement is for {} processes, and the run has {}",
                                 options.placement.processes(), communicator.size()));
  }
  if (const std::size_t listed = communicator.machines().count() + options.left_out.size();
      !options.racks.empty() && options.racks.size() != listed) {
    throw InputError(
        fmt::format("the racks are named for {} machines, but the list has {}; name one for each, or none",
                    options.racks.size(), listed));
  }
  if (options.record.check_period.count() <= 0 || options.record.check_bytes_per_second == 0)
    throw UsageError("the record's checks need a period and a rate");
  if (options.last_step > max_step) {
    throw InputError(fmt::format("{} steps are more than {}", options.last_step, max_step));
  }
}

/// One call of run(): epoch after epoch, until one reaches the end.
class Runner {
 public:
  Runner(Simulation& simulation, Communicator& communicator, Disk& disk, const RunOptions& options,
         RunObserver& observer, RunWitness& witness)
      : simulation_(simulation),
        communicator_(communicator),
        budget_(disk, options.folder, options.disk_budget),
        disk_(budget_),
        options_(options),
        observer_(observer),
        witness_(witness),
        called_(communicator.scheduler().now()),
        call_(communicator, disk, options),
        recovery_{disk_, budget_} {
    recovery_.last_step = options.last_step;
    recovery_.may_recompute = options.may_recompute;
    recovery_.accepts_lost_steps = options.accepts_lost_steps;
    recovery_.needs_final_state = options.needs_final_state;
    recovery_.checkpoints = options.checkpoints;
    recovery_.reported = mark_of_earlier_call();
  }

  RunResult run() {
    for (;;) {
      std::optional<Damage> damage;
      std::optional<StepPassed> passed;  // No collective may wait inside a handler.
      try {
        return run_epoch();
      } catch (const EpochEnded&) {
      } catch (const Damage& found) {
        damage = found;
      } catch (const StepPassed& found) {
        passed = found;
      }
      if (passed) {
        call_.end_with(*passed);
        throw StepPassed(*passed);
      }
      if (damage) distrust(*damage);
      if (LiveMove* move = simulation_.live_move()) move->impl().give_up();
      recovery_.recoveries = so_far_.result.recoveries + 1;
      if (so_far_.first_interval) recovery_.reported.saved = so_far_.result.last_saved_step;
      observer_.on_rollback();
    }
  }

 private:
  /// A disk that spoils every file written to it must not make the run go round in circles.
  static constexpr int max_damages_without_progress = 8;

  /// An application calls run() again if the epoch ends while it leaves.
  Mark mark_of_earlier_call() {
    const Epoch joined = communicator_.liveness().epoch;
    if (joined == 0 || !is_first_on_machine(communicator_)) return {};
    const Mark mark = newest_mark(disk_, options_.folder).value_or(Mark());
    return mark.epoch == joined ? Mark{.epoch = joined, .saved = mark.saved} : Mark();
  }

  RunResult run_epoch() {
    Context context = join();
    context.called_for = options_.last_step;
    context.record_policy = options_.record;
    recovery_.taken_back = simulation_.taken_back();
    context.sources_grow = simulation_.growing_sources().has_value();
    LiveMove* const move = simulation_.live_move();
    context.follows_live_move = move != nullptr && move->impl().has_stopped();
    recovery_.passes_early_end = so_far_.passes_early_end;
    StartingPoint start;
    std::optional<IntervalLoop> loop;
    std::optional<TimePoint> went_ahead;
    const auto make_loop = [&] {
      loop.emplace(context, start, simulation_, options_, observer_, so_far_, budget_);
    };
    recover_or_refuse(context, start, [&](const std::function<bool()>& has_copied) {
      if (!loop) {
        went_ahead = communicator_.scheduler().now();
        make_loop();
        observer_.on_ahead(start.step);
      }
      loop->go_ahead(has_copied);
    });
    recovery_.reported.epoch = context.epoch;
    recovery_.accepts_lost_steps = false;  // The user has not accepted later losses.
    witness_.on_recovered();
    observer_.on_disks(context.sites.count());
    announce(start, went_ahead.value_or(communicator_.scheduler().now()));
    if (!loop) make_loop();
    Counts counts = loop->run();
    loop.reset();
    call_.end();
    RunResult result = so_far_.result;
    result.recorded_spikes = counts.recorded_spikes;
    result.record_digest = counts.record_digest;
    result.sample_digest = counts.sample_digest.value();
    result.totals = std::move(counts.totals);
    return result;
  }

  void recover_or_refuse(Context& context, StartingPoint& start, const GoAhead& go_ahead) try {
    find_sites(context, options_.left_out, options_.racks);
    budget_.leave_to_leader(context);
    find_broken_folders(context, recovery_.distrusted);
    NoticesUnlessOvertaken notices(context, observer_);
    refuse_other_runs(context, model_);
    witness_.consult(context, recovery_.reported.epoch);
    // The user's word holds only for this recovery, which must therefore find all that is lost.
    if (witness_.accepts_loss()) context.record_policy.newest_bytes = ~std::uint64_t{0};
    // A folder that machines share is read sooner by all of them than by a job of its leader.
    context.puts_off_stripes = options_.checkpoints.longest_wait_for_copies && recovery_.distrusted.empty() &&
                               context.sites.count() == communicator_.machines().count();
    remove_unsaved_start(context, model_, origins_step_);
    recover(context, simulation_, recovery_, notices, start, go_ahead);
    if (!context.follows_live_move) restore_kept_steps(context, start, notices, go_ahead);
  } catch (const Error& error) {
    const bool is_refused = exit_status_of(error) == exit_status_of(InputError(""));  // here, or by a peer
    if (is_refused) remove_probe(context);  // so the folder stays as it was
    std::rethrow_exception(unless_overtaken(context, std::current_exception()));
  }

  void restore_kept_steps(const Context& context, StartingPoint& start, RunObserver& notices,
                          const GoAhead& go_ahead) {
    const Path kept = kept_folder(context.folder, 0).parent_path();
    // Otherwise another user's branch might make it first.
    if (options_.checkpoints.keep_period > 0 && context.leads()) disk_.make_folder(kept);
    const bool is_due = start.checkpoint && is_kept_step(options_, start.saved);
    if (!is_due && !start.has_kept_folders) return;
    work_beside_intervals(context, start, recovery_, notices, go_ahead,
                          [&](const Context& its_context, RunObserver& observer, SendingPace* pace) {
                            start.kept = mend_kept_steps(its_context, start.checkpoint,
                                                         options_.checkpoints.keep_period, is_due,
                                                         recovery_.distrusted, observer, pace);
                          });
    // They were mended under their old names.
    std::erase_if(recovery_.distrusted,
                  [&](const Path& file) { return file.native().starts_with(kept.native()); });
  }

  Context join() {
    const Epoch epoch = call_.join(witness_.newest_epoch());
    // All other files are read anew.
    disk_.forget_all_but([&](const Path& file) { return recovery_.distrusted.contains(file); });
    const TimePoint joined = communicator_.scheduler().now();
    model_ = simulation_.connect();
    if (so_far_.build == Duration()) so_far_.build = communicator_.scheduler().now() - joined;
    const Placement placement = simulation_.placement().value_or(options_.placement);
    std::optional<Origin> origin;
    if (options_.origin) {
      const Origin found = find_origin(communicator_, disk_, *options_.origin);
      origins_step_ = found.step;
      origin = origin_as_begun(communicator_, disk_, options_, found, model_);
    }
    call_.compare(model_, placement, origin ? origin->step : 0);
    if (origin && origin->step > options_.last_step) {
      throw InputError(
          fmt::format("a branch from step {} cannot end at step {}", origin->step, options_.last_step));
    }
    return {communicator_,
            disk_,
            options_.folder,
            placement,
            epoch,
            stored_digest(model_, origin),
            communicator_.machines(),
            origin,
            options_.label,
            options_.id};
  }

  void announce(const StartingPoint& start, TimePoint first_interval) {
    RunResult& result = so_far_.result;
    const Step step = start.repeats_from ? start.saved : start.step;
    so_far_.unsaved_since = first_interval;
    if (!so_far_.first_interval) {
      so_far_.first_interval = so_far_.unsaved_since;
      result.first_step = step;
      result.start = so_far_.unsaved_since - called_;
    }
    result.recoveries = start.recoveries;
    result.replay += start.replay;
    result.replayed_steps = start.replayed_steps;
    result.last_saved_step = start.saved;
    observer_.on_start(step);
    if (start.saved > 0) observer_.on_saved(start.saved);
  }

  void distrust(const Damage& damage) {
    const Step saved = so_far_.result.last_saved_step;
    damages_ = saved > std::exchange(saved_at_damage_, saved) ? 1 : damages_ + 1;
    if (damages_ > max_damages_without_progress) {
      throw DiskError(fmt::format("the disk keeps spoiling files; the last: {}", damage.what()));
    }
    // An origin that goes on merges its segments.
    const bool was_merged = options_.origin &&
                            damage.file.parent_path() == record_in(options_.origin->folder) &&
                            has_vanished(disk_, damage.file);
    if (!was_merged) observer_.on_notice(damage.what());
    recovery_.distrusted.insert(damage.file);
    recovery_.distrusted.insert(damage.further.begin(), damage.further.end());
    communicator_.end_epoch();
  }

  Simulation& simulation_;
  Communicator& communicator_;
  BudgetedDisk budget_;
  NotingDisk disk_;
  const RunOptions& options_;

  RunObserver& observer_;
  RunWitness& witness_;
  TimePoint called_;
  Call call_;
  Digest model_ = 0;       // from this epoch's connect()
  Step origins_step_ = 0;  // as this epoch has found it
  RecoveryOptions recovery_;
  RunSoFar so_far_;
  int damages_ = 0;
  Step saved_at_damage_ = 0;
};

}  // namespace

RunResult run(Simulation& simulation, Communicator& communicator, Disk& disk, const RunOptions& options,
              RunObserver& observer) {
  // It waits for a call of the witness that hangs, so the peers must hear of an error first.
  RunWitness witness(communicator, options, observer);
  std::exception_ptr error;
  try {
    check_options(options, communicator);
    return Runner(simulation, communicator, disk, options, observer, witness).run();
  } catch (const StepPassed&) {
    throw;
  } catch (...) {
    error = std::current_exception();
  }
  spread_failure(communicator, error);
  std::rethrow_exception(error);
}

}  // namespace spikemux
