#include "checkpoint/interval_loop.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "checkpoint/epoch/collectives.hpp"
#include "checkpoint/epoch/failure.hpp"
#include "checkpoint/recovery/final_check.hpp"
#include "checkpoint/recovery/kept_mending.hpp"
#include "checkpoint/recovery/record_fit.hpp"
#include "checkpoint/saving/commit.hpp"
#include "checkpoint/saving/keeping.hpp"
#include "exchange/group/buffers.hpp"
#include "exchange/group/member.hpp"

namespace spikemux::checkpoint {
namespace {

using When = CheckpointPolicy::When;
using Form = FormChoice::Form;

/// What a process may record while it is ahead of a recovery.
constexpr std::size_t most_held_bytes = 128 << 20;
/// In the record.
constexpr std::size_t usual_spike_bytes = 2;

enum Vote : std::uint32_t {
  vote_stop = 1,
  vote_spill = 2,    // hand the recorded spikes to the background
  vote_not_yet = 4,  // a veto, so that the process with the dearest checkpoints sets their pace
  // Each process casts one of these, so that no ballot passes for a tally.
  vote_of_first = 8,
  vote_of_others = 16,
  vote_may_end = 32,     // the run has ended here before, without warning
  vote_overdue = 64,     // wait for the save that is under way
  vote_copying = 128,    // a veto, so that all end the recovery together
  vote_far_ahead = 256,  // of a recovery, in memory for the record or in time
};

/// What every tally has.
std::uint32_t roll_call_of(Communicator& communicator) {
  const bool has_others =
      communicator.size() > 1 && communicator.impl().member.options().stand_ins == nullptr;
  return has_others ? vote_of_first | vote_of_others : 0;
}

std::uint64_t period_steps_of(const RunOptions& options) {
  const std::uint64_t interval = options.interval_steps;
  return std::max<std::uint64_t>(1, (options.checkpoints.period + interval - 1) / interval) * interval;
}

/// A process hands its recorded spikes on at this number: few enough for its memory, and in sum enough for a
/// segment of a few megabytes.
std::size_t spill_spikes_of(Rank processes) {
  return std::clamp<std::size_t>((4 << 20) / processes, 4 << 10, 256 << 10);
}

/// A run that logs writes whole checkpoints only where those are cheap or rare.
std::uint64_t usual_state_bytes(Simulation& simulation, bool logs) {
  const std::uint64_t bytes = simulation.state_bytes();
  return logs ? bytes - std::min(bytes, simulation.replayer()->replayable_bytes()) : bytes;
}

std::string in_words(Duration time) {
  return time == std::chrono::minutes(2)
             ? "two minutes"
             : fmt::format("{:.0f} s", std::chrono::duration<double>(time).count());
}

/// All processes' samples together then fill a segment that is too large to be merged again.
std::size_t spill_samples_of(Rank processes) { return std::max<std::size_t>(480'000 / processes, 1 << 10); }

}  // namespace

IntervalLoop::IntervalLoop(const Context& context, StartingPoint& start, Simulation& simulation,
                           const RunOptions& options, RunObserver& observer, RunSoFar& so_far,
                           BudgetedDisk& budget)
    : context_(context),
      simulation_(simulation),
      options_(options),
      observer_(observer),
      so_far_(so_far),
      budget_(budget),
      scheduler_(context.communicator.scheduler()),
      start_(start),
      period_steps_(period_steps_of(options)),
      spill_spikes_(spill_spikes_of(context.communicator.size())),
      cadence_({scheduler_.now(), start.step}, usual_state_bytes(simulation, start.log.has_value()),
               start.log && bounds_recovery(options.checkpoints) ? longest_period(options.checkpoints)
                                                                 : Cadence::longest,
               shortest_period(options.checkpoints)),
      brief_bytes_(usual_state_bytes(simulation, start.log.has_value())),
      step_(start.step),
      cut_step_(start.step),
      checkpoint_step_(start.saved),
      follows_whole_(start.checkpoint && !start.checkpoint->is_brief),
      checkpoint_time_(scheduler_.now()),
      log_(std::move(start.log)) {
  if (log_) forms_.emplace(context, options.checkpoints, *simulation.replayer(), start, so_far.build);
  if (forms_ && step_ < last_step()) forms_->decide_on_laying(intervals_before_a_save(), brief_bytes_);
}

IntervalLoop::~IntervalLoop() { context_.communicator.impl().save_guard.set_rule({}); }

void IntervalLoop::go_ahead(const std::function<bool()>& has_copied) {
  const auto keeps_next = [&] { return is_kept_step(options_, next_interval().last); };
  const TimePoint deadline = scheduler_.now() + Cadence::longest;
  while (!has_stopped_ && step_ < last_step() && !keeps_next()) {
    Ballot ballot = cast_ballot();
    ballot.any |= vote_not_yet | (has_copied() ? 0U : vote_copying) |
                  (held_bytes_ < most_held_bytes && scheduler_.now() < deadline ? 0U : vote_far_ahead);
    const Ballot tally = simulate_interval(ballot);
    has_stopped_ = is_last(tally);
    if ((tally.any & vote_spill) != 0) {
      const SaveJob& job = held_cuts_.emplace_back(cut_record());
      held_bytes_ += job.samples.bytes + job.spikes.size() * sizeof(Spike);
    }
    if ((tally.any & (vote_copying | vote_far_ahead)) != vote_copying) return;
  }
}

Counts IntervalLoop::run() {
  saver_ = std::make_unique<Saver>(context_, start_);
  std::exception_ptr error;
  try {
    for (SaveJob& job : std::exchange(held_cuts_, {})) saver_->submit(std::move(job));
    while (!has_stopped_ && step_ < last_step() && advance()) {
    }
    const Counts counts = end();
    return start_.repeats_from ? repeat(*start_.repeats_from, counts) : counts;
  } catch (const DeliveriesWaiting&) {
    // Only advance() can deliver them. So it makes those steps again, this time with a warning.
    error = ends_unannounced_ ? go_back(context_, "the run has ended while deliveries were waiting")
                              : std::current_exception();
  } catch (...) {
    error = std::current_exception();
  }
  error = saver_->fail(error);
  report_saved();
  std::rethrow_exception(error);
}

Interval IntervalLoop::next_interval() const {
  const std::uint64_t boundary =
      (step_ / options_.interval_steps + std::uint64_t{1}) * options_.interval_steps;
  return {step_ + 1, static_cast<Step>(std::min<std::uint64_t>(boundary, last_step()))};
}

Ballot IntervalLoop::simulate_interval(const Ballot& ballot) {
  Interval interval = next_interval();
  context_.communicator.impl().save_guard.set_rule([this, step = interval.last](const Ballot& tally) {
    return is_laying() || step >= last_step() || (tally.any & (vote_stop | vote_may_end)) != 0 ||
           saves_at(step, tally);
  });
  const bool was_last = interval.last == last_step();
  const TimePoint began = forms_ ? scheduler_.now() : TimePoint();
  fired_.clear();
  if (log_) simulation_.replayer()->keep_since(log_->anchor());
  const Ballot tally = simulation_.advance(interval, ballot, fired_);
  record_.insert(record_.end(), fired_.begin(), fired_.end());
  group::shrink_after_burst(fired_);
  if (forms_) forms_->on_simulated(scheduler_.now() - began);
  if (const std::uint32_t cast = ballot.any | roll_call_of(context_.communicator); (tally.any & cast) != cast)
    throw UsageError("advance() must pass its ballot to the exchange, and return the tally");
  ends_unannounced_ = !was_last && interval.last >= last_step() && (tally.any & vote_may_end) == 0;
  if (ends_unannounced_) so_far_.before_sudden_end = step_;
  interval.last = std::min(interval.last, last_step());
  samples_.take_from(simulation_, interval);
  const TimePoint unlogged = forms_ ? scheduler_.now() : TimePoint();
  log_interval();
  if (forms_) logging_time_ += scheduler_.now() - unlogged;
  step_ = interval.last;
  observer_.on_interval(interval);
  return tally;
}

void IntervalLoop::log_interval() {
  const Replayer* const host = simulation_.replayer();
  if (host == nullptr || is_whole_forced_) return;
  if (host->can_replay()) {
    if (log_) log_->add(host->fired());
    if (next_log_) next_log_->add(host->fired());
    return;
  }
  is_whole_forced_ = true;
  cadence_.force_whole(simulation_.state_bytes());
  log_.reset();
  next_log_.reset();
  forms_.reset();
}

// The change may have made the state larger or smaller, so all is judged anew.
void IntervalLoop::begin_new_chain() {
  const CheckpointPolicy& policy = options_.checkpoints;
  if (!needs_log(context_, policy, simulation_.replayer())) return;
  const StartingPoint whole{.step = step_, .checkpoint = SavedCheckpoint{context_.id_at(step_)}};
  forms_.emplace(context_, policy, *simulation_.replayer(), whole, so_far_.build);
  log_.emplace(context_.placement, context_.rank(), step_);
  brief_bytes_ = usual_state_bytes(simulation_, true);
  if (bounds_recovery(policy)) cadence_.set_longest_period(longest_period(policy));
}

bool IntervalLoop::is_last(const Ballot& tally) const {
  return (tally.any & vote_stop) != 0 || step_ == last_step() || (start_.stays_saved != 0 && is_due(step_));
}

bool IntervalLoop::is_due(Step step) const {
  return start_.due != 0 && start_.due <= step && step - start_.due < options_.interval_steps;
}

bool IntervalLoop::saves_at(Step step, const Ballot& tally) const {
  const When when = options_.checkpoints.when;
  return is_due(step) || is_kept_step(options_, step) ||
         (when == When::periodic && step % period_steps_ == 0) ||
         (when == When::automatic && (tally.any & vote_not_yet) == 0);
}

bool IntervalLoop::keeps(Step step) const {
  return is_kept_step(options_, step) && !std::ranges::binary_search(start_.kept, step);
}

bool IntervalLoop::advance() {
  const Ballot tally = simulate_interval(cast_ballot());
  report_saved();
  if (is_last(tally)) return false;

  const bool saves = saves_at(step_, tally) || (forms_ && forms_->lays_last_link());
  if (!saves && !is_laying() && (tally.any & (vote_spill | vote_overdue)) == 0) return true;
  const TimePoint began = scheduler_.now();
  if (saves) {
    checkpoint();
    if (is_due(step_)) await_checkpoint();
    checkpoint_work_ = work_until(began);
  } else if (is_laying()) {
    lay_link();
  } else if ((tally.any & vote_overdue) != 0) {
    await_checkpoint();
  } else {
    saver_->submit(cut_record());
  }
  RunResult& result = so_far_.result;
  result.checkpoint += scheduler_.now() - began;
  sum_up_cost();
  return true;
}

/// Simulates a finished run's unsaved steps for the application's state. It records nothing, so the folder
/// stays finished however this ends. A stop saves the state, if that fits the record.
Counts IntervalLoop::repeat(Counts own, const Counts& finished) {
  log_.reset();
  forms_.reset();
  step_ = cut_step_ = start_.saved;
  const Digest before = own.digest_of_both();
  for (bool is_over = step_ >= last_step(); !is_over;) {
    is_over = is_last(simulate_interval(cast_ballot()));
    const SaveJob cut = cut_record();
    own.add_entries(cut.spikes);
    own.add_sample_digest(cut.samples.sample_digest);
  }
  if (step_ == start_.step && step_ < wanted_end()) {
    so_far_.passes_early_end = true;
    std::rethrow_exception(go_back(context_, "the run goes on beyond its earlier end"));
  }
  const TimePoint closed = close(step_ > start_.saved);
  if (step_ < start_.step && step_ >= wanted_end()) {
    context_.communicator.barrier(Channel::main);  // so that all have closed
    refuse_repeat(fmt::format("but this program now ends it at step {}", wanted_end()));
  }
  if (so_far_.result.finished) {
    own.add({.totals = simulation_.totals()});
    Counts counts = sum_over_processes(context_, own);
    require_repeated(counts.digest_of_both() == finished.digest_of_both());
    return counts;
  }
  const Digest difference =
      own.digest_of_both() - before - count_record_once(context_, {start_.saved, step_}).digest_of_both();
  require_repeated(all_reduce(context_.communicator, Channel::main, {difference}, Reduction::sum)[0] == 0);

  StartingPoint stop = start_;
  stop.step = step_;
  stop.counts = std::move(own);
  saver_ = std::make_unique<Saver>(context_, stop);
  SaveJob job{.step = step_, .ends_run = true};
  add_state(job);
  return save_end(std::move(job), closed);
}

void IntervalLoop::require_repeated(bool is_equal) const {
  if (!is_equal) refuse_repeat("with another record than this program now gives");
}

void IntervalLoop::refuse_repeat(std::string_view difference) const {
  const bool has_ended_early = start_.step < options_.last_step;  // Such a run is always simulated again.
  throw InputError(fmt::format(
      "the run in {} has finished at step {} {}, so its state cannot be had again; its record is kept, and "
      "{}",
      context_.folder.string(), start_.step, difference,
      has_ended_early ? "a new run needs another folder" : "needs_final_state = false gives its result"));
}

Ballot IntervalLoop::cast_ballot() {
  Ballot ballot{context_.rank() == 0 ? vote_of_first : vote_of_others};
  if (observer_.stop_requested()) so_far_.stop_requested = true;
  // The rest of the links are less to write than the whole checkpoint that would take their place.
  if (so_far_.stop_requested && !is_laying()) ballot.any |= vote_stop;
  if (so_far_.before_sudden_end == step_) ballot.any |= vote_may_end;
  if (is_spill_due()) ballot.any |= vote_spill;
  if (options_.checkpoints.when == When::automatic) {
    // A save that hangs must not put the next off for good: only a wait for it meets the timeouts.
    const TimePoint now = scheduler_.now();
    const Duration patience =
        std::min(Cadence::longest, context_.communicator.impl().member.options().progress_timeout);
    const bool still_saving = so_far_.result.last_saved_step < checkpoint_step_;
    if ((still_saving && now - checkpoint_time_ < patience) || !cadence_.due(now)) ballot.any |= vote_not_yet;
    if (is_laying()) ballot.any |= vote_not_yet;
    // Until it is complete, a fault goes back to the save before it.
    if (still_saving && forms_ && bounds_recovery(options_.checkpoints) &&
        work_until(now) - saved_work_ >= longest_period(options_.checkpoints))
      ballot.any |= vote_overdue;
  }
  return ballot;
}

/// Spills come sooner towards the end, so that few spikes are left for the final save to collect.
bool IntervalLoop::is_spill_due() const {
  const bool nears_end = last_step() - step_ <= (step_ - cut_step_) / 4;
  const std::size_t divisor = nears_end ? 16 : 1;
  return record_.size() >= spill_spikes_ / divisor ||
         samples_.count() >= spill_samples_of(context_.communicator.size()) / divisor;
}

std::uint64_t IntervalLoop::intervals_before_a_save() const {
  std::uint64_t due = start_.due > step_ ? std::min(start_.due, last_step()) : last_step();
  if (options_.checkpoints.when == When::periodic)
    due = std::min(due, (step_ / period_steps_ + 1) * period_steps_);
  if (const std::uint64_t period = options_.checkpoints.keep_period; period > 0)
    due = std::min(due, (step_ / period + 1) * period);
  return (due - 1) / options_.interval_steps - step_ / options_.interval_steps;
}

void IntervalLoop::lay_link() {
  SaveJob job = cut_record();
  forms_->on_estimate(simulation_.replayer()->replay_time());
  const Chain& chain = forms_->lay(step_);
  ask_for_room(chain, 0, chain.links.back().slices);
  add_link(job, chain);
  context_.communicator.impl().save_guard.check();
  saver_->submit(std::move(job));
  saver_->await_commit(step_);  // which frees the room for items
  budget_.end_grant();
}

void IntervalLoop::checkpoint() {
  const Duration last_period = scheduler_.now() - checkpoint_time_;
  SaveJob job = cut_record();
  add_state(job);
  const bool is_anchor = log_ && log_->anchor() == step_;  // which the final checkpoint may need
  job.yields_to_end =
      options_.checkpoints.when == When::automatic && !is_anchor && !job.is_kept && !job.fresh;
  cadence_.on_begun({checkpoint_time_, step_}, scheduler_.now() - checkpoint_time_, held_by_brief_);
  if (job.sends_link_apart) cadence_.on_sending();
  job.period = options_.checkpoints.when == When::automatic ? cadence_.period() : last_period;
  saver_->submit(std::move(job));
}

void IntervalLoop::await_checkpoint() {
  saver_->await_commit(checkpoint_step_);
  report_saved();
}

TimePoint IntervalLoop::close(bool has_advanced) {
  if (has_advanced) simulation_.close();
  const TimePoint closed = scheduler_.now();
  RunResult& result = so_far_.result;
  result.simulate = closed - *so_far_.first_interval;
  result.last_step = step_;
  result.finished = step_ == last_step();
  return closed;
}

Counts IntervalLoop::end() {
  const bool advanced = step_ > start_.step;
  const TimePoint closed = close(advanced);
  saver_->expect_end();
  saver_->submit(cut_record());  // to be collected while the state is written
  SaveJob job{.step = step_, .ends_run = true, .finishes = so_far_.result.finished};
  if (advanced && (options_.checkpoints.when != When::never || !so_far_.result.finished)) {
    add_state(job);
  } else if (advanced) {
    job.totals = simulation_.final_totals();
  }
  return save_end(std::move(job), closed);
}

Counts IntervalLoop::save_end(SaveJob job, TimePoint closed) {
  RunResult& result = so_far_.result;
  saver_->submit(std::move(job));
  Counts counts = saver_->finish();
  report_saved();
  if (result.finished) verify_files();
  result.part_bytes = saver_->part_bytes();
  const TimePoint now = scheduler_.now();
  result.final_save = now - closed;
  if (result.last_saved_step < step_) {
    result.longest_unsaved = std::max(result.longest_unsaved, now - so_far_.unsaved_since);
  }
  return counts;
}

/// Damage ends the epoch before any process has left it, and the recovery mends it.
void IntervalLoop::verify_files() const {
  if (step_ > start_.step) {  // Otherwise the recovery just has.
    verify_states(context_, saver_->needed_states(), start_.close_links);
    mend_kept_steps(context_, saver_->newest(), options_.checkpoints.keep_period, false, {}, observer_);
  }
  start_.record->verify(step_);
  context_.communicator.barrier(Channel::main);
}

SaveJob IntervalLoop::cut_record() {
  SaveJob job{.step = step_, .spikes = std::exchange(record_, {}), .samples = samples_.cut()};
  cut_step_ = step_;
  cut_bytes_ += job.samples.bytes + job.spikes.size() * usual_spike_bytes;
  record_.reserve(std::min(job.spikes.size() + job.spikes.size() / 4, 2 * spill_spikes_));
  return job;
}

/// One checkpoint at a time is under way, which bounds the disk space.
void IntervalLoop::add_state(SaveJob& job) {
  await_checkpoint();
  if (next_log_) settle_sending(job.ends_run);
  if (forms_) {
    forms_->on_estimate(simulation_.replayer()->replay_time());
    if (job.ends_run && simulation_.live_move() != nullptr) forms_->expect_to_go_on();
    form_ = forms_->choose(step_, *log_, job.ends_run, brief_bytes_);
  } else {
    form_ = Form::whole;
  }
  if (form_ != Form::whole && !job.ends_run) tell_of_lack_of_room();
  checkpoint_step_ = step_;
  checkpoint_time_ = scheduler_.now();
  held_by_brief_ = {};
  if (form_ == Form::whole) {
    ask_for_room({}, simulation_.state_bytes(), 0);
    job.part = begin_part(context_, step_, {}, {}, StateKind::checkpoint, simulation_.growing_sources());
    simulation_.save(*job.part);
    if (log_) log_.emplace(context_.placement, context_.rank(), step_);
    if (std::exchange(is_whole_forced_, false) && !job.ends_run) begin_new_chain();
  } else {
    const bool has_link = forms_->chosen_slices() != 0;
    const std::optional<Chain>& sending = forms_->sending();
    ask_for_room(forms_->chain(), brief_bytes_,
                 sending ? sending->links.back().slices : forms_->chosen_slices());
    std::span<std::byte> room = has_link ? add_link(job, forms_->chain()) : room_for_items();
    if (sending && !next_log_) {
      job.chain = *sending;
      job.link = write_slices(sending->links.back().slices, StateKind::slices, room);
      job.sends_link_apart = true;
      next_log_.emplace(context_.placement, context_.rank(), step_);
    }
    if (const Slices fresh = forms_->fresh_slices(); fresh != 0) {
      job.fresh = write_slices(fresh, StateKind::base, room);
      ++so_far_.result.bases;
    }
    // Otherwise the wait for the slowest process's slices would count as the brief checkpoint's.
    if (job.link || job.fresh) context_.communicator.barrier(Channel::main);
    const TimePoint brief_begun = scheduler_.now();
    job.part = begin_part(context_, step_, log_->anchor(), forms_->chain());
    job.part->hold_in(room);
    log_->save(*simulation_.replayer(), 0, *job.part);
    brief_bytes_ = job.part->expected_bytes();
    held_by_brief_ = scheduler_.now() - brief_begun;
  }
  ++(form_ == Form::whole ? so_far_.result.whole_checkpoints : so_far_.result.brief_checkpoints);
  context_.communicator.impl().save_guard.check();
  job.is_kept = keeps(step_);
  job.keep_period = options_.checkpoints.keep_period;
  job.totals = simulation_.totals();
  if (context_.rank() == 0) job.history = simulation_.history(step_);
}

void IntervalLoop::settle_sending(bool ends_run) {
  const bool is_sent =
      !holds_anywhere(context_.communicator, Channel::main, !saver_->has_sent(next_log_.value().anchor()));
  if (is_sent) {
    forms_->on_link_sent(saver_->link_time());
    log_ = std::exchange(next_log_, {});
  } else if (ends_run) {
    forms_->give_up_sending();
    next_log_.reset();
  }
}

void IntervalLoop::ask_for_room(const Chain& chain, std::uint64_t part_bytes, Slices slices) {
  if (!options_.disk_budget) return;
  const bool is_alone = context_.sites.count() == 1;
  const std::uint64_t link = slices != 0 ? brief_bytes_ + forms_->own_bytes_in(slices) : 0;
  // A checkpoint holds the newest entries too, and a keeper gets those of all processes.
  const std::uint64_t tail =
      std::min<std::uint64_t>(std::exchange(cut_bytes_, 0) + saver_->backlog_bytes(), Saver::max_tail_bytes);
  // A copy is as large as its owner's files. After those of each rank comes the sum of all tails.
  std::vector<std::uint64_t> sizes(context_.communicator.size() + 1);
  sizes[context_.rank()] = part_bytes + tail + link;
  sizes.back() = tail;
  sizes = all_reduce(context_.communicator, Channel::main, sizes, Reduction::sum);
  std::uint64_t bytes = sizes[context_.rank()] + (is_alone ? link : 0);
  for (const Rank owner : context_.ring.layout_for(chain).copied_to(context_.rank())) bytes += sizes[owner];
  if (const Slices fresh = forms_ ? forms_->fresh_slices() : 0; fresh != 0)
    bytes += brief_bytes_ + forms_->own_bytes_in(fresh);
  if (context_.keeps_record()) bytes += context_.kept_series().size() * sizes.back();
  // A single disk copies a whole checkpoint once a brief one builds on it.
  if (is_alone && follows_whole_ && form_ != Form::whole) bytes += simulation_.state_bytes();
  if (is_alone && part_bytes > 0 && keeps(step_)) bytes += part_bytes + tail;
  follows_whole_ = form_ == Form::whole && part_bytes > 0;
  budget_.grant(context_, bytes, start_.record->is_being_refilled());
}

std::span<std::byte> IntervalLoop::add_link(SaveJob& job, const Chain& chain) {
  std::span<std::byte> room = room_for_items();
  job.chain = chain;
  job.link = write_slices(chain.links.back().slices, StateKind::slices, room);
  log_.emplace(context_.placement, context_.rank(), step_);
  return room;
}

std::unique_ptr<PartWriter> IntervalLoop::write_slices(Slices slices, StateKind kind,
                                                       std::span<std::byte>& room) {
  std::unique_ptr<PartWriter> part = begin_part(context_, step_, log_->anchor(), {}, kind);
  part->hold_in(room);
  log_->save(*simulation_.replayer(), slices, *part);
  room = part->unused_room();
  return part;
}

std::span<std::byte> IntervalLoop::room_for_items() {
  if (held_items_.size() == 0)
    held_items_ = LargeArray<std::byte>(held_item_bytes(simulation_.replayer()->replayable_bytes()));
  return held_items_;
}

void IntervalLoop::report_saved() {
  RunResult& result = so_far_.result;
  if (cadence_.is_sending() && (!next_log_ || saver_->has_sent(next_log_->anchor()))) {
    cadence_.on_sent({scheduler_.now(), step_});
    sum_up_cost();
  }
  const Step saved = saver_->saved_step();
  if (saved == result.last_saved_step) return;
  result.last_saved_step = saved;
  budget_.end_grant();
  result.longest_unsaved = std::max(result.longest_unsaved, scheduler_.now() - so_far_.unsaved_since);
  so_far_.unsaved_since = checkpoint_time_;
  saved_work_ = checkpoint_work_;
  count_cost();
  observer_.on_saved(saved);
}

void IntervalLoop::sum_up_cost() {
  so_far_.result.saving_cost =
      std::max(so_far_.result.checkpoint, earlier_cost_ + logging_time_ + cadence_.total_cost());
}

/// Of the checkpoint that has just been saved.
void IntervalLoop::count_cost() {
  const FormChoice::CostShares shares = forms_ ? forms_->cost_shares(brief_bytes_) : FormChoice::CostShares();
  const TimePoint now = scheduler_.now();
  const Duration cost = cadence_.on_saved({now, step_}, shares.fixed);
  sum_up_cost();
  if (!forms_) return;
  if (forms_->is_behind()) cadence_.hurry();
  forms_->on_saved(std::chrono::duration_cast<Duration>(cost * shares.chosen));
  forms_->on_link_stored(saver_->link_time());

  if (!bounds_recovery(options_.checkpoints) || !is_first_on_machine(context_.communicator)) return;
  tell_of_cost(now - so_far_.first_interval.value());
  tell_of_long_replay();
  if (context_.sites.count() > 1) tell_of_slow_copies();
}

void IntervalLoop::tell_of_cost(Duration age) {
  if (age < std::chrono::minutes(2)) return;
  const double percent = 100.0 * so_far_.result.saving_cost / age;
  if (percent <= std::max<double>(Cadence::budget_percent, 2 * so_far_.told_percent)) return;
  so_far_.told_percent = percent;
  observer_.on_notice(
      fmt::format("saving takes about {:.1f}% of the time, to keep a recovery within {}; faster "
                  "disks, a faster network, more machines or a longer time for a recovery would lower that",
                  percent, in_words(options_.checkpoints.longest_recovery)));
}

void IntervalLoop::tell_of_long_replay() {
  const auto minutes = std::chrono::floor<std::chrono::minutes>(forms_->expected_replay());
  if (minutes < std::max({options_.checkpoints.longest_recovery, forms_->allowed_replay() * 3 / 2,
                          2 * so_far_.told_replay}))
    return;
  so_far_.told_replay = minutes;
  observer_.on_notice(fmt::format(
      "storing what is learned does not keep up, so a recovery would now replay for about {} minutes",
      minutes.count()));
}

void IntervalLoop::tell_of_slow_copies() {
  const Duration time = forms_->excessive_recovery_of_a_disk();
  if (time <= 2 * so_far_.told_lost_disk) return;
  so_far_.told_lost_disk = time;
  observer_.on_notice(
      fmt::format("the disks or the network may be too slow to make up for a lost disk within {}; "
                  "at the speed of the copies so far, that would take about {} s",
                  in_words(options_.checkpoints.longest_recovery),
                  std::chrono::ceil<std::chrono::seconds>(time).count()));
}

void IntervalLoop::tell_of_lack_of_room() {
  const std::uint64_t lack = forms_->lacking_bytes();
  if (lack <= 2 * so_far_.told_lack) return;
  so_far_.told_lack = lack;
  observer_.on_notice(
      fmt::format("{} lacks about {} MB of room to store what was learned; until it has that, the replay in "
                  "a recovery grows with the run",
                  context_.folder.string(), lack / 1'000'000 + 1));
}

}  // namespace spikemux::checkpoint
