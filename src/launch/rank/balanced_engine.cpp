#include "launch/rank/balanced_engine.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <numeric>

#include "launch/folder/checks/label.hpp"
#include "launch/folder/guards/guarded_disk.hpp"
#include "launch/rank/gather.hpp"
#include "launch/rank/saved_changes.hpp"
#include "launch/rank/share_room.hpp"
#include "simulator/dynamics/input/learned_range.hpp"
#include "simulator/dynamics/learning/normalizer.hpp"
#include "simulator/engine/plan/plan.hpp"
#include "simulator/engine/state/branch_items.hpp"
#include "spikemux/hubs.hpp"

namespace spikemux::launch {
namespace {

using Clock = std::chrono::steady_clock;

/// In Ballot::any, a veto: some rank's period has not yet passed, or its weights are still under way.
constexpr std::uint32_t not_yet = 1U << 31;
/// Beside the build, a move takes a save and a load.
constexpr double save_and_load_s = 0.5;
/// A build that has the rows of the blocks that stay takes so much of one that draws all.
constexpr double part_of_first_build = 0.3;
/// A worker gathers learned weights from their rows, and scatters them again.
constexpr double carrying_s_per_byte = 5e-9;

Duration in_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

/// Its computing time, for a usual rate and processor.
Duration guess_interval(const sim::Model& model, const sim::EngineOptions& options, Rank processes,
                        Worker workers) {
  constexpr double rate_hz = 5;
  constexpr double delivery_s = 8e-9;
  const double synapses =
      sim::plan(model, processes, workers, options, rate_hz).synapses / processes / workers;
  return in_seconds(synapses * rate_hz * model.interval_steps * model.step_ms / 1000 * delivery_s);
}

/// For the log. It names the machines that keep least.
std::string reason_for(const MoveJudge::Move& move, const Machines& machines) {
  constexpr std::size_t most_named = 8;
  const auto share_of = [&](Machine machine) { return move.shares[machines.ranks_on(machine).front()]; };
  std::vector<Machine> order(machines.count());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, share_of);
  std::string text = fmt::format(
      "other shares would have saved {:.0f}% of the last {:.0f} s, and a move should cost {:.1f} s; they are",
      100 * move.saves, move.stretch_s, move.cost.lost_s);
  for (const Machine machine : std::span(order).first(std::min(order.size(), most_named)))
    text += fmt::format("{} {:.2f} on {}", machine == order.front() ? "" : ",", share_of(machine),
                        machines.name(machine));
  if (order.size() <= most_named) return text;
  return fmt::format("{}, and {:.2f} to {:.2f} on the others", text, share_of(order[most_named]),
                     share_of(order.back()));
}

void add_times_and_counts(sim::EngineStats& total, const sim::EngineStats& part) {
  total.update += part.update;
  total.deliver += part.deliver;
  total.sample += part.sample;
  total.wait_for_workers += part.wait_for_workers;
  total.exchange.busy += part.exchange.busy;
  total.exchange.waiting += part.exchange.waiting;
  total.exchange.entries += part.exchange.entries;
  total.exchange.deliveries += part.exchange.deliveries;
}

}  // namespace

BalancedEngine::BalancedEngine(const Job& job, Communicator& communicator, RankWorkers& workers,
                               Monitor& monitor)
    : job_(job),
      communicator_(communicator),
      workers_(workers),
      monitor_(monitor),
      balances_(job.settings.balances && communicator.machines().count() > 1),
      options_(job.settings.engine),
      shards_(communicator, monitor.disk_watch().watch(make_guarded_disk(job.folder, job.check_folder, {})),
              job.folder) {
  options_.on_overflow = [this] { go_back_for_wider_sums(); };
}

