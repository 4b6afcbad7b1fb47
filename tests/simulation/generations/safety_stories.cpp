// Stories that only the fleet's own judge can fail: no minority runs, and no saved step goes back.
#include "simulation/generations/story.hpp"

namespace spikemux::simulation {
namespace {

using namespace launch;

class Unrest : public Story {
 protected:
  Unrest(Timeline& timeline, Machine count) : Story(timeline, count, timeline.chance().spread(2s, 5s)) {}

  Duration some_time() {
    const Duration time = chance_.spread(evict_after_ / 4, 8 * evict_after_);
    calm_at_ = std::max(calm_at_, timeline_.now() + time);
    return time;
  }

  void start_later(Machine machine) {
    timeline_.after(some_time(), [this, machine] { fleet_.start(machine); });
  }

  void cut_for_some_time(const std::vector<Route>& routes) {
    fleet_.cut(routes);
    timeline_.after(some_time(), [this, routes] { fleet_.heal(routes); });
  }

  /// With these, a machine that should not go on gets every chance to.
  void lengthen_timeouts() {
    for (const Machine machine : all_) fleet_[machine].limits = {evict_after_, 300s, 300s};
  }

  void wait_for_calm() {
    timeline_.sleep(std::max(calm_at_ - timeline_.now(), Duration()) + 2 * evict_after_ + longest_eviction);
  }

 private:
  Duration calm_at_{};
};

class RandomFaults final : public Unrest {
 public:
  RandomFaults(Timeline& timeline, Machine more) : Unrest(timeline, more + timeline.chance().between(3, 7)) {}

 private:
  void plot() override {
    if (!chance_.one_in(4)) lengthen_timeouts();
    for (const Machine machine : all_) fleet_[machine].limits.spares = all_.size() == 6 ? 2 : 0;
    start_all();
    fleet_.network().set_weather({.delayed = chance_.pick({0U, 5U, 50U}),
                                  .duplicated = chance_.pick({0U, 10U}),
                                  .resets_link = chance_.pick({0U, 50U})});
    for (unsigned faults = chance_.between(1, 14); faults > 0; --faults) {
      strike(chance_.pick(all_));
      timeline_.sleep(chance_.one_in(3) ? evict_after_ + chance_.up_to(1s)
                                        : chance_.spread(1ms, 3 * evict_after_));
    }
    fleet_.network().set_weather({});
    wait_for_calm();
    start_all();
  }

  void strike(Machine machine) {
    const std::uint64_t kind = chance_.below(10);
    if (kind < 3) return cut(kind == 0);
    if (!fleet_.is_alive(machine)) return fleet_.start(machine);
    Fleet::Process& struck = process(machine);
    timeline_.trace(Detail::events, "fault {} strikes host {}", kind, machine);
    if (kind == 3) {
      pause(machine, some_time());
    } else if (kind == 4) {
      struck.ranks_are_paused = true;
      timeline_.after(some_time(), [&struck] { struck.ranks_are_paused = false; });
    } else if (kind == 5) {
      (chance_.one_in(2) ? struck.agreement_process_dies : struck.has_new_ranks) = true;
    } else {
      if (kind == 6) struck.steps_to_live = chance_.spread(1, 200);
      if (kind > 6) fleet_.crash(machine);
      if (kind > 7) spoil_disk(machine);
      start_later(machine);
    }
  }

  /// The promises cover one lost or old disk at a time.
  void spoil_disk(Machine machine) {
    if (spoilt_ && fleet_[*spoilt_].folder.saved_step < fleet_.saved_step()) return;
    spoilt_ = machine;
    Fleet::Node& node = fleet_[machine];
    node.folder =
        chance_.one_in(2) || node.snapshots.empty() ? Fleet::Folder() : chance_.pick(node.snapshots);
  }

  /// Between two sides, or else single links at random, which gives several leaders with shared followers.
  void cut(bool at_random) {
    const std::uint64_t sides = chance_.bits();
    std::vector<Route> routes;
    for (const Machine a : all_) {
      for (Machine b = 0; b < a; ++b) {
        if (at_random ? !chance_.one_in(3) : (sides >> a & 1) == (sides >> b & 1)) continue;
        timeline_.trace(Detail::events, "cut between {} and {}", a, b);
        routes.insert(routes.end(), {{a, b}, {b, a}});
      }
    }
    cut_for_some_time(routes);
  }

  std::optional<Machine> spoilt_;
};

class Replacement final : public Unrest {
 public:
  Replacement(Timeline& timeline, Machine more) : Unrest(timeline, more + timeline.chance().between(2, 7)) {}

 private:
  void plot() override {
    lengthen_timeouts();
    if (all_.size() % 2 == 0 || chance_.one_in(2)) {
      tempt_to_go_back();
    } else {
      chance_.one_in(2) ? tempt_to_vote() : tempt_to_vote_twice();
    }
    wait_for_calm();
  }

  /// The machines of one disk are paused or cut off, and replaced. Their successors save a step with all
  /// others, and go down with them. A second disk is lost or put back, and then the replaced ones return.
  void tempt_to_go_back() {
    const auto disks = static_cast<Machine>(chance_.between(2, all_.size()));
    const Machine first = chance_.pick(all_);
    for (const Machine nth : all_)
      fleet_[(first + nth) % all_.size()].disk =
          nth < disks ? nth : static_cast<Machine>(chance_.below(disks));
    start_all();
    const MachineSet replaced = those_of(all_, [&](Machine machine) { return fleet_[machine].disk == 0U; });
    const MachineSet others = without(all_, replaced);
    if (chance_.one_in(2)) {
      cut_for_some_time(routes_around(replaced));
    } else {
      for (const Machine machine : replaced) pause(machine, some_time());
    }
    for (const Machine machine : others) fleet_.crash(machine);
    const Fleet::Folder old = chance_.one_in(2) ? fleet_[first].folder : Fleet::Folder();
    fleet_.save_with_successors(others);
    const auto lost = static_cast<Machine>(chance_.between(1, disks - 1));
    for (const Machine machine : others) {
      start_later(machine);
      if (fleet_[machine].disk == lost) fleet_[machine].folder = old;
    }
  }

  /// A bare majority goes on, and crashes. One of it comes back with an empty disk, and meets only the
  /// others.
  void tempt_to_vote_twice() {
    start_all();
    const MachineSet majority = all_machines(all_.size() / 2 + 1);
    fleet_.cut(routes_around(majority));
    expect_progress(evict_after_ + longest_eviction, "the loss of a minority");
    for (const Machine machine : majority) fleet_.crash(machine);
    fleet_.heal(routes_around(majority));
    const Machine restarted = chance_.pick(majority);
    fleet_[restarted].folder = {};
    start_later(restarted);
  }

  /// A machine is replaced, and its successor works with all others. Then a bare majority goes on with the
  /// successor, and the rest hear only the replaced one.
  void tempt_to_vote() {
    start_all();
    const Machine replaced = chance_.pick(all_);
    pause(replaced, some_time());
    MachineSet majority = without(all_, {replaced});
    fleet_.save_with_successors(majority);
    while (majority.size() > all_.size() / 2) majority = without(majority, {chance_.pick(majority)});
    for (const Machine machine : majority) fleet_.crash(machine);
    fleet_.save_with_successors(majority);
  }
};

}  // namespace

std::unique_ptr<Story> story_of_faults(Timeline& timeline, Machine more) {
  return std::make_unique<RandomFaults>(timeline, more);
}

std::unique_ptr<Story> story_of_replacement(Timeline& timeline, Machine more) {
  return std::make_unique<Replacement>(timeline, more);
}

}  // namespace spikemux::simulation
