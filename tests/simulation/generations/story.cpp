#include "simulation/generations/story.hpp"

namespace spikemux::simulation {

using namespace launch;

Story::Story(Timeline& timeline, Machine count, Duration evict_after)
    : timeline_(timeline),
      chance_(timeline.chance()),
      all_(all_machines(count)),
      evict_after_(evict_after),
      fleet_(timeline, count, {evict_after, timeout_, timeout_}) {}

Verdict Story::tell() {
  timeline_.start(teller_, [&] {
    plot();
    timeline_.finish();
  });
  timeline_.run();
  return {timeline_.violation(), fleet_.generations_run()};
}

void Story::start_all() {
  for (const Machine machine : all_) fleet_.crash(machine);
  for (const Machine machine : all_)
    timeline_.after(chance_.spread(1ms, 500ms), [this, machine] { fleet_.start(machine); });
  expect_progress(4s, "a start on all machines");
  if (fleet_.ran().machines.size() + fleet_[0].limits.spares != all_.size())
    timeline_.fail("start: a machine is left out");
  timeline_.sleep(3s);
}

Duration Story::expect(Duration limit, const std::string& what, const std::function<bool()>& has_happened) {
  timeline_.trace(Detail::events, "expects {}", what);
  const Duration began = timeline_.now();
  for (; !has_happened(); timeline_.sleep(50ms)) {
    if (timeline_.now() - began > limit) timeline_.fail("too late: " + what);
  }
  return timeline_.now() - began;
}

Duration Story::expect_progress(Duration limit, const std::string& after) {
  return expect(limit, "progress after " + after,
                [this, saved = fleet_.saved_step()] { return fleet_.saved_step() != saved; });
}

Duration Story::expect_eviction(const MachineSet& lost, Duration limit, const std::string& after) {
  const MachineSet others = without(fleet_.ran().machines, lost);
  const Duration time = expect_progress(limit, after);
  if (fleet_.ran().machines != others) timeline_.fail("eviction: other machines are left out after " + after);
  return time;
}

void Story::pause(Machine machine, Duration time) {
  ++process(machine).pauses;
  timeline_.after(time, [this, &paused = process(machine)] { timeline_.unpause(paused); });
}

std::vector<Route> Story::routes_around(const MachineSet& side) const {
  std::vector<Route> routes;
  for (const Machine one : side) {
    for (const Machine other : without(all_, side)) routes.insert(routes.end(), {{one, other}, {other, one}});
  }
  return routes;
}

}  // namespace spikemux::simulation
