// Stories about when machines are evicted, and when they give up.
#include <algorithm>
#include <utility>

#include "simulation/generations/story.hpp"

namespace spikemux::simulation {
namespace {

using namespace launch;

/// Until a launcher takes its ranks for paused.
constexpr Duration time_to_see_a_hang = 2s;

class Evictions final : public Story {
 public:
  Evictions(Timeline& timeline, Machine more)
      : Story{timeline, static_cast<Machine>(more + timeline.chance().between(3, 7)),
              timeline.chance().spread(2s, 15s)} {}

 private:
  void plot() override {
    for (const Machine machine : all_) fleet_[machine].limits.progress_timeout += chance_.up_to(20s);
    start_all();
    while (fleet_.ran().machines.size() > 2) {
      const auto fault = chance_.pick(
          {&Evictions::crash, &Evictions::pause_for_long, &Evictions::pause_ranks, &Evictions::hang_disk,
           &Evictions::cut_link, &Evictions::come_back_and_hang, &Evictions::disturb_the_wait,
           &Evictions::lose_two, &Evictions::come_back_in_time, &Evictions::end_an_outage});
      (this->*fault)(chance_.pick(fleet_.ran().machines));
      timeline_.sleep(3s);
    }
  }

  Machine other_than(Machine machine) { return chance_.pick(without(fleet_.ran().machines, {machine})); }

  void expect_eviction_after(Duration time, Machine lost, const std::string& fault, Duration to_notice = {}) {
    if (expect_eviction({lost}, to_notice + time + longest_eviction, fault) < time)
      timeline_.fail("patience: a machine is evicted too early after " + fault);
  }

  void expect_to_leave(Machine evicted, Duration limit) {
    const Generation before = fleet_.ran();
    expect(limit, "the evicted machine to leave", [&] { return !fleet_.is_alive(evicted); });
    if (process(evicted).dismissal != Dismissal::evicted) timeline_.fail("leaving: it gives another reason");
    timeline_.sleep(evict_after_ + longest_eviction);
    expect_progress(500ms, "it has left");
    if (fleet_.ran() != before) timeline_.fail("leaving: an evicted machine disturbs the run");
  }

  void crash(Machine lost) {
    fleet_.crash(lost);
    expect_eviction_after(evict_after_, lost, "a crash");
  }

  void pause_for_long(Machine lost) {
    ++process(lost).pauses;
    expect_eviction_after(evict_after_, lost, "a pause");
    timeline_.after(0s, [this, lost] { timeline_.unpause(process(lost)); });
    expect_to_leave(lost, longest_eviction);
  }

  void pause_ranks(Machine lost) {
    process(lost).ranks_are_paused = true;
    expect_eviction_after(evict_after_, lost, "a pause of the ranks", time_to_see_a_hang);
    expect_to_leave(lost, longest_eviction);
  }

  /// It goes before the least patient machine would give up.
  void hang_disk(Machine lost) {
    process(lost).disk_hangs = true;
    Duration least = Duration::max();
    for (const Machine machine : fleet_.ran().machines)
      least = std::min(least, fleet_[machine].limits.progress_timeout);
    expect_eviction_after(least, lost, "a hung disk");
    expect_to_leave(lost, longest_eviction);
  }

  void cut_link(Machine one) {
    const Machine other = other_than(one);
    fleet_.cut({{one, other}, {other, one}});
    expect_eviction_after(evict_after_, std::max(one, other), "a cut link");
    expect_to_leave(std::max(one, other), longest_eviction);
  }

  void come_back_and_hang(Machine lost) {
    fleet_.crash(lost);
    timeline_.after(chance_.up_to(evict_after_ - 1s), [this, lost] {
      fleet_.start(lost);
      (chance_.one_in(2) ? process(lost).reads_for : process(lost).loads_for) = 1h;
    });
    expect_eviction_after(timeout_, lost, "a start that hangs");
  }

  /// The count may begin anew, which must not make anybody give up.
  void disturb_the_wait(Machine lost) {
    fleet_.crash(lost);
    const Machine leader = without(fleet_.ran().machines, {lost}).front();
    timeline_.sleep(chance_.up_to(evict_after_));
    const Duration away = chance_.one_in(2) ? chance_.up_to(std::min<Duration>(evict_after_ - 1s, 3s)) : 0s;
    away == 0s ? void(process(leader).agreement_process_dies = true) : pause(leader, away);
    expect_eviction({lost}, away + evict_after_ + longest_eviction, "a fault of the leader");
  }

