#include "checkpoint/saving/saver.hpp"

#include <fmt/format.h>

#include <utility>

#include "checkpoint/epoch/collectives.hpp"
#include "checkpoint/epoch/failure.hpp"
#include "checkpoint/epoch/summary.hpp"
#include "checkpoint/saving/anchor_copy.hpp"
#include "checkpoint/saving/commit.hpp"
#include "checkpoint/saving/keeping.hpp"
#include "exchange/group/member.hpp"

namespace spikemux::checkpoint {
namespace {

constexpr std::size_t max_queued_jobs = 4;
constexpr std::size_t max_backlog_bytes = 32 << 20;
constexpr std::size_t offer_bytes = 4 << 20;

Bytes pack_checked(std::vector<Spike> spikes, StepRange range) {
  for (const Spike spike : spikes) {
    if (spike.step > range.after && spike.step <= range.last) continue;
    throw UsageError(fmt::format("a spike of step {} was recorded in another interval", spike.step));
  }
  return pack(std::move(spikes));
}

}  // namespace

template <class Ready>
bool Saver::await(TaskName task, const Ready& ready) {
  for (;; signals_[task]->wait(std::chrono::hours(1))) {
    const std::lock_guard lock(mutex_);
    if (error_) std::rethrow_exception(error_);
    if (stopping_) return false;
    if (ready()) return true;
  }
}

template <class Change>
void Saver::update(const Change& change) {
  {
    const std::lock_guard lock(mutex_);
    change();
  }
  for (const auto& signal : signals_) signal->notify();
}

template <class T>
T Saver::pop(std::deque<T>& queue) {
  T first;
  update([&] {
    first = std::move(queue.front());
    queue.pop_front();
  });
  return first;
}

Saver::Saver(const Context& context, const StartingPoint& start)
    : context_(context),
      recoveries_(start.recoveries),
      held_at_start_(start.held),
      stays_saved_(start.stays_saved),
      record_(*start.record),
      saved_step_(start.saved),
      submitted_step_(start.step),
      packed_counts_(start.counts),
      packed_step_(start.step),
      retention_(context, start.checkpoint, start.reserve),
      collected_step_(start.step),
      settled_step_(start.saved) {
  for (auto& signal : signals_) signal = context.communicator.scheduler().make_signal();
}

Saver::~Saver() { stop_tasks(); }

void Saver::submit(SaveJob job) {
  if (tasks_.empty()) {
    for (const auto loop : {&Saver::pack_jobs, &Saver::collect_backlog, &Saver::commit_jobs}) {
      tasks_.push_back(spawn(loop));
    }
    if (context_.leads()) tasks_.push_back(spawn(&Saver::scrub_record));
  }
  // A peer that went on alone could shut its tasks out, and wait for this process in a call of the
  // application's.
  if (context_.communicator.impl().member.can_be_shut_out())
    await(simulation, [&] { return collected_step_ >= submitted_step_; });
  submitted_step_ = job.step;
  await(simulation, [&] { return jobs_.size() < max_queued_jobs && backlog_bytes_ < max_backlog_bytes; });
  update([&] {
    backlog_bytes_ += job.samples.bytes;
    jobs_.push_back(std::move(job));
  });
}

std::size_t Saver::backlog_bytes() {
  const std::lock_guard lock(mutex_);
  return backlog_bytes_;
}

void Saver::expect_end() {
  update([&] { is_ending_ = true; });
}

bool Saver::is_ending() {
  const std::lock_guard lock(mutex_);
  return is_ending_;
}

void Saver::await_commit(Step step) {
  await(simulation, [&] { return settled_step_ >= step; });
}

Counts Saver::finish() {
  await(simulation, [&] { return final_counts_.has_value(); });
  stop_tasks();
  if (error_) std::rethrow_exception(error_);
  return *final_counts_;
}

std::exception_ptr Saver::fail(const std::exception_ptr& cause) {
  const std::exception_ptr error = unless_overtaken(context_, cause);
  std::exception_ptr first;
  update([&] { first = error_ = error_ ? error_ : error; });
  spread_failure(context_.communicator, error);
  return first;
}

std::unique_ptr<Task> Saver::spawn(void (Saver::*loop)()) {
  return context_.communicator.scheduler().spawn([this, loop] {
    std::exception_ptr error;
    try {
      return (this->*loop)();
    } catch (...) {
      error = std::current_exception();
    }
    fail(error);
  });
}

void Saver::stop_tasks() {
  update([&] { stopping_ = true; });
  record_.stop_scrubbing();
  tasks_.clear();
}

void Saver::pack_jobs() {
  while (await(packer, [&] { return !jobs_.empty(); })) {
    SaveJob job = pop(jobs_);
    if (job.step > packed_step_) add_to_backlog(job);
    if (!job.part && !job.link && !job.ends_run) continue;
    Commit commit{std::move(job), packed_counts_};
    commit.counts.add({.totals = commit.job.totals});
    update([&] { commits_.push_back(std::move(commit)); });
  }
}

void Saver::add_to_backlog(SaveJob& job) {
  const StepRange range = {std::exchange(packed_step_, job.step), job.step};
  packed_counts_.add_entries(job.spikes);
  packed_counts_.add_sample_digest(job.samples.sample_digest);
  Bytes spikes = pack_checked(std::move(job.spikes), range);
  const std::size_t spike_bytes = spikes.size();
  job.samples.add(std::move(spikes));
  const auto entries = std::make_shared<const PackedEntries>(std::move(job.samples));
  update([&] {
    backlog_.push_back({job.step, entries});
    backlog_bytes_ += spike_bytes;
  });
}

RecordBlocks Saver::Backlog::blocks() const {
  RecordBlocks all;
  for (const PackedSteps& batch : batches)
    all.insert(all.end(), batch.entries->pieces.begin(), batch.entries->pieces.end());
  return all;
}

Saver::Backlog Saver::backlog_through(Step last, std::size_t enough_bytes) const {
  const Step collected = std::min(collected_step_, last);
  Backlog backlog{{collected, collected}};
  for (const PackedSteps& batch : backlog_) {
    if (batch.last > last || backlog.bytes >= enough_bytes) break;
    backlog.batches.push_back(batch);
    backlog.bytes += batch.entries->bytes;
    backlog.range.last = batch.last;
  }
  return backlog;
}

void Saver::collect_backlog() {
  Backlog backlog;
  while (
      await(collector, [&] { return !(backlog = backlog_through(max_step, offer_bytes)).batches.empty(); })) {
    const Step collected = record_.collect(backlog.range, std::array{backlog.blocks()});
    backlog = {};
    record_.follow_up(collected);
    bool is_ending = false;
    update([&] {
      collected_step_ = collected;
      is_ending = is_ending_;
      for (; !backlog_.empty() && backlog_.front().last <= collected; backlog_.pop_front()) {
        backlog_bytes_ -= backlog_.front().entries->bytes;
      }
    });
    if (!is_ending) record_.compact(collected);
  }
}

void Saver::commit_jobs() {
  while (await(committer, [&] { return !commits_.empty(); })) {
    commit(pop(commits_));
    if (sending_ && !sending_->is_complete()) send_link();
  }
}

/// All get the same commits. So if one has come anywhere, all can wait for it.
void Saver::send_link() {
  sending_.value().send_until([this] {
    const std::lock_guard lock(mutex_);
    return !commits_.empty();
  });
  window_ = sending_->window();
  if (!sending_->is_complete()) return;
  link_time_ = sending_->time();
  sent_step_ = sending_->id().step;
}

/// Once the `chain` has the link, or no chain will.
void Saver::end_sending(const Chain& chain, bool ends_chain) {
  const CheckpointId id = sending_.value().id();
  const bool is_taken = chain.contains(id, StateKind::slices);
  if (is_taken || ends_chain) sending_.reset();
  if (is_taken || !ends_chain) return;
  context_.communicator.barrier(checkpoint_channel);
  Removal removal(context_);
  removal.add_own(id, StateKind::slices);
  removal.carry_out(checkpoint_channel);
}

void Saver::commit(Commit commit) {
  SaveJob& job = commit.job;
  if (job.link && !job.part) return lay_link(job);
  const bool is_brief = job.part && job.part->anchor();
  const Chain chain = job.part ? job.part->chain() : Chain();
  if (sending_) end_sending(chain, job.ends_run || !is_brief);
  std::optional<CheckpointId> anchor;
  std::optional<CheckpointId> stored;
  std::vector<Holders> holders = retention_.newest().value_or(SavedCheckpoint()).holders;
  if (job.part) {
    Backlog tail;
    const auto has_short_tail = [&] {
      return (tail = backlog_through(job.step, max_tail_bytes)).bytes < max_tail_bytes;
    };
    if (!await(committer, has_short_tail)) return;
    const ChunkWindow beside = chain.empty() ? ChunkWindow::beside_spikes : window_;
    Copying copying{job.ends_run ? ChunkWindow::full_speed : beside};
    if (job.sends_link_apart) {
      sending_.emplace(context_, std::move(job.link), job.chain, window_, job.period);
    } else if (job.link) {
      Scheduler& scheduler = context_.communicator.scheduler();
      const TimePoint began = scheduler.now();
      store_link(context_, *job.link, job.step, job.chain, copying.window);
      link_time_ = scheduler.now() - began;
    }
    if (job.fresh) store_fresh_link(context_, *job.fresh, job.step);
    holders = context_.ring.layout_for(chain).holders(context_.sites);
    if (job.yields_to_end) copying.is_obsolete = [this] { return is_ending(); };
    stored =
        store_part(context_, std::move(job.part), tail.range, joined(tail.blocks()), commit.counts, copying);
    if (!stored) return settle(job.step);
    if (job.ends_run) {
      const auto file = context_.disk.open(context_.folder_of(*stored) / PartName{context_.rank()}.name());
      part_bytes_ = file ? file->size() : 0;
    }
    // Only now is the checkpoint before this one known to be an anchor.
    if (const std::optional<SavedCheckpoint>& before = retention_.newest(); is_brief && before) {
      if (chain.empty()) anchor = before->is_brief ? before->anchor : before->id;
      if (anchor == before->id || chain.contains(before->id))
        keep_anchor_twice(context_, before->id, context_.rank());
    }
  }

  Mark mark{.epoch = context_.epoch,
            .saved = stored ? job.step : saved_step(),
            .ended = job.ends_run,
            .recoveries = recoveries_};
  // On one machine the wait is short, and lets a reader of the record see every saved step.
  const bool needs_record = job.ends_run || context_.communicator.machines().count() == 1;
  Step collected = 0;
  const auto has_record = [&] {
    collected = std::min(collected_step_, job.step);
    return !needs_record || collected == job.step;
  };
  if (!await(committer, has_record)) return;
  mark.held = std::max(collected, held_at_start_);
  if (job.finishes) record_.complete();

  const Counts counts = sum_over_processes(context_, commit.counts);
  // All have their files by now. A step that cannot be kept is not saved either.
  if (stored && job.is_kept) keep_for_good(context_, {*stored, is_brief, anchor, {}, chain}, job.keep_period);
  if (job.ends_run && mark.saved < job.step && context_.keeps_record())
    put_summary(context_, job.step, counts);
  declare_saved(context_, mark, record_, holders, stored ? std::optional(job.history) : std::nullopt,
                stays_saved_);
  update([&] {
    saved_step_.store(mark.saved, std::memory_order_release);
    if (job.ends_run) final_counts_ = counts;
  });
  if (stored) retention_.keep({*stored, is_brief, anchor, {}, chain, holders});
  if (!job.ends_run) return settle(job.step);
  remove_unfinished_files(context_);  // of a replaced process that woke up meanwhile
  remove_earlier_probes(context_);
}

void Saver::lay_link(const SaveJob& job) {
  store_link(context_, *job.link, job.step, job.chain, ChunkWindow::full_speed);
  retention_.add_link(context_.id_at(job.step));
  settle(job.step);
}

/// The next save needs the room that all processes on a disk have freed.
void Saver::settle(Step step) {
  context_.communicator.barrier(checkpoint_channel);
  update([&] { settled_step_ = step; });
}

}  // namespace spikemux::checkpoint
