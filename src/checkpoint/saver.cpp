#include "checkpoint/saver.hpp"

#include <fmt/core.h>

#include "checkpoint/collect.hpp"
#include "checkpoint/commit.hpp"
#include "checkpoint/failure.hpp"
#include "checkpoint/summary.hpp"

namespace spikemux::checkpoint {
namespace {

constexpr std::size_t max_queued_jobs = 32;
constexpr std::size_t max_backlog_bytes = 32 << 20;

Counts sum_over_processes(Communicator& communicator, const Counts& own) {
  const auto add = [](Bytes& total, ByteView part) {
    Counts sum = Counts::from_bytes(total);
    sum.add(Counts::from_bytes(part));
    total = sum.to_bytes();
  };
  return Counts::from_bytes(communicator.all_reduce(Channel::checkpoint, own.to_bytes(), add));
}

}  // namespace

template <class Ready>
bool Saver::await(Waiter waiter, const Ready& ready) {
  for (;; signals_[waiter]->wait(std::chrono::hours(1))) {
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

Saver::Saver(const Context& context, const StartingPoint& start)
    : context_(context),
      recoveries_(start.recoveries),
      saved_step_(start.saved),
      counts_(start.counts),
      packed_step_(start.step),
      collected_step_(start.step) {
  if (start.checkpoint) kept_.push_back(*start.checkpoint);
  for (auto& signal : signals_) signal = context.communicator.scheduler().make_signal();
}

Saver::~Saver() { stop_tasks(); }

void Saver::submit(Job job) {
  if (tasks_.empty()) {
    tasks_.push_back(spawn(&Saver::commit_jobs));
    tasks_.push_back(spawn(&Saver::collect_backlog));
  }
  await(simulation, [&] { return jobs_.size() < max_queued_jobs && backlog_bytes_ < max_backlog_bytes; });
  update([&] { jobs_.push_back(std::move(job)); });
}

void Saver::await_saved(Step step) {
  await(simulation, [&] { return saved_step() >= step; });
}

Counts Saver::finish() {
  await(simulation, [&] { return ended_; });
  stop_tasks();
  if (error_) std::rethrow_exception(error_);
  return counts_;
}

std::exception_ptr Saver::fail(const std::exception_ptr& error) {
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
  tasks_.clear();
}

void Saver::commit_jobs() {
  while (await(committer, [&] { return !jobs_.empty(); })) {
    Job job;
    update([&] {
      job = std::move(jobs_.front());
      jobs_.pop_front();
    });
    if (job.step > packed_step_) add_to_backlog(job.step, std::move(job.spikes));
    if (job.part || job.ends_run) commit(job);
  }
}

void Saver::add_to_backlog(Step step, std::vector<Spike> spikes) {
  for (const Spike spike : spikes) {
    if (spike.step <= packed_step_ || spike.step > step) {
      throw UsageError(fmt::format("a spike of step {} was recorded in another interval", spike.step));
    }
    counts_.record_digest += digest_of(spike);
  }
  counts_.recorded_spikes += spikes.size();
  packed_step_ = step;
  const auto blocks = std::make_shared<const Bytes>(pack_spikes(std::move(spikes)));
  update([&] {
    backlog_.push_back({step, blocks});
    backlog_bytes_ += blocks->size();
  });
}

void Saver::commit(Job& job) {
  Counts counts = counts_;
  counts.add({.totals = job.totals});
  std::optional<CheckpointId> stored;
  if (job.part) {
    const Backlog tail = copy_backlog();
    stored = store_part(context_, *job.part, {tail.range.after, job.step}, tail.blocks, counts);
    job.part.reset();
  }
  // On one machine the wait is short, and lets a reader of the record see every saved step.
  const bool needs_record = job.ends_run || context_.communicator.machines().count() == 1;
  Mark mark{.epoch = context_.epoch,
            .saved = stored ? job.step : saved_step(),
            .ended = job.ends_run,
            .recoveries = recoveries_};
  const auto has_record = [&] {
    mark.held = collected_step_;
    return !needs_record || collected_step_ == job.step;
  };
  if (!await(committer, has_record)) return;
  if (job.ends_run) {
    counts_ = sum_over_processes(context_.communicator, counts);
    if (mark.saved < job.step && context_.keeps_record()) put_summary(context_, job.step, counts_);
  }
  declare_saved(context_, mark);
  update([&] {
    saved_step_.store(mark.saved, std::memory_order_release);
    ended_ = job.ends_run;
  });
  if (stored) keep_two_newest(*stored);
}

void Saver::keep_two_newest(const CheckpointId& newest) {
  kept_.push_back(newest);
  if (kept_.size() > 2) {
    if (kept_.front().epoch == context_.epoch) remove_own_files(context_, kept_.front());
    kept_.pop_front();
  }
  remove_earlier_checkpoints(
      context_, [&](const CheckpointId& id) { return id.step <= newest.step && id != kept_.front(); });
}

Saver::Backlog Saver::copy_backlog() {
  Backlog backlog;
  std::deque<Batch> batches;
  {
    const std::lock_guard lock(mutex_);
    backlog.range = {collected_step_, backlog_.empty() ? collected_step_ : backlog_.back().last};
    batches = backlog_;
  }
  for (const Batch& batch : batches) ByteWriter(backlog.blocks).raw(*batch.blocks);
  return backlog;
}

void Saver::collect_backlog() {
  Archive archive(context_);
  while (await(collector, [&] { return !backlog_.empty(); })) {
    const Backlog backlog = copy_backlog();
    const Step collected = collect_record(context_, archive, backlog.range, std::span(&backlog.blocks, 1));
    update([&] {
      collected_step_ = collected;
      for (; !backlog_.empty() && backlog_.front().last <= collected; backlog_.pop_front()) {
        backlog_bytes_ -= backlog_.front().blocks->size();
      }
    });
    if (context_.keeps_record()) archive.tidy(collected);
  }
}

}  // namespace spikemux::checkpoint
