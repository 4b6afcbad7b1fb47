// Engines that go through some placements, by one LiveMove after another.
#pragma once

#include <gtest/gtest.h>

#include "simulator/engine/engine.hpp"
#include "spikemux/live_move.hpp"

namespace spikemux::sim::test {

class MovingEngine final : public Simulation, public RunObserver {
 public:
  MovingEngine(const Model& model, Communicator& communicator, Workers& workers, EngineOptions options)
      : model_(model), communicator_(communicator), workers_(workers), options_(std::move(options)) {}

  /// For the next run(). It stops `steps` after the move has begun, or later if that has not arrived.
  void plan_move(Placement to, Step at, Step steps, bool is_from_start) {
    is_from_start_ = is_from_start;
    to_ = std::move(to);
    begins_at_ = at;
    stops_at_ = at + steps;
  }
  /// After that stop.
  void go_on(Step step, bool keeps_rows) {
    if (keeps_rows && options_.moved->block_size() > 1) {
      move_->stop_at(step);
      former_ = engine_->leave_rows();
    } else {
      move_->set_aside(*engine_, step);
    }
    engine_.reset();
    options_.moved = std::exchange(to_, {});
    stops_ = false;
  }
  Engine& engine() { return *engine_; }

  Digest connect() override {
    move_ = LiveMove::confirm(communicator_, std::move(move_), *options_.moved);
    if (!engine_) engine_.emplace(model_, communicator_, workers_, options_, std::move(former_));
    is_moving_ = false;
    if (spikes_) spikes_->go_on_with(*options_.moved);
    return engine_->connect();
  }
  std::optional<Placement> placement() const override { return options_.moved; }
  void reset() override {
    engine_->reset();
    spikes_ = std::make_shared<SpikesSinceStart>(*options_.moved, communicator_.rank());
  }
  void load(Step step, ItemReader& items) override { engine_->load(step, items); }
  void save(ItemWriter& items) override { engine_->save(items); }
  Replayer* replayer() override { return engine_->replayer(); }
  LiveMove* live_move() override { return move_.get(); }
  bool stop_requested() override { return stops_; }

  Ballot advance(Interval interval, Ballot ballot, std::vector<Spike>& record) override {
    constexpr std::uint32_t under_way = 1U << 31;
    if (!is_moving_ || interval.last < stops_at_ || !move_->has_arrived()) ballot.any |= under_way;
    const Ballot tally = engine_->advance(interval, ballot, record);
    if (is_moving_) move_->add(replayer()->fired());
    EXPECT_TRUE(spikes_->add(interval, replayer()->fired()));
    if ((tally.any & under_way) == 0) stops_ = true;
    if (to_ && interval.last == begins_at_) {
      move_ = is_from_start_
                  ? LiveMove::from_start(communicator_, spikes_, *options_.moved, *to_)
                  : LiveMove::begin(communicator_, *engine_, interval.last, *options_.moved, *to_, true);
      is_moving_ = true;
    }
    return tally;
  }
  void close() override {
    if (move_) move_->end_sending();
    engine_->close();
  }

 private:
  const Model& model_;
  Communicator& communicator_;
  Workers& workers_;
  EngineOptions options_;
  std::optional<Engine> engine_;
  std::optional<Placement> to_;
  Step begins_at_ = 0;
  Step stops_at_ = 0;
  bool is_moving_ = false;
  bool stops_ = false;
  bool is_from_start_ = false;
  FormerRows former_;
  std::shared_ptr<SpikesSinceStart> spikes_;
  std::unique_ptr<LiveMove> move_;
};

}  // namespace spikemux::sim::test