  void lose_two(Machine first) {
    if (fleet_.ran().machines.size() < 5) return;
    const Machine second = other_than(first);
    fleet_.crash(first);
    timeline_.sleep(chance_.up_to(evict_after_));
    fleet_.crash(second);
    expect_eviction({std::min(first, second), std::max(first, second)}, evict_after_ + 2 * longest_eviction,
                    "a second loss");
  }

  /// It may take longer than --evict-after to read and load the model, since it answers meanwhile.
  void come_back_in_time(Machine machine) {
    const Duration away = chance_.up_to(evict_after_ - 1s);
    if (chance_.one_in(2)) {
      pause(machine, away);
    } else {
      fleet_.crash(machine);
      timeline_.sleep(away);
      fleet_.start(machine);
      (chance_.one_in(2) ? process(machine).reads_for : process(machine).loads_for) = timeout_ - away - 3s;
    }
    expect_eviction({}, timeout_, "a return in time");
  }

  /// The last machine's links come back later than the others'.
  void end_an_outage(Machine last) {
    for (const Machine machine : all_) {
      const std::vector<Route> routes = routes_around({machine});
      fleet_.cut(routes);
      const Duration later = machine == last ? std::min<Duration>(evict_after_ - 2s, 2s) : 0s;
      timeline_.after(evict_after_ + 1s + later, [this, routes] { fleet_.heal(routes); });
    }
    expect_eviction({}, timeout_, "an outage");
  }
};

class SilentWitness final : public Story {
 public:
  SilentWitness(Timeline& timeline, Machine more)
      : Story{timeline, static_cast<Machine>(more + timeline.chance().between(3, 7)),
              timeline.chance().spread(2s, 15s)} {}

 private:
  void plot() override {
    for (const Machine machine : all_) fleet_[machine].limits.progress_timeout = 4 * timeout_;
    start_all();
    fleet_.record->late_one_in = 5;
    for (const MachineSet& lost : {MachineSet(), MachineSet{chance_.pick(all_)}}) {
      const Duration away = timeout_ + longest_eviction + chance_.up_to(timeout_);
      fleet_.record->away_until = timeline_.now() + away;
      for (const Machine machine : lost) fleet_.crash(machine);
      expect_eviction(lost, away + longest_eviction, "the witness's return");
    }
  }
};

class TwoCuts final : public Story {
 public:
  TwoCuts(Timeline& timeline, Machine more)
      : Story{timeline, static_cast<Machine>(more + timeline.chance().between(4, 9)),
              timeline.chance().spread(2s, 15s)} {}

 private:
  void plot() override {
    start_all();
    chance_.one_in(3) ? cut_apart() : cut_at_one_machine();
  }

  void cut_apart() {
    MachineSet uncut = all_;
    for (int cuts = 0; cuts < 2; ++cuts) {
      const Machine one = chance_.pick(uncut);
      const Machine other = chance_.pick(without(uncut, {one}));
      uncut = without(without(uncut, {one}), {other});
      fleet_.cut({{one, other}, {other, one}});
    }
    const Duration for_both = 2 * (evict_after_ + 2 * longest_eviction);
    expect_progress(for_both, "two cut links without a common end");
    if (fleet_.ran().machines.size() + 2 != all_.size())
      timeline_.fail("eviction: two cuts cost three machines");
  }

  void cut_at_one_machine() {
    const Machine bad = chance_.one_in(2) ? all_.front() : chance_.pick(all_);
    MachineSet reached = without(all_, {bad});
    // Among more machines, nobody tries most of the links that the ranks do not use.
    const auto unused = all_.size() <= Rings::most_that_all_call ? &Fleet::cut_unused : &Fleet::cut;
    for (const auto cut : {&Fleet::cut, chance_.pick({&Fleet::cut, unused})}) {
      const Machine far = chance_.pick(reached);
      reached = without(reached, {far});
      (fleet_.*cut)({{bad, far}, {far, bad}});
    }
    // A leader gives way to the next, which counts anew.
    if (expect_eviction({bad}, evict_after_ + 2 * longest_eviction, "two cut links") < evict_after_)
      timeline_.fail("patience: a machine is evicted too early after two cut links");
    expect(longest_eviction, "the evicted machine to leave", [&] { return !fleet_.is_alive(bad); });
  }
};

class GivingUp final : public Story {
 public:
  GivingUp(Timeline& timeline, Machine more)
      : Story{timeline, static_cast<Machine>(more + timeline.chance().between(2, 7)),
              timeline.chance().spread(2s, 15s)} {}

