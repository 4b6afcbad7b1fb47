#include "simulation/generations/story.hpp"

#include <utility>

#include "simulation/generations/fleet.hpp"

namespace spikemux::simulation {
namespace {

/// From --evict-after running out to the next saved step. The stand-ins for the ranks build nothing.
constexpr Duration longest_eviction = 3s;

/// Runs as a task of its own, which plays the user and the world.
class Story {
 public:
  Story(Timeline& timeline, Machine count, Duration evict_after)
      : timeline_(timeline),
        chance_(timeline.chance()),
        count_(count),
        evict_after_(evict_after),
        fleet_(timeline, count, evict_after) {}

  Verdict tell(const std::function<void()>& plot) {
    timeline_.start(teller_, [&] {
      plot();
      timeline_.finish();
    });
    timeline_.run();
    return {timeline_.violation(), fleet_.generations_run()};
  }

  void start_all() {
    for (Machine machine = 0; machine < count_; ++machine) fleet_.crash(machine);
    for (Machine machine = 0; machine < count_; ++machine)
      timeline_.after(chance_.spread(1ms, 500ms), [this, machine] { fleet_.start(machine); });
    expect_progress(4s, "a start on all machines");
    if (fleet_.ran().machines.size() != count_)
      timeline_.fail("start: a machine that came in time is left out");
    timeline_.sleep(3s);
  }

  void strike_at_random() {
    fleet_.network().set_weather({.delayed = chance_.pick({0U, 5U, 50U}),
                                  .duplicated = chance_.pick({0U, 10U}),
                                  .resets_link = chance_.pick({0U, 50U})});
    for (unsigned faults = chance_.between(1, 14); faults > 0; --faults) {
      strike(static_cast<Machine>(chance_.below(count_)));
      timeline_.sleep(chance_.one_in(3) ? evict_after_ + chance_.up_to(1s)
                                        : chance_.spread(1ms, 3 * evict_after_));
    }
    fleet_.network().set_weather({});
    timeline_.sleep(std::max(calm_at_ - timeline_.now(), Duration()) + 3s);
  }

  /// Returns the time until the others save again.
  Duration lose_for_good(Machine lost) {
    launch::MachineSet others = fleet_.ran().machines;
    std::erase(others, lost);
    chance_.one_in(2) ? fleet_.crash(lost) : void(++fleet_[lost].process->pauses);
    const Duration time = expect_progress(evict_after_ + longest_eviction, "the loss of a machine");
    if (time < evict_after_ - 2 * launch::Agreement::tick)
      timeline_.fail("patience: a machine is evicted too early");
    if (fleet_.ran().machines != others)
      timeline_.fail("eviction: other machines are left out than the lost one");
    timeline_.sleep(3s);
    return time;
  }

  void wake_evicted(Machine machine) {
    if (!fleet_.is_alive(machine)) return;
    const launch::Generation before = fleet_.ran();
    timeline_.after(0s, [this, machine] { timeline_.unpause(*fleet_[machine].process); });
    timeline_.sleep(evict_after_ + longest_eviction);
    if (fleet_.is_alive(machine)) timeline_.fail("waking: an evicted machine does not leave");
    expect_progress(500ms, "the waking of an evicted machine");
    if (fleet_.ran() != before) timeline_.fail("waking: an evicted machine disturbs the run");
  }

  /// A majority goes on. Then one of it gets its disk from before, and meets only those that were evicted.
  void tempt_old_disk() {
    const Machine majority = count_ / 2 + 1;
    const auto old = static_cast<Machine>(chance_.below(majority));
    const std::optional<launch::History> snapshot = fleet_[old].history;
    const std::uint64_t saved = fleet_.saved_step();
    for (Machine machine = majority; machine < count_; ++machine) fleet_.crash(machine);
    expect_progress(evict_after_ + longest_eviction, "the loss of a minority");
    for (Machine machine = 0; machine < majority; ++machine) fleet_.crash(machine);
    fleet_[old].history = snapshot;
    fleet_[old].saved_step = saved;
    fleet_.put_in_doubt(old);
    fleet_.start(old);
    for (Machine machine = majority; machine < count_; ++machine) fleet_.start(machine);
    timeline_.sleep(2 * evict_after_ + longest_eviction);
  }