Digest BalancedEngine::connect() {
  monitor_.on_join();
  final_digest_.reset();
  is_new_epoch_ = true;
  // Only now, when all ranks are there to hear of it.
  if (!job_.misfit.empty()) throw Fault("without the evicted machines, " + job_.misfit);
  const TimePoint began = Clock::now();
  if (agree_on_sums() && sim::can_widen_sums(model())) {
    forget_engine();
    widened_ = sim::with_widest_sums(job_.model);
  }
  shards_.recall();
  if (balances_) {
    largest_by_disks_ = std::ranges::min(gather(communicator_, job_.largest_share.of_any));
    largest_share_ = std::min(job_.largest_share.own, largest_by_disks_);
    agree_on_shares();
  }
  begin_judging();
  sim::EngineOptions wanted = options_for(agreed_);
  wanted.moved = shards_.deal(model(), wanted);
  const Placement dealt = wanted.placement(model(), communicator_.size());
  const bool rebuilds =
      !engine_ || wanted.hubs != options_.hubs || dealt.digest() != engine_->own_placement().digest();
  next_.reset();
  is_moving_ = false;
  move_times_.on_connect();
  if (since_start_) since_start_->go_on_with(dealt);
  if (rebuilds) build(std::move(wanted));
  if (leaves_weights_in_rows_ && !engine_->has_former_rows()) leaving_.reset();
  if (balances_) arriving_ = LiveMove::confirm(communicator_, std::move(leaving_), dealt);
  if (first_build_time_ == Duration()) first_build_time_ = Clock::now() - began;
  return as_begun(job_.manifest, engine_->connect());
}

sim::EngineOptions BalancedEngine::options_for(const NumberedShares& shares) const {
  sim::EngineOptions options = options_;
  options.moved.reset();
  if (!balances_) return options;
  options.shares = shares.shares == equal_shares(communicator_.size()) ? Shares() : shares.shares;
  options.hubs = shares.hubs;
  return options;
}

void BalancedEngine::go_back_for_wider_sums() {
  if (!sim::can_widen_sums(model())) return;
  has_overflowed_ = true;
  communicator_.end_epoch();
  throw EpochEnded("the sums need more room");
}

bool BalancedEngine::agree_on_sums() {
  const unsigned own = has_overflowed_ || needs_widest_sums_ ? 1 : 0;
  if (all_reduce(communicator_, Channel::main, {own}, Reduction::max)[0] == 0) return false;
  if (!std::exchange(needs_widest_sums_, true) && communicator_.rank() == 0)
    monitor_.on_notice("going on from the last checkpoint with more room for learned weights");
  return true;
}

std::optional<Placement> BalancedEngine::placement() const {
  return options_.placement(model(), communicator_.size());
}

void BalancedEngine::reset() {
  engine_->reset();
  // The factors of past rounds of normalization are not kept.
  if (replayer() != nullptr && can_move_alive(0, 0) && !sim::has_normalization(model()))
    since_start_ = std::make_shared<SpikesSinceStart>(engine_->own_placement(), communicator_.rank());
}

void BalancedEngine::load(Step step, ItemReader& items) {
  if (const auto& origin = job_.manifest.origin; origin && job_.manifest.origins_log && step == origin->step)
    require_same_changes(communicator_, step, items, job_.manifest.origins_log, origin->folder);
  if (!sim::BranchItems::are_needed(model(), step)) return engine_->load(step, items);
  sim::BranchItems changed(model(), placement().value(), communicator_, items);
  engine_->load(step, changed);
}

void BalancedEngine::agree_on_shares() {
  Bytes own;
  ByteWriter writer(own);
  writer.put(agreed_.number);
  writer.array(agreed_.shares);
  writer.array(agreed_.hubs);
  writer.put(agreed_.ledger);
  const Bytes newest = newest_of_all(communicator_, std::move(own));
  ByteReader reader(newest);
  agreed_ = {reader.get<std::uint64_t>(), reader.array<double>(), reader.array<Machine>(),
             reader.get<MoveLedger>()};

  if (!all_fit(agreed_.shares)) {
    agreed_ = first_shares();
    // An eviction changes no survivor's speed, and new shares would move more than the lost shards.
    const std::optional<Shares> former = shards_.former_shares();
    if (!job_.evicted.empty() && agreed_.hubs.empty() && former && all_fit(*former)) agreed_.shares = *former;
    return agree_on_shares();  // so that no rounding can differ between machines
  }
}

