// Drives an application's simulation through its intervals, with checkpoints, a durable record and recovery.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "spikemux/ballot.hpp"
#include "spikemux/communicator.hpp"
#include "spikemux/digest.hpp"
#include "spikemux/disk.hpp"
#include "spikemux/origin.hpp"
#include "spikemux/placement.hpp"
#include "spikemux/record_policy.hpp"
#include "spikemux/replay.hpp"
#include "spikemux/sample.hpp"
#include "spikemux/witness.hpp"

namespace spikemux {

/// Numbers that add up over processes and across resumes, such as counts and digests. Sums wrap.
using Totals = std::vector<std::uint64_t>;

/// Takes a process's state as one opaque item for each of its sources.
class ItemWriter {
 public:
  virtual ~ItemWriter() = default;
  /// In any order, from any worker at the same time.
  virtual void add(SourceId id, ByteView item) = 0;
  /// Otherwise it passes over that item, so you may leave it out or unfinished.
  virtual bool wants(SourceId /*id*/) const { return true; }
};

class ItemReader {
 public:
  virtual ~ItemReader() = default;
  /// The item of one of this process's sources. In any order, from any worker at the same time.
  /// If it throws, let the exception leave load(): the run then falls back to another file.
  virtual void read(SourceId id, Bytes& item) = 0;
  /// This process's share of the totals that were saved with the items. It may have any length.
  virtual Totals totals() const { return {}; }
};

class LiveMove;
class PortionedSimulation;

/// What the application implements. All calls come from the thread that called run().
class Simulation {
 public:
  virtual ~Simulation() = default;
  /// Collective, at the start of every epoch. Returns a digest, equal on every process and layout, of all
  /// that stored state and the record depend on. A checkpoint with another one is refused.
  virtual Digest connect() = 0;
  /// Asked after connect(), for an application that chooses its placement there. It replaces
  /// RunOptions::placement.
  virtual std::optional<Placement> placement() const { return {}; }
  /// For an application that adds sources while it runs: how many it has now, alike on all processes. They
  /// lie as Placement::with_sources() puts them, and load() gets those that were saved. The placement that
  /// run() is given has the sources of step 0.
  virtual std::optional<std::uint64_t> growing_sources() const { return {}; }
  /// Goes to step 0.
  virtual void reset() = 0;
  /// Collective: goes to the state that save() gave after `step`, on this layout or another.
  virtual void load(Step step, ItemReader& items) = 0;
  /// The state after the last interval advanced: one item for each of this process's sources. It is a
  /// UsageError to return before the spikes of that interval's exchange are delivered.
  virtual void save(ItemWriter& items) = 0;
  /// Collective: simulates the interval, passes `ballot` to its one exchange and returns the tally.
  /// Appends this process's spikes for the record to `record`, in any order. Bits 16 to 31 of Ballot::any
  /// are the application's.
  virtual Ballot advance(Interval interval, Ballot ballot, std::vector<Spike>& record) = 0;
  /// Once after each advance(): appends all of this process's samples of that interval, in any order. They
  /// are stored with the spikes, and under the same promises.
  virtual void take_samples(std::vector<Sample>& /*samples*/) {}
  /// Derive from PortionedSimulation instead. This keeps an application that would never be asked from
  /// compiling.
  virtual bool has_more_samples() const final = delete;
  /// Collective: completes the last interval, and makes the exchange's closing round.
  virtual void close() = 0;
  /// This process's contribution since reset() or load(). Asked after save() and after close().
  virtual Totals totals() const { return {}; }
  /// In place of totals() if a run finishes without a checkpoint. A call that finds the run finished gets
  /// their sum without the state, so they may go on with what only that state tells. No later step builds on
  /// them.
  virtual Totals final_totals() { return totals(); }
  /// For an application that is changed from outside while it runs: a digest of the changes that the state
  /// after `step` includes. Rank 0 is asked after save(), and for a saved step before load().
  virtual Digest history(Step /*step*/) const { return 0; }
  /// For such an application, if it has taken back a change: the steps that may be stored with that change.
  /// The run then goes on from an earlier save, and gives them up. Asked after connect(), and alike on all
  /// processes.
  virtual std::optional<Interval> taken_back() const { return {}; }
  /// With those steps: the end of an interval before them. If one of them is saved, and no other checkpoint
  /// is that late, run() first saves this step and returns as after a stop. The later one stays saved until
  /// the next call.
  virtual Step step_before_taken_back() const { return 0; }
  /// Collective: whether the application's present changes lead to a stored checkpoint. Any other is passed
  /// over. `totals` reads this process's share, and `is_saved` marks the one that was last reported.
  virtual bool leads_to(Step /*step*/, const std::function<Totals()>& /*totals*/, bool /*is_saved*/) {
    return true;
  }
  /// Collective, once a recovery has ended, unless steps that were taken back are still saved.
  virtual void on_recovered() {}
  /// Roughly the size of all items of save(), if known. A large state postpones the first automatic
  /// checkpoint.
  virtual std::uint64_t state_bytes() const { return 0; }
  /// For an application with state that follows from the spikes: see replay.hpp. Asked after connect(), and
  /// null on all processes or on none.
  virtual Replayer* replayer() { return nullptr; }
  /// The one that is under way, or that the last connect() has confirmed: see live_move.hpp.
  virtual LiveMove* live_move() { return nullptr; }
  /// For an application that learns on the way where its run ends: the run finishes at this step, if that is
  /// before RunOptions::last_step. It may change in reset(), load() and advance(), alike on all processes. An
  /// advance() in which it falls makes only the steps up to it, and at least one.
  /// SortedDispatcher::deliver() asks for it too, so it must not change beside that. If it falls only after
  /// deliveries were left waiting, the run goes back to its last save once.
  virtual Step last_step() const { return max_step; }

