// A rank's engine in a run that a script reads and changes. All ranks carry out the orders of the first one's
// Director.
//
// NEST passes a slice's spikes through their synapses only when the next slice begins. So an advance ends
// with those spikes held, and orders are taken inside an interval of run(), which is whole slices. A
// checkpoint therefore never has held spikes. See journal/live-kernel.md.
//
// It is its own Replayer, since an order may replace the engine. See journal/slices-for-scripts.md.
#pragma once

#include "launch/rank/balanced_engine.hpp"
#include "launch/serving/answer_copies.hpp"
#include "launch/serving/director.hpp"
#include "launch/serving/log_copies.hpp"
#include "launch/serving/outbound.hpp"
#include "simulator/changes/combined_edits.hpp"

namespace spikemux::launch {

class SteeredEngine final : public Simulation, private Replayer {
 public:
  /// Builds nothing before connect(). Keeps all four references.
  SteeredEngine(const Job& job, Communicator& communicator, RankWorkers& workers, Monitor& monitor);

  BalancedEngine& balanced() { return balanced_; }
  /// Gives them the intervals and the end that this run needs.
  void adjust(RunOptions& options) const;

  /// With the duration that the log had at the last save.
  Options options() const { return job_.manifest.options; }

  Digest connect() override;
  std::optional<Placement> placement() const override { return balanced_.placement(); }
  std::optional<std::uint64_t> growing_sources() const override { return job_.model.neurons(); }
  void reset() override;
  void load(Step step, ItemReader& items) override;
  void save(ItemWriter& items) override;
  Ballot advance(Interval interval, Ballot ballot, std::vector<Spike>& record) override;
  void take_samples(std::vector<Sample>& samples) override;
  void close() override;
  Totals totals() const override;
  Totals final_totals() override { return balanced_.with_final_weights(totals(), step_); }
  Digest history(Step step) const override;
  std::uint64_t state_bytes() const override { return balanced_.state_bytes(); }
  std::optional<Interval> taken_back() const override { return taken_back_; }
  Step step_before_taken_back() const override { return before_taken_back_; }
  bool leads_to(Step step, const std::function<Totals()>& totals, bool is_saved) override;
  void on_recovered() override;
  Step last_step() const override { return final_step_; }
  /// Also if nothing learns yet.
  Replayer* replayer() override { return this; }

 private:
  std::uint64_t replayable_bytes() const override { return learning().replayable_bytes(); }
  std::span<const Spike> fired() const override { return fired_; }
  void keep_since(Step step) override { learning().keep_since(step); }
  bool can_replay() const override;
  void save_brief(ItemWriter& items) override;
  void begin_replay(Step step, const ItemReader& totals) override { go_to_saved(step, totals); }
  void replay(const Past& past) override { learning().replay(past); }
  void load_brief(Step step, ItemReader& items) override { learning().load_brief(step, items); }
  void make_whole(ItemReader& brief, ItemWriter& whole) override { learning().make_whole(brief, whole); }
  std::optional<Duration> replay_time() const override { return learning().replay_time(); }
  bool has_slices() const override { return learning().has_slices(); }
  bool takes_shortcuts() const override { return learning().takes_shortcuts(); }
  bool acts_on(SourceId source, Slices needed) const override { return learning().acts_on(source, needed); }
  bool listens_to(SourceId source) const override { return learning().listens_to(source); }
  std::vector<std::uint64_t> slice_bytes() override { return learning().slice_bytes(); }
  void save_slices(Slices slices, ItemWriter& items) override { learning().save_slices(slices, items); }
  /// The present engine's.
  Replayer& learning() const;

  sim::Model& model() { return job_.model; }
  sim::Engine& engine() { return balanced_.engine(); }