void BalancedEngine::begin_judging() {
  monitor_.set_moving(false);
  period_.reset();
  judge_.reset();
  // A run that promises to write no checkpoint has none to move at.
  if (job_.settings.checkpoint_when == CheckpointPolicy::When::never) return;
  const Machines& machines = communicator_.machines();
  if (machines.count() == 1) {
    if (all_reduce(communicator_, Channel::main, {workers_.may_change() ? 1U : 0U}, Reduction::max)[0] == 0)
      return;
    agreed_.shares = equal_shares(communicator_.size());  // The judge keeps them, whatever they are.
    agree_on_shares();
  } else if (!balances_) {
    return;
  }
  judge_.emplace(machines, agreed_.shares, agreed_.hubs, agreed_.ledger);
}

// A machine that took another's place may have less memory.
bool BalancedEngine::all_fit(const Shares& shares) {
  const bool fits = !shares.empty() && shares.at(communicator_.rank()) <= largest_share_;
  return all_reduce(communicator_, Channel::main, {fits ? 1U : 0U}, Reduction::min)[0] != 0;
}

// Nothing is timed here: a second does not tell a slow machine from a disturbed one. See
// journal/balancing.md.
BalancedEngine::NumberedShares BalancedEngine::first_shares() {
  const std::vector<Capacity> ranks = gather(communicator_, capacity_of(workers_.most(), largest_share_));
  std::vector<Machine> hubs = pick_hubs(ranks);
  Shares shares =
      with_room(equal_shares(communicator_.size()), balance(communicator_.machines(), ranks, hubs));
  return {agreed_.number + 1, std::move(shares), std::move(hubs), agreed_.ledger};
}

Shares BalancedEngine::with_room(const Shares& present, Shares wanted) const {
  if (!balances_) return wanted;
  const auto options_with = [&](const Shares& shares) { return options_for({0, shares}); };
  const Placement equal =
      options_with(equal_shares(communicator_.size())).placement(model(), communicator_.size());
  return within_room(model(), equal, largest_by_disks_, present, std::move(wanted),
                     [&](const Shares& shares) { return shards_.preview(model(), options_with(shares)); });
}

std::vector<Machine> BalancedEngine::pick_hubs(std::span<const Capacity> ranks) {
  const Machines& machines = communicator_.machines();
  if (job_.settings.routing != Routing::automatic || options_.compression == Compression::off) return {};
  std::array<Duration, 5> barriers{};
  for (Duration& time : barriers) {
    const TimePoint began = Clock::now();
    communicator_.barrier(Channel::main);
    time = Clock::now() - began;
  }
  std::ranges::sort(barriers);
  const std::size_t workers_here =
      machines.ranks_on(machines.of(communicator_.rank())).size() * workers_.size();
  const Duration interval =
      guess_interval(model(), job_.settings.engine, communicator_.size(), workers_.size());
  const bool pays = hubs_pay(machines.count(), workers_here, barriers[barriers.size() / 2], interval);
  if (all_reduce(communicator_, Channel::main, {pays ? 1U : 0U}, Reduction::sum)[0] * 2 <= ranks.size())
    return {};
  std::vector<double> costs;
  for (Machine machine = 0; machine < machines.count(); ++machine)
    costs.push_back(ranks[machines.ranks_on(machine).front()].cost);
  return choose_hubs(costs);
}

void BalancedEngine::forget_engine() {
  retire_engine();
  former_rows_ = {};
}