 private:
  friend PortionedSimulation;
  /// In place of a dynamic_cast, since applications may be built without RTTI.
  virtual PortionedSimulation* as_portioned() { return nullptr; }
};

/// An application with millions of samples in an interval. run() packs each portion while it is in the cache.
class PortionedSimulation : public Simulation {
 public:
  /// After each advance(), until it returns false: appends the next few thousand samples, and tells whether
  /// more may follow. All of a portion must sort after those of the one before.
  [[nodiscard]] virtual bool take_portion(std::vector<Sample>& samples) = 0;
  /// So a wrapper that knows nothing of portions gets them all.
  void take_samples(std::vector<Sample>& samples) final {
    for (bool has_more = true; has_more;) {
      std::vector<Sample> portion;  // An application may assign to it, since run() gives an empty one.
      has_more = take_portion(portion);
      samples.insert(samples.end(), portion.begin(), portion.end());
    }
  }
  /// Null for any other application.
  static PortionedSimulation* of(Simulation& host) { return host.as_portioned(); }

 private:
  PortionedSimulation* as_portioned() final { return this; }
};

struct CheckpointPolicy {
  enum class When { automatic, periodic, never };
  When when = When::automatic;
  Step period = 0;  ///< For `periodic`. Rounded up to whole intervals.

