#include "launch/rank/monitor.hpp"

#include <fmt/format.h>

#include "launch/folder/files/model_copy.hpp"
#include "launch/folder/guards/broken_folder.hpp"
#include "launch/folder/guards/guarded_disk.hpp"
#include "launch/status/facts.hpp"
#include "spikemux/record.hpp"

namespace spikemux::launch {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr Duration refresh_period = 100ms;
/// Nothing is lost by stopping during the build, so only a short one is seen through.
constexpr Duration patience_while_building = 2s;
constexpr Duration patience_with_disk = 5s;
constexpr Duration patience_after_failure = 15s;
/// Its peers name the rank as silent by then.
constexpr Duration longest_lack_of_service = 1s;
/// On a slow network ranks are named late. The launchers must not wait for that.
constexpr Duration longest_unexplained_wait = 3s;
/// A rank is named about a second after its last sign. One that is named only for a moment costs no save.
constexpr Duration missing_for_good = patience_with_missing_ranks - 2s;

/// A folder that cannot be read is for the run to report.
Step saved_step_in(const Path& folder) {
  try {
    return last_saved_step(*make_system_disk(), folder);
  } catch (const std::exception&) {
    return 0;
  }
}

}  // namespace

Monitor::Monitor(Communicator& communicator, const Job& job, StatusFile& status, RankNotes& notes,
                 Binding& binding, Progress progress, EndNow end_now, MissingRanks::IsStarved is_starved)
    : communicator_(communicator),
      job_(job),
      status_(status),
      notes_(notes),
      binding_(binding),
      progress_(progress),
      end_now_(std::move(end_now)),
      missing_ranks_(std::move(is_starved)) {
  take_signal(0s);
  thread_ = std::jthread([this](const std::stop_token& end) {
    while (!end.stop_requested()) watch();
  });
}

Monitor::~Monitor() { signals_.wake(); }

void Monitor::stop_watching() {
  thread_.request_stop();
  signals_.wake();
  thread_.join();
}

void Monitor::finish(const Outcome& outcome) {
  stop_watching();
  vitals_watch_.flush();
  refresh_status();
  publish(outcome, status_);
  outbox_.flush();
}

void Monitor::on_join() {
  is_ahead_ = false;
  const bool is_first = notes_.joined.exchange(communicator_.liveness().epoch) == 0;
  if (is_first && speaks_for_machine(communicator_.rank(), communicator_.machines(), {}))
    job_.on_first_join();
}

void Monitor::on_ahead(Step step) {
  is_ahead_ = true;
  progress_.tell_of_going_ahead(step, outbox_);
  interval_began_ = Clock::now();
}

void Monitor::on_start(Step step) {
  is_ahead_ = false;
  const Epoch epoch = notes_.joined;
  const bool is_first = notes_.started.exchange(epoch) == 0;
  const bool speaks = speaks_for_machine(communicator_.rank(), communicator_.machines(), {});
  if (speaks && is_first) job_.on_first_start();
  if (epoch != simulates_in_) check_terms_on_disk();
  // Only ranks that have joined all others know that theirs is the newest generation, unless they have slept
  // since.
  if (!started_ && speaks && saved_step_in(job_.folder) <= step && !job_.has_gone_on_since(epoch)) {
    if (speaks_for_folder()) remove_drafts_of_report(job_.folder);
    if (!notes_.has_reported) remove_report(job_.folder, *make_guarded_disk(job_.folder, job_.check_folder));
  }
  first_step_ = step;
  on_saved(step);
  state_start(step);
  simulates_in_ = epoch;
  if (started_.exchange(true) || step > 0) progress_.tell_of_start(step, outbox_);
  interval_began_ = Clock::now();
}

void Monitor::on_disks(Machine count) {
  notes_.has_other_disks = count > 1;
  if (!speaks_for_folder()) return;
  note_other_disks(job_.folder, count > 1 && job_.launchers.empty(),
                   *disk_watch_.watch(make_guarded_disk(job_.folder, job_.check_folder)));
}

void Monitor::check_terms_on_disk() {
  if (!notes_.has_other_disks || !speaks_for_folder()) return;
  job_.check_folder();
  // A script would end if its own machine left, so mend_scripts_model() has checked that one.
  if (communicator_.rank() != 0 || !job_.is_served)
    disk_watch_.during("read", model_folder(job_.folder), job_.model.on_unreadable_edges);
  disk_watch_.during("check", manifest_file(job_.folder), [this] {
    if (!readable_manifest(job_.folder))
      write_manifest(job_.folder, job_.manifest, *make_guarded_disk(job_.folder, job_.check_folder));
  });
}

/// For what one rank can do for all that share its folder.
bool Monitor::speaks_for_folder() const {
  const Rank rank = communicator_.rank();
  return rank == 0 || (notes_.has_other_disks && speaks_for_machine(rank, communicator_.machines(), {}));
}