void BalancedEngine::retire_engine() {
  if (!engine_) return;
  if (leaving_) leaves_weights_in_rows_ ? leaving_->stop_at(step_) : leaving_->set_aside(*engine_, step_);
  add_times_and_counts(earlier_, engine_->stats());
  if (since_start_) earlier_replay_s_ = replay_s_of_a_share();
  if (keeps_rows()) former_rows_ = engine_->leave_rows();
  engine_.reset();
}

// A script may have changed the model since the rows were drawn.
bool BalancedEngine::keeps_rows() const {
  return engine_->own_placement().block_size() > 1 && !job_.manifest.has_changes();
}

void BalancedEngine::build(sim::EngineOptions options) {
  const TimePoint began = Clock::now();
  if (engine_ && speaks()) monitor_.on_notice("moving neurons to balance the load");
  retire_engine();
  options_ = std::move(options);
  steps_ = 0;
  const Monitor::Building building(monitor_);
  engine_.emplace(model(), communicator_, workers_, options_, std::move(former_rows_));
  const double share = own_share_in(engine_->own_placement());
  const bool is_live = replayer() != nullptr && can_move_alive(share, keeps_rows() ? 0 : share);
  const auto carried = static_cast<double>(is_live ? replayer()->replayable_bytes() : 0);
  const double of_build = keeps_rows() && !engine_->has_former_rows() ? part_of_first_build : 1;
  guessed_cost_ = {.lost_s = of_build * to_seconds(Clock::now() - began) + save_and_load_s +
                             (static_cast<double>(state_bytes()) - carried) * sending_s_per_byte +
                             (keeps_rows() ? 0 : carried * carrying_s_per_byte / workers_.size()),
                   .sending_s = carried * sending_s_per_byte};
}

void BalancedEngine::change_workers() {
  if (move_times_.stands()) workers_.change_if_due([this] { retire_engine(); });
}

void BalancedEngine::rebuild(const std::function<void()>& edit) {
  communicator_.barrier(Channel::main);  // No rank needs the old exchange any more.
  options_.moved = placement();  // Another model may prefer another, but neurons cannot move within an epoch.
  forget_engine();
  edit();
  options_.moved = options_.moved->with_sources(model().neurons());
  engine_.emplace(model(), communicator_, workers_, options_).connect();
}

Ballot BalancedEngine::advance(Interval interval, Ballot ballot, std::vector<Spike>& record) {
  shards_.store();
  if (std::exchange(is_new_epoch_, false)) monitor_.recall_vitals(*engine_);
  steps_ += interval.last - interval.first + 1;
  step_ = interval.last;
  const bool was_live = std::exchange(arriving_, {}) != nullptr;
  const Ballot tally = next_ || is_moving_              ? advance_beside_move(interval, ballot, record)
                       : judge_ && !monitor_.is_ahead() ? advance_and_judge(interval, ballot, record)
                                                        : engine_->advance(interval, ballot, record);
  if (since_start_ && !since_start_->add(interval, replayer()->fired())) since_start_.reset();
  if (move_times_.stands()) end_move(was_live);
  if (const sim::Vitals* vitals = engine_->take_vitals()) monitor_.on_vitals(*vitals, model());
  return tally;
}

Ballot BalancedEngine::advance_and_judge(Interval interval, Ballot ballot, std::vector<Spike>& record) {
  const TimePoint now = Clock::now();
  if (!period_) {
    period_ = {now};
    own_times_.emplace(communicator_.size(), own_time());
    workers_.begin_period({now, times().wait_for_workers});
  }
  if (!is_period_over(now - period_->time, ++period_->intervals)) ballot.any |= not_yet;
  const Ballot tally = engine_->advance(interval, ballot, record);
  advancing_ += Clock::now() - now;
  // Samples serve only to compare ranks.
  if (communicator_.size() > 1) own_times_->count([this] { return own_time(); });
  if ((tally.any & not_yet) == 0) end_period();
  return tally;
}