  const AnswerFile* answers() const { return director_ ? director_->answers() : nullptr; }
  Step interval_steps() const;
  /// Collective.
  bool holds_anywhere(bool own);
  /// On the first rank, until welcome_back().
  std::optional<ScriptPlace> returning_script() const;
  /// A script that returns must read any that its machine has lacked, or the log that has replaced the one it
  /// has followed, so this start then ends with a Fault.
  void fetch_answers(bool script_returns, bool has_followed_old_log);
  /// If the script has been started again: notes the steps that the end of its earlier start has decided.
  void expect_return(sim::FoundLog& log);
  /// Gives all machines the log that connect() has found. Only now has the witness accepted its history.
  void share_log();
  /// Once the recovery has given those up. Until then the folders hold the earlier start's run, whole.
  void welcome_back();

  sim::Model unedited_model() const;
  /// Only engines for the same weights can be connected, and a restarted rank knows only the first model. So
  /// if the ranks differ, have added neurons or need wider sums, all go back to that.
  void agree_on_build();
  /// Gives the model the edits that the state of that step includes.
  void go_to(Step step);
  /// Its first part: gives `edited` the latest summary's edits, if any, and returns how many needed a build.
  std::uint64_t go_to_summary(Step step, sim::Model& edited);
  void summarise_log();
  /// The same for a checkpoint, whose totals must fit the log.
  void go_to_saved(Step step, const ItemReader& totals);
  /// For both kinds of checkpoint.
  void before_saving();
  Order next_order();
  void aim_at(const Order& order);
  void carry_out(const Order& order);
  /// False if the script was told of an InputError.
  bool is_valid(const std::function<void()>& check);
  void edit(ByteView text);
  void set_weights(ByteView body);
  sim::OriginModel as_origin();
  void rebuild(sim::OriginModel origin, const std::function<void()>& change);
  void rebuild_for(sim::Edit& edit);
  void apply(sim::Edit& edit, sim::Model& to) const;
  /// Gives the dormant projections their synapses, if their step has passed.
  void wake_if_due();

  /// The next steps after `after` that fit into one exchange.
  Interval piece(Step after, Step last) const {
    return {after + 1, after + std::min(last - after, job_.model.interval_steps)};
  }
  Ballot advance_piece(Interval steps, Ballot ballot, std::vector<Spike>& record);
  void hold_piece(Interval steps, std::vector<Spike>& record);
  Ballot pass_piece(Interval steps, Ballot ballot);
  /// Keeps those up to that step which lie in their multimeters' present windows.
  void pass_held_samples(Step last);
  void send_events();
  void share_stop();
  void secure_log(bool checks_all);

  const sim::Model& first_;
  Job job_;  // with the edited model
  Communicator& communicator_;
  Monitor& monitor_;
  BalancedEngine balanced_;
  Outbound outbound_;
  LogCopies log_copies_;
  AnswerCopies answer_copies_;
  std::optional<Director> director_;  // on the first rank
  sim::CombinedEdits edits_;          // likewise
  std::uint64_t launch_ = 0;          // the first rank's

  std::optional<sim::FoundLog> unshared_log_;
  std::optional<Interval> taken_back_;  // until welcome_back()
  Step before_taken_back_ = 0;
  bool has_saved_before_return_ = false;  // Once is enough, even if that checkpoint is then lost.
  Step step_ = 0;                         // of the neurons
  Step passed_ = 0;                       // of the synapses
  std::vector<Spike> held_;
  std::vector<Spike> fired_;  // in this interval
  sim::Advance goal_;
  Step events_after_ = max_step;
  Step final_step_ = max_step;
  std::vector<Sample> held_samples_;
  std::vector<Sample> samples_;                           // for the record
  Totals earlier_totals_;                                 // of the engines that edits have replaced
  Totals loaded_totals_;                                  // this rank's share
  std::uint64_t builds_ = 0;                              // the model's edits that needed one
  std::optional<std::pair<Step, Digest>> saved_history_;  // of this epoch's last save
  bool has_widest_sums_ = false;
  bool has_begun_ = false;
  bool has_changed_learning_ = false;  // since the last whole save, or go_to()
  bool has_late_events_ = false;       // of steps whose other events were sent
  TimePoint next_look_;
};

}  // namespace spikemux::launch
