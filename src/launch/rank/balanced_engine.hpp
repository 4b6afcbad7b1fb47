// A rank's engine, built for the shares that the ranks agree on at the start of each epoch.
//
// With --shares auto on several machines, the first shares follow the ranks' cores. The ranks then give their
// times to a MoveJudge now and then. To move, they ask for a stop, which saves, and the next run() builds the
// engine anew and loads that checkpoint. Only the shards that change their owner are sent. Where the memory
// allows, their learned weights go ahead in a LiveMove. A restarted rank takes over the shares of the others.
#pragma once

#include "launch/rank/job.hpp"
#include "launch/rank/kept_shards.hpp"
#include "launch/rank/monitor.hpp"
#include "launch/rank/move_plan.hpp"
#include "launch/rank/move_times.hpp"
#include "launch/rank/own_times.hpp"
#include "launch/rank/rank_workers.hpp"
#include "spikemux/live_move.hpp"

namespace spikemux::launch {

class BalancedEngine final : public PortionedSimulation {
 public:
  /// Builds nothing before connect(). Keeps all four references.
  BalancedEngine(const Job& job, Communicator& communicator, RankWorkers& workers, Monitor& monitor);

  Digest connect() override;
  std::optional<Placement> placement() const override;
  void reset() override;
  void load(Step step, ItemReader& items) override;
  void save(ItemWriter& items) override { engine_->save(items); }
  Ballot advance(Interval interval, Ballot ballot, std::vector<Spike>& record) override;
  bool take_portion(std::vector<Sample>& into) override { return engine_->take_portion(into); }
  void close() override;
  Totals totals() const override { return engine_->totals(); }
  Totals final_totals() override { return with_final_weights(totals(), step_); }
  std::uint64_t state_bytes() const override { return engine_->state_bytes(); }
  Replayer* replayer() override { return engine_->replayer(); }
  LiveMove* live_move() override { return leaving_ ? leaving_.get() : arriving_.get(); }
  /// Once the run has ended. Empty if this rank lacks the weights of that step.
  std::optional<Digest> weights_digest(Step step) const {
    return final_digest_ ? final_digest_ : engine_->weights_digest(step);
  }
  /// Adds that digest as total_weights_digest, if anything learns.
  Totals with_final_weights(Totals totals, Step step);

  const VitalsWatch& vitals_watch() const { return monitor_.vitals_watch(); }
  sim::Engine& engine() { return *engine_; }
  const sim::Engine& engine() const { return *engine_; }
  /// Collective, within an epoch: lets `edit` give the job's model other weights.
  void rebuild(const std::function<void()>& edit);
  /// Before connect(), which then builds for the job's model as it is by then.
  void forget_engine();
  /// When run() has stopped, and is to be called again: a move's stop also serves to change the cores.
  void change_workers();
  /// Collective. Whether learned weights have outgrown any rank's sums, so that all need the widest.
  bool agree_on_sums();

  /// With the times and counts of the engines before the present one.
  sim::EngineStats stats() const;
  /// The present engine's computing time for one step.
  Duration compute_per_step() const;
  /// The time that the first engine's build took.
  Duration build_time() const { return first_build_time_; }
  const MoveTimes& move_times() const { return move_times_; }
  std::uint64_t moves() const { return balances_ && agreed_.number > 0 ? agreed_.number - 1 : 0; }

 private:
  struct NumberedShares {
    std::uint64_t number = 0;  ///< 0 before the first.
    Shares shares;
    std::vector<Machine> hubs = {};
    MoveLedger ledger = {};
  };

  /// Where the period began that the ranks will judge next.
  struct PeriodStart {
    TimePoint time;
    std::uint64_t intervals = 0;  ///< Since then.
  };

  const sim::Model& model() const { return widened_ ? *widened_ : job_.model; }
  /// Ends the epoch, if the next can have wider sums.
  void go_back_for_wider_sums();
  void agree_on_shares();
  void begin_judging();
  bool all_fit(const Shares& shares);
  NumberedShares first_shares();
  /// As much of the way to the `wanted` shares as the disks have room for.
  Shares with_room(const Shares& present, Shares wanted) const;
  std::vector<Machine> pick_hubs(std::span<const Capacity> ranks);
  sim::EngineOptions options_for(const NumberedShares& shares) const;
  void build(sim::EngineOptions options);
  Ballot advance_and_judge(Interval interval, Ballot ballot, std::vector<Spike>& record);
  void end_period();
  void end_move(bool was_live);
  /// For such a share on this rank, if it holds the weights of some of that a second time.
  bool can_move_alive(double share, double held_twice) const;
  /// Both only with `since_start_`.
  double replay_s_of_a_share();
  WeightCosts costs_of(const Turnover& turnover);
  /// Collective. From step 0, in place of sending their weights.
  bool should_replay_arrivals(const Turnover& turnover, bool has_memory);
  double own_share_in(const Placement& placement) const;
  void begin_move(MoveJudge::Move move);
  Ballot advance_beside_move(Interval interval, Ballot ballot, std::vector<Spike>& record);
  void ask_for_stop();
  /// Ends the engine, and keeps what the next one and a move can use.
  void retire_engine();
  bool keeps_rows() const;
  Duration computed() const;
  /// In all of advance_and_judge(), without what no share changes: the exchange, and waiting for other ranks.
  Duration own_time() const;
  /// As stats(), but see Engine::times().
  sim::EngineStats times() const;
  bool speaks() const;

  const Job& job_;
  Communicator& communicator_;
  RankWorkers& workers_;
  Monitor& monitor_;
  bool balances_;
  sim::EngineOptions options_;
  bool has_overflowed_ = false;        // on this rank
  bool needs_widest_sums_ = false;     // as agreed
  std::optional<sim::Model> widened_;  // in place of the job's, if that lacks them
  std::optional<sim::Engine> engine_;
  sim::FormerRows former_rows_;  // between two engines
  sim::EngineStats earlier_;
  std::uint64_t steps_ = 0;  // of the present engine
  Duration first_build_time_{};
  MoveCost guessed_cost_;
  MoveCost measured_cost_;  // until the judge has it

  bool is_new_epoch_ = false;           // until its first interval
  std::optional<Digest> final_digest_;  // of the weights, once this epoch has needed it

  KeptShards shards_;
  double largest_by_disks_ = 1;
  double largest_share_ = 1;  // of this rank
  NumberedShares agreed_;
  std::optional<MoveJudge> judge_;  // while a move may be decided
  std::optional<PeriodStart> period_;
  std::optional<OwnTimes> own_times_;
  Duration advancing_{};                           // in advance_and_judge()
  std::optional<NumberedShares> next_;             // until their weights have arrived
  std::shared_ptr<SpikesSinceStart> since_start_;  // while a move might gain from them
  double earlier_replay_s_ = 0;                    // for a share of 1, of the steps of earlier engines
  bool leaves_weights_in_rows_ = false;            // of the last move, for the neurons that stay
  std::unique_ptr<LiveMove> leaving_;              // that this epoch has begun
  std::unique_ptr<LiveMove> arriving_;             // that has led to this epoch, until its first interval
  bool is_moving_ = false;                         // the stop has been asked for
  Step step_ = 0;                                  // the last that was advanced
  MoveTimes move_times_;
};

}  // namespace spikemux::launch