 private:
  void plot() override {
    start_all();
    lose_most();
    resume_without(some_machines(chance_.between(1, all_.size() - 1)));
    start_all();
  }

  MachineSet some_machines(std::size_t count) {
    MachineSet machines = all_;
    while (machines.size() > count) machines = without(machines, {chance_.pick(machines)});
    return machines;
  }

  void expect_all_to_give_up(const MachineSet& machines, Duration slack) {
    const std::uint64_t saved = fleet_.saved_step();
    const auto alive = [&] { return those_of(machines, std::bind_front(&Fleet::is_alive, &fleet_)); };
    timeline_.sleep(timeout_ - 2 * tick);
    if (alive() != machines) timeline_.fail("patience: a machine gives up too early");
    expect(slack, "all to give up", [&] { return alive().empty(); });
    if (fleet_.saved_step() != saved) timeline_.fail("half: too few machines have gone on");
  }

  void lose_most() {
    const MachineSet lost = some_machines(all_.size() == 2 ? 1 : all_.size() / 2 + 1);
    const bool hang = chance_.one_in(2);
    for (const Machine machine : lost)
      hang ? void(process(machine).disk_hangs = true) : fleet_.crash(machine);
    expect_all_to_give_up(without(all_, lost), 2s);
  }

  /// Those that come print one and the same shorter list, although they give up at different times.
  void resume_without(const MachineSet& lost) {
    for (const Machine machine : all_) fleet_.crash(machine);
    const Duration gaps = evict_after_;
    const MachineSet others = without(all_, lost);
    for (const Machine machine : others)
      timeline_.after(chance_.up_to(gaps), [this, machine] { fleet_.start(machine); });
    expect_all_to_give_up(others, gaps + longest_eviction);
    for (const Machine machine : others) {
      if (process(machine).missed_at_start != lost) timeline_.fail("advice: it leaves out other machines");
    }
  }
};

class Large final : public Story {
 public:
  Large(Timeline& timeline, Machine count) : Story(timeline, count, 5s) {}

 private:
  void plot() override {
    start_all();
    tell_cost("start");
    for (const Machine lost : {all_.back(), all_.front()}) {
      fleet_.crash(lost);
      const Duration late =
          expect_eviction({lost}, evict_after_ + longest_eviction, "a crash") - evict_after_;
      timeline_.sleep(3s);
      tell_cost(fmt::format("machine {} evicted {:.2f} s after its time", lost, to_seconds(late)));
    }
  }

  void tell_cost(const std::string& what) {
    std::uint64_t sum = 0;
    std::uint64_t most = 0;
    for (const Machine machine : all_) {
      const std::uint64_t messages = std::exchange(fleet_[machine].messages, 0);
      sum += messages;
      most = std::max(most, messages);
    }
    fmt::print("{}: {} messages from each machine, and {} from the busiest\n", what, sum / all_.size(), most);
    if (sum / all_.size() > 300) timeline_.fail("cost: the machines all call each other");
  }
};

class Halves final : public Story {
 public:
  Halves(Timeline& timeline, Machine more)
      : Story{timeline, static_cast<Machine>(more + 2 * timeline.chance().between(2, 4)),
              timeline.chance().spread(2s, 15s)} {}

 private:
  void plot() override {
    start_all();
    MachineSet half = all_;
    while (2 * half.size() > all_.size()) half = without(half, {chance_.pick(half)});
    const std::uint64_t kind = chance_.below(3);
    if (kind == 0) {
      for (const Machine machine : half) fleet_.crash(machine);
      expect_eviction(half, evict_after_ + longest_eviction, "the loss of a rack");
    } else {
      kind == 1 ? cut_between(half) : fail_on_both_sides_of(half);
    }
  }