void Monitor::on_interval(Interval /*interval*/) {
  const TimePoint now = Clock::now();
  notes_.intervals.store(notes_.intervals.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
  interval_times_.add(now - std::exchange(interval_began_, now));
}

void Monitor::on_vitals(const sim::Vitals& vitals, const sim::Model& model) {
  vitals_watch_.take(vitals, model);
  if (speaks_for_folder()) vitals_watch_.store(vitals);
  has_run_away_ = vitals_watch_.has_run_away();
  if (has_run_away_) keep_stopping();
}

void Monitor::recall_vitals(const sim::Engine& engine) {
  vitals_watch_.recall(engine);
  if (vitals_watch_.has_run_away()) keep_stopping();
}

void Monitor::on_saved(Step step) {
  saved_step_ = step;
  if (step > first_step_) state_save();
}

void Monitor::on_notice(const std::string& text) { outbox_.post(text); }

void Monitor::on_failure(const std::exception& error) {
  if (dynamic_cast<const DiskError*>(&error) == nullptr || !is_disk_dispensable()) return;
  const std::lock_guard lock(leaving_);
  stop_watching();
  leave_for(error);
}

void Monitor::leave_for(const std::exception& error) {
  end_with(outcome_of(
      Fault(fmt::format("{}; this machine leaves, so that the others can evict it", error.what()))));
}

// A slow disk is nothing to tell of while the simulation goes on beside it.
void Monitor::look_at_disk() {
  const TimePoint now = Clock::now();
  // Intervals ahead of a recovery wait for no save, and so tell nothing of the disk.
  if (const std::uint64_t seen = notes_.intervals; seen != std::exchange(intervals_seen_, seen) && !is_ahead_)
    advanced_at_ = now;
  const DiskWatch::Wait wait = disk_watch_.longest_wait();
  const Duration awake = std::min<Duration>(now - std::exchange(looked_at_disk_, now), 1s);
  waited_for_disk_ = std::min(wait.lasted, waited_for_disk_ + awake);
  stands_for_disk_ = std::min(waited_for_disk_, now - advanced_at_) > patience_with_disk;
  if (!stands_for_disk_) {
    if (next_word_of_disk_.reset()) mention("the disk has answered");
    return;
  }
  const std::string waited = time_text(waited_for_disk_);
  const bool gives_up = waited_for_disk_ > job_.settings.progress_timeout;
  // A process cannot end while the kernel holds one of its threads, so this may be the last word for long.
  if (gives_up || next_word_of_disk_.due(waited_for_disk_))
    mention(fmt::format("waiting for the disk to {}, {} so far{}", wait.what, waited,
                        gives_up ? "; giving up" : ""));
  if (!gives_up) return;
  const DiskError error(fmt::format("the disk hangs: it could not {} in {}", wait.what, waited));
  if (is_disk_dispensable()) leave_for(error);
  communicator_.abort(exit_resumable, error.what());
  end_with(outcome_of(error));
}

void Monitor::look_at_witness() {
  const WitnessWatch::Wait wait = witness_watch_.wait();
  status_.status().witness_away = wait.why;
  const Duration waited = Clock::now() - wait.began;
  if (wait.why.empty()) {
    next_word_of_witness_.reset();
  } else if (next_word_of_witness_.due(waited)) {
    mention("waiting for the run's witness: " + wait.why);
  }
}

void Monitor::watch() {
  look_at_disk();
  look_at_witness();
  const Liveness liveness = refresh_status();
  outbox_.try_again();
  progress_.update(status_.status(), liveness.waited, Clock::now(), vitals_watch_.summary());
  if (liveness.datagrams_blocked && !std::exchange(has_told_of_datagrams_, true)) {
    progress_.tell_of_blocked_datagrams();
  }
  binding_.review(Clock::now());
  give_up_if_stuck(liveness);
  give_up_if_failed(liveness);
  take_signal(refresh_period);
}

void Monitor::take_signal(Duration limit) {
  if (const auto signal = signals_.wait(limit)) notes_.ask_to_stop(stop_for(*signal));
  if (!signalled_at_ && user_wants_stop()) signalled_at_ = Clock::now();
}

Liveness Monitor::refresh_status() {
  ProcessStatus& status = status_.status();
  status.state = started_ ? State::running : State::building;
  Liveness liveness = communicator_.liveness();
  status.epoch = liveness.epoch;
  status.last_saved_step = saved_step_;
  const bool is_held_up = liveness.done_step == 0 || !liveness.waiting_for.empty();  // 0 in a recovery
  status.done_step = is_held_up ? step_while_held_up(liveness) : liveness.done_step;
  status.waiting_for = liveness.waiting_for;
  const bool is_usual = is_usual_wait(liveness, status.state, progress_.last_step());
  if (is_usual) status.waiting_for.clear();
  std::sort(status.waiting_for.begin(), status.waiting_for.end());
  // In a recovery, this machine may not yet know the last save. The done step falls before the epoch changes.
  if (liveness.done_step > 0) advanced_in_ = liveness.epoch;
  const bool is_recovering =
      liveness.epoch != simulates_in_ || (liveness.done_step == 0 && advanced_in_ == liveness.epoch);
  if (stands_for_disk_ && status.waiting_for.empty()) status.waiting_for = {communicator_.rank()};
  const bool awaits_witness = !status.witness_away.empty();
  if (stands_for_disk_ || awaits_witness || (started_ && is_recovering)) status.state = State::waiting;
  if (user_wants_stop()) state_request_to_stop();
  if (!status.waiting_for.empty())
    state_wait(liveness.own_view.empty() ? status.waiting_for : liveness.own_view);
  // A rank is known to be starved only once its signs cease, and this thread may be the only one with a core.
  if (liveness.unserved < longest_lack_of_service) {
    speaks_for_folder() ? status_.refresh() : status_.refresh_sparingly();
    notes_.last_sign = Clock::now();
  }
  notes_.done_step = status.done_step;
  if (status.last_saved_step > 0) notes_.saved_step = status.last_saved_step;  // or a predecessor knew more
  // Any other machine would wait for the witness as well, so this one must not be evicted for it.
  notes_.has_held_up = awaits_witness ? Duration() : liveness.has_held_up;
  const bool is_long_wait = !is_usual && liveness.waited >= longest_unexplained_wait;
  notes_.waited = is_long_wait || !status.waiting_for.empty() ? liveness.waited : Duration();
  notes_.misses_others = !liveness.waiting_for.empty() && !liveness.are_only_slow;
  notes_.unreachable = liveness.unreachable ? communicator_.machines().of(*liveness.unreachable) + 1 : 0;
  return liveness;
}

/// `status` shows no step below its folder's last save, so the machines agree only if all know the highest.
/// A folder can be ahead of its ranks, which hear of a save between two intervals.
Step Monitor::step_while_held_up(const Liveness& liveness) {
  Step saved = status_.status().last_saved_step;
  if (speaks_for_machine(communicator_.rank(), communicator_.machines(), liveness.waiting_for)) {
    // The look may sync, which must not hold up the signs of life.
    if (!folders_step_.valid() && Clock::now() > next_look_at_folder_) {
      std::packaged_task look([folder = job_.folder] { return saved_step_in(folder); });
      folders_step_ = look.get_future();
      std::thread(std::move(look)).detach();  // With std::async, a hung disk would hold up this rank's end.
      next_look_at_folder_ = Clock::now() + (started_ ? 4 : 40) * refresh_period;
    }
    if (folders_step_.valid() && folders_step_.wait_for(refresh_period) != std::future_status::timeout)
      saved = std::max(saved, folders_step_.get());
  }
  communicator_.share_saved_step(saved);
  return std::max({liveness.done_step, liveness.saved_step, saved});
}

void Monitor::give_up_if_stuck(const Liveness& liveness) {
  const TimePoint now = Clock::now();
  if (!signalled_at_) return;
  const Duration absence = missing_ranks_.longest_absence(
      liveness.are_only_slow ? std::span<const Rank>() : liveness.waiting_for, now);
  const Duration asked = now - *signalled_at_;
  if (!status_.status().waiting_for.empty() &&
      speaks_for_machine(communicator_.rank(), communicator_.machines(), liveness.waiting_for) &&
      !std::exchange(has_told_of_stop_, true)) {
    outbox_.post("asked to stop, but the last save needs " +
                 name_ranks(status_.status().waiting_for, communicator_.machines()));
  }
  Outcome outcome;
  // A run that is ahead of its recovery would meet the same runaway at each resume.
  if (!started_ && !has_run_away_ && asked > patience_while_building) {
    outcome = outcome_of(Interrupted("while building"));
  } else if (notes_.stop == Stop::urgent && absence > missing_for_good &&
             std::min(asked, liveness.waited) > patience_with_missing_ranks) {
    outcome = outcome_of(GaveUpSaving(name_ranks(status_.status().waiting_for, communicator_.machines())));
  } else {
    return;
  }
  communicator_.abort(outcome.exit_status, outcome.message);
  end_with(outcome);
}

/// Neither a build nor a wait for the disk makes a call that would tell it that the run is over. Nor
/// does a look at a folder that could be the witness, if that hangs.
void Monitor::give_up_if_failed(const Liveness& liveness) {
  if (!liveness.failed) return;
  if (!failed_at_) failed_at_ = Clock::now();
  const auto is_stuck = [&] {
    return building_ || stands_for_disk_ || Clock::now() - *failed_at_ > patience_after_failure;
  };
  if (!is_stuck()) return;
  try {
    communicator_.join();
  } catch (const std::exception& why) {
    if (is_stuck()) end_with(outcome_of(why));
  }
}

void Monitor::end_with(const Outcome& outcome) {
  publish(outcome, status_);
  outbox_.flush();
  end_now_(outcome);
}

}  // namespace spikemux::launch
