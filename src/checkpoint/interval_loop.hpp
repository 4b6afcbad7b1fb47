// Simulates from an epoch's starting point to the end of the run, or of the epoch.
#pragma once

#include "checkpoint/epoch/budgeted_disk.hpp"
#include "checkpoint/recovery/recovery.hpp"
#include "checkpoint/saving/cadence.hpp"
#include "checkpoint/saving/form_choice.hpp"
#include "checkpoint/saving/saver.hpp"
#include "spikemux/large_array.hpp"

namespace spikemux::checkpoint {

/// What one call of run() has seen, over all its epochs.
struct RunSoFar {
  RunResult result;
  std::optional<TimePoint> first_interval;
  TimePoint unsaved_since;  ///< When the state of the last saved checkpoint was taken.
  Duration build{};         ///< The first Simulation::connect().
  bool stop_requested = false;
  /// The application has learned of its end in the interval after this step.
  std::optional<Step> before_sudden_end;
  /// The application goes on where it had ended a run that has finished without a checkpoint.
  bool passes_early_end = false;
  double told_percent = 0;      ///< The cost of saving, as the user has last heard it.
  Duration told_replay{};       ///< Likewise.
  Duration told_lost_disk{};    ///< Likewise.
  std::uint64_t told_lack = 0;  ///< Likewise, of room.
};

class IntervalLoop {
 public:
  /// Takes the log out of `start`, which must outlive it.
  IntervalLoop(const Context& context, StartingPoint& start, Simulation& simulation,
               const RunOptions& options, RunObserver& observer, RunSoFar& so_far, BudgetedDisk& budget);
  ~IntervalLoop();

  /// Collective, before run() and the end of the recovery: see GoAhead. It passes over all saves but those of
  /// kept steps, before which it returns.
  void go_ahead(const std::function<bool()>& has_copied);
  /// Collective. Returns the whole run's counts once the last step, or that of a stop, is saved.
  Counts run();

 private:
  Step wanted_end() const { return std::min(options_.last_step, simulation_.last_step()); }
  Step last_step() const { return std::min(wanted_end(), start_.repeats_from ? start_.step : max_step); }
  /// A clock that stands while the simulation waits for a save, since a recovery does not repeat that.
  TimePoint work_until(TimePoint now) const { return now - so_far_.result.checkpoint; }
  /// False if the processes agreed to stop.
  bool advance();
  Interval next_interval() const;
  /// Returns the tally.
  Ballot simulate_interval(const Ballot& ballot);
  /// After each interval: logs its spikes, or gives up the chain if the application was changed in it.
  void log_interval();
  /// Collective, after the whole checkpoint that such a change has forced.
  void begin_new_chain();
  bool is_last(const Ballot& tally) const;
  /// See StartingPoint::due.
  bool is_due(Step step) const;
  bool saves_at(Step step, const Ballot& tally) const;
  bool keeps(Step step) const;
  Counts repeat(Counts own, const Counts& finished);
  void require_repeated(bool is_equal) const;
  [[noreturn]] void refuse_repeat(std::string_view difference) const;
  Ballot cast_ballot();
  bool is_spill_due() const;
  bool is_laying() const { return forms_ && forms_->is_laying(); }
  /// Those that end before the next checkpoint is due. An automatic one waits for them.
  std::uint64_t intervals_before_a_save() const;
  void lay_link();
  void checkpoint();
  void await_checkpoint();
  /// Notes where the run ends, and returns when.
  TimePoint close(bool has_advanced);
  Counts end();
  Counts save_end(SaveJob job, TimePoint closed);
  void verify_files() const;
  SaveJob cut_record();
  void add_state(SaveJob& job);
  /// Collective. The chain takes the link that was sent apart, if it has arrived.
  void settle_sending(bool ends_run);
  /// Collective, before a save with a checkpoint of so many bytes, and a link with those slices.
  void ask_for_room(const Chain& chain, std::uint64_t part_bytes, Slices slices);
  /// Begins the log anew. Gives what is left of the room for items.
  std::span<std::byte> add_link(SaveJob& job, const Chain& chain);
  /// Takes what it needs from the front of the `room`.
  std::unique_ptr<PartWriter> write_slices(Slices slices, StateKind kind, std::span<std::byte>& room);
  std::span<std::byte> room_for_items();
  void report_saved();
  void count_cost();
  void sum_up_cost();
  void tell_of_cost(Duration age);
  void tell_of_long_replay();
  void tell_of_slow_copies();
  void tell_of_lack_of_room();

  const Context& context_;
  Simulation& simulation_;
  const RunOptions& options_;
  RunObserver& observer_;
  RunSoFar& so_far_;
  BudgetedDisk& budget_;
  Scheduler& scheduler_;
  const StartingPoint& start_;
  const std::uint64_t period_steps_;
  const std::size_t spill_spikes_;
  Cadence cadence_;
  const Duration earlier_cost_ = so_far_.result.saving_cost;  // of other epochs
  std::uint64_t brief_bytes_;                                 // a guess until one is written
  Step step_;
  bool ends_unannounced_ = false;   // the last interval's deliveries may not have known
  bool has_stopped_ = false;        // while it was ahead of the recovery
  std::vector<SaveJob> held_cuts_;  // of the record, likewise
  std::size_t held_bytes_ = 0;      // in those
  std::vector<Spike> record_;
  std::vector<Spike> fired_;  // of one interval, so that the application cannot touch earlier spikes
  SamplePacker samples_;
  Step cut_step_;                // after which record_ begins
  std::uint64_t cut_bytes_ = 0;  // about what this process has recorded since its last save
  Step checkpoint_step_;         // of the latest one begun
  bool follows_whole_;           // the next save
  TimePoint checkpoint_time_;
  Duration logging_time_{};   // of all spikes
  Duration held_by_brief_{};  // of its pause
  TimePoint checkpoint_work_ = work_until(scheduler_.now());
  TimePoint saved_work_ = checkpoint_work_;
  bool is_whole_forced_ = false;                     // the next save, by a change of the application
  std::optional<SpikeLog> log_;                      // unless the next checkpoint is whole in any case
  std::optional<SpikeLog> next_log_;                 // since the link that is being sent apart
  std::optional<FormChoice> forms_;                  // with `log_`
  FormChoice::Form form_ = FormChoice::Form::whole;  // of the latest one begun
  // Kept, since fresh pages would cost more than writing. The saver reads it until its job is done.
  LargeArray<std::byte> held_items_;
  std::unique_ptr<Saver> saver_;
};

}  // namespace spikemux::checkpoint