  /// The machines of one disk are paused or cut off, and replaced. Their successors save a step with all
  /// others, and go down with them. A second disk is lost or put back, and then the replaced ones return.
  void tempt_replaced(Machine disks) {
    const auto lost = static_cast<Machine>(chance_.between(1, disks - 1));
    const bool are_paused = chance_.one_in(2);
    launch::MachineSet others;
    std::vector<Route> routes;
    for (Machine machine = 0; machine < count_; ++machine) {
      if (fleet_[machine].disk != 0U) others.push_back(machine);
    }
    for (Machine machine = 0; machine < count_; ++machine) {
      if (launch::contains(others, machine)) continue;
      for (const Machine other : others) routes.insert(routes.end(), {{machine, other}, {other, machine}});
      if (!are_paused) continue;
      ++fleet_[machine].process->pauses;
      later([this, process = fleet_[machine].process] { timeline_.unpause(*process); });
    }
    if (!are_paused) fleet_.cut(routes);
    if (!are_paused) later([this, routes] { fleet_.heal(routes); });
    for (const Machine machine : others) fleet_.crash(machine);
    fleet_.save_with_successors(others);
    const bool is_put_back = chance_.one_in(2);
    for (const Machine machine : others) {
      later([this, machine] { fleet_.start(machine); });
      if (fleet_[machine].disk != lost) continue;
      --fleet_[machine].saved_step;
      if (!is_put_back) fleet_[machine].history.reset();
      fleet_.put_in_doubt(machine);
      if (is_put_back) fleet_[machine].history->votes = false;  // as on a copy
    }
    timeline_.sleep(calm_at_ - timeline_.now() + 2 * evict_after_ + longest_eviction);
  }

  Fleet& fleet() { return fleet_; }

 private:
  Duration expect_progress(Duration limit, const char* after) {
    const Duration began = timeline_.now();
    for (const std::uint64_t saved = fleet_.saved_step(); fleet_.saved_step() == saved;
         timeline_.sleep(50ms)) {
      if (timeline_.now() - began > limit) timeline_.fail(fmt::format("progress: none after {}", after));
    }
    return timeline_.now() - began;
  }

  void later(std::function<void()> undo) {
    const Duration delay = chance_.spread(evict_after_ / 4, 8 * evict_after_);
    calm_at_ = std::max(calm_at_, timeline_.now() + delay);
    timeline_.after(delay, std::move(undo));
  }

  void strike(Machine machine) {
    const std::uint64_t kind = chance_.below(9);
    if (kind < 3) return cut(kind == 0);
    if (!fleet_.is_alive(machine)) return fleet_.start(machine);
    Fleet::Process& process = *fleet_[machine].process;
    timeline_.trace(Detail::events, "fault {} strikes host {}", kind, machine);
    if (kind == 3) {
      ++process.pauses;
      later([this, &process] { timeline_.unpause(process); });
    } else if (kind == 4) {
      process.ranks_are_paused = true;
      later([&process] { process.ranks_are_paused = false; });
    } else {
      if (kind == 5) process.steps_to_live = chance_.spread(1, 200);
      if (kind > 5) fleet_.crash(machine);
      if (kind == 6 && chance_.one_in(2)) fleet_.put_in_doubt(machine);
      if (kind > 6) spoil_disk(machine);
      later([this, machine] { fleet_.start(machine); });
    }
  }