  void cut_between(const MachineSet& half) {
    fleet_.cut(routes_around(half));
    expect_progress(std::max<Duration>(evict_after_, 3s) + longest_eviction, "a cut between two racks");
    const Generation winner = fleet_.ran();
    timeline_.sleep(chance_.spread(1ms, evict_after_));
    fleet_.heal(routes_around(half));
    const MachineSet losers = without(all_, winner.machines);
    expect(timeout_ + longest_eviction, "the other rack to leave",
           [&] { return std::ranges::none_of(losers, std::bind_front(&Fleet::is_alive, &fleet_)); });
    expect_progress(1s, "that");
    if (fleet_.ran() != winner) timeline_.fail("halves: the loser has disturbed the winner");
  }

  /// As if each lacked some state.
  void fail_on_both_sides_of(const MachineSet& half) {
    fleet_.cut(routes_around(half));
    const std::uint64_t saved = std::exchange(fleet_.record->saved_step, ~std::uint64_t{0});
    expect(std::max<Duration>(evict_after_, 3s) + longest_eviction, "both racks to try",
           [&] { return fleet_.record->refusals == 2; });
    timeline_.sleep(chance_.up_to(evict_after_));
    fleet_.record->saved_step = saved;
    fleet_.heal(routes_around(half));
    expect_eviction({}, timeout_, "the end of the cut");
    if (fleet_.record->refusals > 2) timeline_.fail("halves: one has tried twice");
  }
};

class Spares final : public Story {
 public:
  Spares(Timeline& timeline, Machine more)
      : Story{timeline, static_cast<Machine>(more + timeline.chance().between(5, 9)),
              timeline.chance().spread(2s, 15s)} {}

 private:
  void plot() override {
    const auto spares = static_cast<Machine>(chance_.below(3));
    for (const Machine machine : all_) fleet_[machine].limits.spares = spares;
    start_all();
    for (int turn = 0; turn < 8; ++turn) {
      const MachineSet dead = without(all_, alive());
      const unsigned generations = fleet_.generations_run();
      const bool loses_one = dead.empty() || (alive().size() > 3 && chance_.one_in(2));
      const MachineSet before = fleet_.ran().machines;
      const Machine machine = chance_.pick(loses_one ? alive() : dead);
      loses_one ? fleet_.crash(machine) : fleet_.start(machine);
      const std::size_t wanted = std::min(alive().size(), all_.size() - spares);
      expect((loses_one ? evict_after_ : 0s) + 2 * longest_eviction, "all places to be filled", [&] {
        return fleet_.ran().machines.size() == wanted &&
               std::ranges::includes(alive(), fleet_.ran().machines);
      });
      expect_progress(longest_eviction, "that");
      const MachineSet living = alive();
      timeline_.sleep(chance_.spread(2s, 2 * timeout_));
      if (alive() != living) timeline_.fail("spares: one has left");
      if (fleet_.generations_run() > generations + (fleet_.ran().machines != before ? 1 : 0))
        timeline_.fail("spares: one change has cost two builds");
    }
  }

  MachineSet alive() const { return those_of(all_, std::bind_front(&Fleet::is_alive, &fleet_)); }
};

}  // namespace

std::unique_ptr<Story> story_of_spares(Timeline& timeline, Machine more) {
  return std::make_unique<Spares>(timeline, more);
}

std::unique_ptr<Story> story_of_halves(Timeline& timeline, Machine more) {
  return std::make_unique<Halves>(timeline, more);
}

std::unique_ptr<Story> story_of_evictions(Timeline& timeline, Machine more) {
  return std::make_unique<Evictions>(timeline, more);
}

std::unique_ptr<Story> story_of_a_silent_witness(Timeline& timeline, Machine more) {
  return std::make_unique<SilentWitness>(timeline, more);
}

std::unique_ptr<Story> story_of_two_cuts(Timeline& timeline, Machine more) {
  return std::make_unique<TwoCuts>(timeline, more);
}

std::unique_ptr<Story> story_of_giving_up(Timeline& timeline, Machine more) {
  return std::make_unique<GivingUp>(timeline, more);
}

std::unique_ptr<Story> large_story(Timeline& timeline, Machine count) {
  return std::make_unique<Large>(timeline, count);
}

}  // namespace spikemux::simulation