  /// What becomes of a Replayer's state. `automatic` replays it if copying it would slow the run down.
  enum class Replayable { automatic, copied, replayed };
  Replayable replayable = Replayable::automatic;
  /// Unless it is 0, all of that state is stored once in so many steps: slices in turn as far as the disks
  /// allow, or else in the first checkpoint after each multiple. With `replayed`, it takes the place of
  /// `longest_recovery`.
  Step base_period = 0;
  /// For an application with slices: so many go into each checkpoint, as far as the disks allow. With 0,
  /// enough go in to keep a recovery within `longest_recovery`.
  int slices_at_once = 0;
  /// Unless it is 0, it takes the place of that: all slices are stored once in so many checkpoints, in shares
  /// of about equal size.
  int checkpoints_per_cycle = 0;
  /// Unless it is 0 or the run `never` saves, it also saves after the interval that reaches each multiple of
  /// it, and keeps that checkpoint: see kept_checkpoints.hpp.
  Step keep_period = 0;
  /// What a fault should cost at most, where the policy leaves the choice. A longer time spares saving.
  Duration longest_recovery = std::chrono::seconds(120);
  /// For an application that may go on without a machine, whose replay the others then share. Otherwise a
  /// lost disk must be filled anew, and slices are sent so rarely that their replay takes as long as that.
  bool may_evict = false;
  /// On several disks, so many of the oldest slices also go into each checkpoint as fresh ones. With 0,
  /// enough do to recover within a minute if no disk is lost. They take only spare room.
  int fresh_at_once = 0;
  /// On several disks, slices that would take so long to copy are sent beside the later checkpoints, and
  /// count only once they have arrived. Given counts of slices wait however long it takes, unless this is 0.
  Duration longest_wait_for_slices = std::chrono::seconds(1);
  /// If a recovery has loaded the state, and still checks or copies files after so long, the run simulates
  /// meanwhile: see RunObserver::on_ahead. Not for an application that needs on_recovered() before advance().
  std::optional<Duration> longest_wait_for_copies = {};
  /// With `may_evict`: one new machine may take a lost one's place, and then has all of its replay.
  bool has_spares = false;
};

/// Told of a run's course. Calls come from the thread that called run(), and must be quick.
class RunObserver {
 public:
  virtual ~RunObserver() = default;
  /// Only with CheckpointPolicy::longest_wait_for_copies: intervals after `step` follow, though the recovery
  /// has not ended. Nothing is saved until on_start tells of that end, with the same step.
  virtual void on_ahead(Step /*step*/) {}
  /// Right before on_start: how many disks hold the run.
  virtual void on_disks(Machine /*count*/) {}
  /// All processes go on after `step`: at the start, and after every recovery.
  virtual void on_start(Step /*step*/) {}
  virtual void on_interval(Interval /*interval*/) {}
  /// Also right after on_start, unless nothing is saved yet.
  virtual void on_saved(Step /*step*/) {}
  /// The epoch ended, and the run is going back to a checkpoint.
  virtual void on_rollback() {}
  /// Something that the user should read, such as what was lost or damaged. What concerns the whole
  /// run comes to the first process of each machine.
  virtual void on_notice(const std::string& /*text*/) {}
  /// On rank 0, from any thread: why it has been waiting for the witness. An empty text ends that.
  virtual void on_witness_away(const std::string& /*why*/) {}
  /// Asked every interval. If any process says yes, all save and stop at one boundary.
  virtual bool stop_requested() { return false; }
};

/// One that the run goes on without, though the user has listed it.
struct LeftOutMachine {
  Machine position = 0;  ///< In the full list.
  std::string name;
};

struct RunOptions {
  /// The run uses `checkpoints` and `record` in it, and goes on from what they hold. The processes of one
  /// machine must name the same folder.
  Path folder;
  Placement placement;
  Step interval_steps = 1;
  Step last_step = 0;
  CheckpointPolicy checkpoints = {};
  /// For a branch, in every call. It begins with the origin's state, record and totals, whatever connect()
  /// gives: the application must know that it can load those items. It never goes back behind that step.
  std::optional<Origin> origin = {};
  /// If the last saved checkpoint is lost. Otherwise that is a Fault, which removes nothing: for a run
  /// without some of its machines, whose disks may yet come back.
  bool may_recompute = true;
  /// Stored as StoredSteps::label, for a reader that cannot compute the digest from connect(). 0 for none.
  Digest label = 0;
  /// If the run has a witness, if machines have left the list, or if a file cannot be read at the start.
  /// Unless some process accepts that, the loss is then an InputError or a Fault.
  bool accepts_lost_steps = false;
  /// A run that has finished at `last_step` without a checkpoint is simulated again, for the application's
  /// state. If this is false, such a call only completes the record and gives the result, and leaves that
  /// state as it is.
  bool needs_final_state = true;
  WitnessOptions witness = {};
  /// Tells this run's files from those of another run of the same model, which are then refused. It is the
  /// same in every call. With 0, any run's files of this model and origin will do.
  std::uint64_t id = 0;
  /// Ascending, and alike on all processes. The copies then lie so that they outlast a rack of the full list.
  std::vector<LeftOutMachine> left_out = {};
  /// The most bytes that `folder` may hold on this process's disk, with all other files in it. It counts like
  /// a disk of that size, and a write beyond it throws OverQuota. Alike for the processes that share the
  /// folder, and on all processes or on none.
  std::optional<std::uint64_t> disk_budget = {};
  /// Empty, or the name of each machine's rack, also of those that are left out. Alike on all processes.
  /// No rack then has all copies of anything.
  std::vector<std::string> racks = {};
  RecordPolicy record = {};
};

/// Counts and totals are the whole run's, and equal on all processes. Times are this process's.
struct RunResult {
  bool finished = false;  ///< Otherwise it stopped on request.
  Step first_step = 0;    ///< Where this call started.
  Step last_step = 0;
  Step last_saved_step = 0;
  std::uint64_t recoveries = 0;
  std::uint64_t recorded_spikes = 0;
  Digest record_digest = 0;  ///< The sum of digest_of(spike).
  Digest sample_digest = 0;  ///< The sum of digest_of(sample).
  Totals totals;             ///< Empty after a run of no steps.
  Duration start{};          ///< Until the first interval: joining, connecting and loading.
  Duration simulate{};       ///< From there to the end of the closing round.
  Duration checkpoint{};     ///< The part of `simulate` that checkpoints held the simulation up.
  Duration final_save{};
  Duration longest_unsaved{};  ///< The most work that a crash could have cost.
  Duration replay{};           ///< In the start and in all recoveries.
  Step replayed_steps = 0;     ///< In the last of those.
  /// How many this call began.
  std::uint64_t whole_checkpoints = 0;
  std::uint64_t brief_checkpoints = 0;
  std::uint64_t bases = 0;       ///< Links of fresh slices.
  std::uint64_t part_bytes = 0;  ///< Of this process's file of the final checkpoint, if it wrote one.
  Duration saving_cost{};  ///< An estimate of all that checkpoints took from `simulate`, also beside it.
};

/// The folder's run is beyond RunOptions::last_step. All processes get this from the same call, and the
/// communicator stays usable, so a program that was started anew can go on to its next call.
struct StepPassed : InputError {
  StepPassed(const std::string& message, Step its_step) : InputError(message), reached(its_step) {}
  Step reached;  ///< The lowest last step that a call may have.
};

/// Collective. Returns when the last step, or the step of a requested stop, is saved; a finished run's whole
/// record is then synced on machine 0, and the application has the state of RunResult::last_step. The caller
/// may have joined before. It may use the communicator further, also for another run(), and must leave() it.
/// It is a UsageError if the processes' options, but for their paths, or the digests from connect() differ.
/// On any error but StepPassed it aborts the run for all, with exit_status_of(error) as the code, and
/// rethrows.
RunResult run(Simulation& simulation, Communicator& communicator, Disk& disk, const RunOptions& options,
              RunObserver& observer);

/// 2 for an InputError, 3 for a Fault, a PeerAborted's own code, else 1.
int exit_status_of(const std::exception& error);

}  // namespace spikemux
