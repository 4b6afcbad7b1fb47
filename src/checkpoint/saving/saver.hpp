// Saves checkpoints and collects the record beside the simulation, in three background tasks:
//
//   simulation -> packer -> collector   spikes, to the keepers of the record
//                        -> committer   parts, with the spikes that the collector has not yet delivered
//
// On a site's leader, a fourth reads the record back. So a slow checkpoint does not hold up the record, nor a
// slow keeper the checkpoint.
#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <mutex>

#include "checkpoint/files/part.hpp"
#include "checkpoint/record/sample_packer.hpp"
#include "checkpoint/saving/link_sending.hpp"
#include "checkpoint/saving/starting_point.hpp"

namespace spikemux::checkpoint {

/// All processes submit the same jobs in the same order, each with its own data.
struct SaveJob {
  Step step = 0;
  std::vector<Spike> spikes = {};         ///< Recorded since the previous job.
  PackedEntries samples = {};             ///< Likewise.
  std::unique_ptr<PartWriter> part = {};  ///< With all items added, if this is a checkpoint.
  std::unique_ptr<PartWriter> link =
      {};  ///< Likewise, for a new one. A branch may lay it without a checkpoint.
  std::unique_ptr<PartWriter> fresh = {};  ///< Likewise, for a fresh link of the `part`'s chain.
  Chain chain = {};                        ///< That which ends with the `link`.
  Totals totals = {};                      ///< Since the epoch began.
  Digest history = 0;                      ///< On rank 0, with a `part`: Simulation::history().
  Step keep_period = 0;                    ///< That of the policy.
  Duration period = {};                    ///< Until the next checkpoint, as this process expects it.
  bool sends_link_apart = false;           ///< The `part` does not build on the `link`.
  bool ends_run = false;
  bool finishes = false;       ///< That end is no stop, so the first site must get all of the record.
  bool is_kept = false;        ///< Its checkpoint stays for good.
  bool yields_to_end = false;  ///< Its checkpoint is given up if the run ends while it is being copied.
};

/// Lives for one epoch. The waiting calls throw the first error of any task.
class Saver {
 public:
  /// A checkpoint waits for the keepers rather than hold more of the record, such as a large sample of
  /// weights.
  static constexpr std::size_t max_tail_bytes = 8 << 20;

  Saver(const Context& context, const StartingPoint& start);
  /// The tasks must not be waiting for peers: call finish() or fail() first.
  ~Saver();

  /// Waits only if the disks or the network have fallen far behind. All processes submit at the same steps.
  void submit(SaveJob job);
  /// Of this process's record that has not reached the keepers.
  std::size_t backlog_bytes();
  /// Puts off what only tidies up: all now wait for the last jobs.
  void expect_end();
  Step saved_step() const { return saved_step_.load(std::memory_order_acquire); }
  /// Whether the link of that step, which was sent apart, is durable on all disks.
  bool has_sent(Step link) const { return sent_step_ == link; }
  /// What it took to store and copy the latest link.
  Duration link_time() const { return link_time_; }
  /// After finish(): the size of this process's file of the last checkpoint.
  std::uint64_t part_bytes() const { return part_bytes_; }
  /// Until the checkpoint of that step is saved or given up, or its link laid, and all processes have removed
  /// what that outdates.
  void await_commit(Step step);
  /// Waits for the job that ends the run, and returns the whole run's counts.
  Counts finish();
  /// After finish().
  std::vector<NeededState> needed_states() const { return retention_.needed_states(); }
  const std::optional<SavedCheckpoint>& newest() const { return retention_.newest(); }
  /// Makes all processes and tasks stop. Returns the first error, which may have caused this one.
  std::exception_ptr fail(const std::exception_ptr& cause);

 private:
  enum TaskName { simulation, packer, committer, collector, task_count };

  struct PackedSteps {
    Step last = 0;
    std::shared_ptr<const PackedEntries> entries;
  };

  struct Backlog {
    StepRange range;
    std::vector<PackedSteps> batches = {};
    std::size_t bytes = 0;

    RecordBlocks blocks() const;
  };

  struct Commit {
    SaveJob job;
    Counts counts;
  };

  std::unique_ptr<Task> spawn(void (Saver::*loop)());
  void stop_tasks();
  /// False if the tasks are told to stop.
  template <class Ready>
  bool await(TaskName task, const Ready& ready);
  template <class Change>
  void update(const Change& change);

  template <class T>
  T pop(std::deque<T>& queue);

  void pack_jobs();
  void add_to_backlog(SaveJob& job);
  /// The oldest batches up to step `last`, until they have `enough_bytes`. The caller holds the mutex.
  Backlog backlog_through(Step last, std::size_t enough_bytes) const;
  void collect_backlog();
  void scrub_record() { record_.scrub(); }
  void commit_jobs();
  void commit(Commit commit);
  void send_link();
  void end_sending(const Chain& chain, bool ends_chain);
  void lay_link(const SaveJob& job);
  void settle(Step step);
  bool is_ending();

  const Context& context_;
  const std::uint64_t recoveries_;
  const Step held_at_start_;
  const Step stays_saved_;
  Keeper& record_;
  std::atomic<Step> saved_step_;
  std::atomic<Duration> link_time_{};
  std::atomic<Step> sent_step_ = 0;
  std::array<std::unique_ptr<Signal>, task_count> signals_;

  Step submitted_step_;                            // the simulation's
  Counts packed_counts_;                           // the packer's; without this epoch's totals
  Step packed_step_;                               // the packer's
  std::optional<LinkSending> sending_;             // the committer's
  ChunkWindow window_ = ChunkWindow::with_slices;  // the committer's
  std::uint64_t part_bytes_ = 0;                   // the committer's
  Retention retention_;                            // the committer's

  std::mutex mutex_;  // for the fields below
  std::deque<SaveJob> jobs_;
  std::deque<Commit> commits_;
  std::deque<PackedSteps> backlog_;  // packed, and not yet with the keepers
  std::size_t backlog_bytes_ = 0;    // with the samples of `jobs_`
  Step collected_step_;
  Step settled_step_;
  bool is_ending_ = false;
  std::optional<Counts> final_counts_;
  bool stopping_ = false;
  std::exception_ptr error_;

  std::vector<std::unique_ptr<Task>> tasks_;
};

}  // namespace spikemux::checkpoint