void BalancedEngine::end_period() {
  const TimePoint now = Clock::now();
  const PeriodStart start = *std::exchange(period_, PeriodStart{now});
  // No move gains more from them than one that spreads a whole share over all others.
  if (since_start_ && !costs_of({1, 1.0 / communicator_.size()}).favour_replay()) since_start_.reset();
  const MoveCost guessed{guessed_cost_.lost_s, since_start_ ? 0 : guessed_cost_.sending_s};
  Bytes own;
  ByteWriter writer(own);
  writer.put(MoveJudge::Figures{to_seconds(now - start.time), largest_share_, guessed,
                                std::exchange(measured_cost_, {}),
                                workers_.end_period({now, times().wait_for_workers})});
  writer.array(own_times_->take(own_time()));
  MoveJudge::Period period{{}, {}, start.intervals};
  for (const Bytes& bytes : communicator_.all_gather(Channel::main, std::move(own))) {
    ByteReader reader(bytes);
    period.ranks.push_back(reader.get<MoveJudge::Figures>());
    period.own_s.push_back(reader.array<float>());
  }
  const Step last_step = job_.is_served ? max_step : model().last_step;
  const std::optional<MoveJudge::Move> move =
      judge_->note(std::move(period), static_cast<double>(last_step - step_) / model().interval_steps);
  agreed_.ledger = judge_->ledger();
  if (move) begin_move(*move);
}

void BalancedEngine::end_move(bool was_live) {
  const auto [standing, cost] = move_times_.on_going_on(Clock::now(), was_live);
  measured_cost_ = cost;
  if (!speaks()) return;
  monitor_.on_notice(
      fmt::format("the move has cost {:.1f} s: it ran beside the simulation for {:.1f} s, and "
                  "then stopped it for {:.1f} s",
                  cost.lost_s, cost.sending_s, to_seconds(standing)));
}

// A run that copies its weights in every save has no replay to spare. A script may change them on their way.
bool BalancedEngine::can_move_alive(double share, double held_twice) const {
  const Settings& settings = job_.settings;
  const bool has_memory =
      held_twice == 0 ||
      (share - held_twice) / job_.largest_share.own + held_twice / job_.largest_live_share <= 1;
  return balances_ && !job_.manifest.has_changes() && sim::can_replay(model()) &&
         settings.checkpoint_when != CheckpointPolicy::When::never &&
         settings.weights != CheckpointPolicy::Replayable::copied && has_memory;
}

double BalancedEngine::own_share_in(const Placement& placement) const {
  return 1.0 * placement.count_on(communicator_.rank()) * placement.processes() /
         static_cast<double>(placement.sources());
}

void BalancedEngine::begin_move(MoveJudge::Move move) {
  move.shares = with_room(agreed_.shares, std::move(move.shares));
  NumberedShares next{agreed_.number + 1, move.shares, agreed_.hubs, move.ledger};
  const Placement& from = engine_->own_placement();
  const Placement to = balances_ ? shards_.preview(model(), options_for(next)) : from;
  if (balances_ && to.digest() == from.digest()) {  // The shards are too coarse to follow.
    agreed_.shares = move.shares;
    judge_.emplace(communicator_.machines(), agreed_.shares, agreed_.hubs, agreed_.ledger);
    return;
  }
  if (balances_ && speaks()) monitor_.on_notice(reason_for(move, communicator_.machines()));
  move_times_.on_decision(Clock::now(), move.ledger.pace_before);
  judge_.reset();
  next_ = std::move(next);
  if (!balances_ || replayer() == nullptr) return ask_for_stop();
  const Turnover turnover = Turnover::between(from, to, communicator_.rank());
  const double share = std::max(own_share_in(from), own_share_in(to));
  leaves_weights_in_rows_ = keeps_rows() && to.block_size() == from.block_size();
  const double staying = leaves_weights_in_rows_ ? 0 : own_share_in(from) - turnover.leaving;
  if (should_replay_arrivals(turnover, can_move_alive(share, staying))) {
    leaving_ = LiveMove::from_start(communicator_, since_start_, from, to);
    return ask_for_stop();
  }
  const double moving = turnover.leaving + turnover.arriving;
  leaving_ =
      LiveMove::begin(communicator_, *engine_, step_, from, to, can_move_alive(share, staying + moving));
  if (!leaving_) return ask_for_stop();
  if (speaks()) monitor_.on_notice("sending learned weights ahead, to balance the load");
}

