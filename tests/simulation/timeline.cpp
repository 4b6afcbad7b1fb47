#include "simulation/timeline.hpp"

#include <algorithm>
#include <utility>

namespace spikemux::simulation {
namespace {

constexpr Duration forever = 1h;  // longer than any simulation

class SimulatedSignal final : public Signal {
 public:
  explicit SimulatedSignal(Timeline& timeline) : timeline_(timeline) {}
  void notify() override { timeline_.ring(bell_); }
  bool wait(Duration limit) override { return timeline_.wait(bell_, limit); }

 private:
  Timeline& timeline_;
  Bell bell_;
};

class SimulatedTask final : public Task {
 public:
  SimulatedTask(Timeline& timeline, Actor& actor, std::function<void()> body) : timeline_(timeline) {
    timeline.start(actor, [this, body = std::move(body)] {
      body();
      timeline_.ring(ended_);
    });
  }
  ~SimulatedTask() override { timeline_.wait(ended_, forever); }

 private:
  Timeline& timeline_;
  Bell ended_;
};

class SimulatedScheduler final : public Scheduler {
 public:
  SimulatedScheduler(Timeline& timeline, Actor& actor)
      : timeline_(timeline), actor_(actor), booted_(timeline.chance().spread(1ms, 1000h)) {}

  TimePoint now() override { return booted_ + timeline_.now(); }
  void sleep(Duration duration) override { timeline_.sleep(duration); }
  std::unique_ptr<Task> spawn(std::function<void()> body) override {
    return std::make_unique<SimulatedTask>(timeline_, actor_, std::move(body));
  }
  std::unique_ptr<Signal> make_signal() override { return std::make_unique<SimulatedSignal>(timeline_); }
  std::uint64_t random() override { return timeline_.chance().bits(); }

 private:
  Timeline& timeline_;
  Actor& actor_;
  TimePoint booted_;  // no two clocks agree
};

}  // namespace

Timeline::Timeline(std::uint64_t seed, StackPool& stacks, Detail detail)
    : chance_(seed), stacks_(stacks), detail_(detail), longest_wake_up_(chance_.spread(10us, 2ms)) {}

void Timeline::after(Duration delay, std::function<void()> action) {
  if (free_actions_.empty()) {
    free_actions_.push_back(actions_.size());
    actions_.emplace_back();
  }
  actions_[free_actions_.back()] = std::move(action);
  events_.push({now_ + delay, ++events_made_, nullptr, 0, free_actions_.back()});
  free_actions_.pop_back();
}

void Timeline::run() {
  while (!is_over_ && !events_.empty()) {
    const Event event = events_.top();
    events_.pop();
    now_ = event.time;
    history_ = mix(history_ + event.number) + now_.count();
    if (event.strand == nullptr) {
      free_actions_.push_back(event.action);
      std::exchange(actions_[event.action], nullptr)();
    } else if (event.turn == event.strand->turn) {
      resume(*event.strand);
    }
  }
}

void Timeline::fail(const std::string& violation) {
  if (is_over_) return;
  trace(Detail::events, "VIOLATION: {}", violation);
  violation_ = violation;
  is_over_ = true;
}

void Timeline::resume(Strand& strand) {
  if (!strand.actor.is_running()) {
    std::vector<Strand*>& held = strand.actor.held;
    if (std::find(held.begin(), held.end(), &strand) == held.end()) held.push_back(&strand);
    return;
  }
  ++strand.turn;
  current_ = &strand;
  strand.fiber.resume();
  current_ = nullptr;
}

void Timeline::wake(Strand& strand, Duration delay) {
  if (delay >= forever) return;
  const Duration late = chance_.spread(1us, longest_wake_up_);
  events_.push({now_ + std::max(delay, 0ns) + late, ++events_made_, &strand, strand.turn, 0});
}

void Timeline::start(Actor& actor, std::function<void()> body) {
  wake(strands_.emplace_back(actor, stacks_, std::move(body)), 0s);
}

void Timeline::ring(Bell& bell) {
  if (!std::exchange(bell.has_rung_, true) && bell.waiter_ != nullptr) wake(*bell.waiter_, 0s);
}

void Timeline::unpause(Actor& actor) {
  if (--actor.pauses > 0) return;
  // In order: a task that the pause interrupted comes first, and may hold a lock.
  for (Strand* strand : std::exchange(actor.held, {})) resume(*strand);
}

void Timeline::sleep(Duration duration) {
  wake(*current_, duration);
  current_->fiber.suspend();
}

bool Timeline::wait(Bell& bell, Duration limit) {
  if (bell.waiter_ != nullptr) fail("misuse: two tasks wait at once on one signal or transport");
  if (!bell.has_rung_) {
    bell.waiter_ = current_;
    sleep(limit);
    bell.waiter_ = nullptr;
  }
  return std::exchange(bell.has_rung_, false);
}

void Timeline::obey_faults() {
  if (current_->actor.is_running()) return;
  current_->actor.held.push_back(current_);
  current_->fiber.suspend();
}

std::unique_ptr<Scheduler> make_scheduler(Timeline& timeline, Actor& actor) {
  return std::make_unique<SimulatedScheduler>(timeline, actor);
}

}  // namespace spikemux::simulation