  /// The promises cover one lost or old disk at a time.
  void spoil_disk(Machine machine) {
    if (spoilt_) {
      const launch::History history = fleet_[*spoilt_].history.value_or(launch::History());
      if (!history.votes || history.is_in_doubt) return;
    }
    spoilt_ = machine;
    Fleet::Node& node = fleet_[machine];
    node.history.reset();
    node.saved_step = 0;
    if (node.snapshots.empty() || chance_.one_in(2)) return;
    timeline_.trace(Detail::events, "host {} gets an old disk", machine);
    node.history = chance_.pick(node.snapshots);
    fleet_.put_in_doubt(machine);
  }

  /// Between two sides, or else single links at random, which gives several leaders with shared followers.
  void cut(bool at_random) {
    const std::uint64_t sides = chance_.bits();
    std::vector<Route> routes;
    for (Machine a = 0; a < count_; ++a) {
      for (Machine b = 0; b < a; ++b) {
        if (at_random ? !chance_.one_in(3) : (sides >> a & 1) == (sides >> b & 1)) continue;
        timeline_.trace(Detail::events, "cut between {} and {}", a, b);
        routes.insert(routes.end(), {{a, b}, {b, a}});
      }
    }
    fleet_.cut(routes);
    later([this, routes] { fleet_.heal(routes); });
  }

  Timeline& timeline_;
  Chance& chance_;
  Machine count_;
  Duration evict_after_;
  Fleet fleet_;
  Actor teller_;
  Duration calm_at_{};
  std::optional<Machine> spoilt_;
};

}  // namespace

Verdict tell_story(std::uint64_t seed, StackPool& stacks, Detail detail) {
  Timeline timeline(seed, stacks, detail);
  Chance& chance = timeline.chance();
  const Machine count = chance.between(3, 7);
  Story story(timeline, count, chance.spread(2s, 5s));
  return story.tell([&] {
    story.start_all();
    story.strike_at_random();
    story.start_all();
    if (chance.one_in(4)) {
      story.tempt_old_disk();
      story.start_all();
    }
    while (story.fleet().ran().machines.size() > 2) {
      const Machine lost = chance.pick(story.fleet().ran().machines);
      story.lose_for_good(lost);
      story.wake_evicted(lost);
    }
  });
}

Verdict tell_story_of_replacement(std::uint64_t seed, StackPool& stacks, Detail detail) {
  Timeline timeline(seed, stacks, detail);
  Chance& chance = timeline.chance();
  const Machine count = chance.between(2, 7);
  const Machine disks = chance.between(2, count);
  Story story(timeline, count, chance.spread(2s, 5s));
  const auto first = static_cast<Machine>(chance.below(count));
  for (Machine nth = 0; nth < count; ++nth)
    story.fleet()[(first + nth) % count].disk = nth < disks ? nth : static_cast<Machine>(chance.below(disks));
  return story.tell([&] {
    story.start_all();
    story.tempt_replaced(disks);
  });
}

Verdict tell_large_story(Machine count, StackPool& stacks) {
  constexpr Duration evict_after = 5s;
  Timeline timeline(1, stacks, Detail::none);
  Story story(timeline, count, evict_after);
  const auto tell_cost = [&](const std::string& what) {
    std::uint64_t all = 0;
    std::uint64_t most = 0;
    for (Machine machine = 0; machine < count; ++machine) {
      const std::uint64_t messages = std::exchange(story.fleet()[machine].messages, 0);
      all += messages;
      most = std::max(most, messages);
    }
    fmt::print("{}: {} cards from each machine, and {} from the busiest\n", what, all / count, most);
    if (all / count > 300) timeline.fail("cost: the machines all call each other");
  };
  return story.tell([&] {
    story.start_all();
    tell_cost("start");
    for (const Machine lost : {count - 1, 0U}) {
      const Duration late = story.lose_for_good(lost) - evict_after;
      tell_cost(fmt::format("machine {} evicted {:.2f} s after its time", lost, to_seconds(late)));
    }
  });
}

}  // namespace spikemux::simulation