double BalancedEngine::replay_s_of_a_share() {
  const double share = own_share_in(engine_->own_placement());
  return earlier_replay_s_ + (share > 0 ? to_seconds(replayer()->replay_time().value()) / share : 0);
}

WeightCosts BalancedEngine::costs_of(const Turnover& turnover) {
  const double share = own_share_in(engine_->own_placement());
  const double weight_bytes = share > 0 ? static_cast<double>(replayer()->replayable_bytes()) / share : 0;
  const auto spike_bytes = static_cast<double>(since_start_->bytes() * communicator_.size());
  return {.sending_s = turnover.leaving * weight_bytes * sending_s_per_byte,
          .replay_s = turnover.arriving * replay_s_of_a_share() + spike_bytes * sending_s_per_byte};
}

bool BalancedEngine::should_replay_arrivals(const Turnover& turnover, bool has_memory) {
  if (all_reduce(communicator_, Channel::main, {since_start_ && has_memory ? 1U : 0U}, Reduction::min)[0] ==
      0)
    return false;
  WeightCosts costs = costs_of(turnover);
  costs.take_worst(communicator_);
  return costs.favour_replay();
}

Ballot BalancedEngine::advance_beside_move(Interval interval, Ballot ballot, std::vector<Spike>& record) {
  if (leaving_ && !leaving_->has_arrived()) ballot.any |= not_yet;
  const Ballot tally = engine_->advance(interval, ballot, record);
  if (leaving_) leaving_->add(replayer()->fired());
  move_times_.on_interval(Clock::now(), leaving_ && next_);
  if (next_ && (tally.any & not_yet) == 0) ask_for_stop();
  return tally;
}

void BalancedEngine::ask_for_stop() {
  agreed_ = std::exchange(next_, {}).value();
  is_moving_ = true;
  monitor_.set_moving(true);
}

void BalancedEngine::close() {
  if (std::exchange(is_moving_, false)) move_times_.on_stop();
  if (leaving_) leaving_->end_sending();
  engine_->close();
}

Totals BalancedEngine::with_final_weights(Totals totals, Step step) {
  final_digest_ = engine_->weights_digest(step);
  if (!final_digest_) return totals;
  totals.resize(total_weights_digest + 1);
  totals[total_weights_digest] = *final_digest_;
  return totals;
}

Duration BalancedEngine::computed() const {
  const sim::EngineStats stats = engine_->times();
  return stats.update + stats.deliver;
}

Duration BalancedEngine::own_time() const {
  const sim::EngineStats all = times();
  // A modulator's collective hides the waiting for other ranks in that for the workers.
  if (std::ranges::any_of(model().synapse_types,
                          [](const auto& type) { return type.transmitter.has_value(); }))
    return all.update + all.deliver;
  return advancing_ - all.exchange.waiting - all.exchange.busy;
}

bool BalancedEngine::speaks() const {
  return speaks_for_machine(communicator_.rank(), communicator_.machines(), {});
}

sim::EngineStats BalancedEngine::stats() const {
  sim::EngineStats stats = engine_->stats();
  add_times_and_counts(stats, earlier_);
  return stats;
}

sim::EngineStats BalancedEngine::times() const {
  sim::EngineStats times = engine_->times();
  add_times_and_counts(times, earlier_);
  return times;
}

Duration BalancedEngine::compute_per_step() const { return computed() / std::max<std::uint64_t>(1, steps_); }

}  // namespace spikemux::launch
