// Faults among many machines, on links that carry few packets.
#include <fmt/ranges.h>

#include "simulation/generations/story.hpp"

namespace spikemux::simulation {
namespace {

using namespace launch;

/// Each way, in the mean over a wait, and however many machines there are. It includes the acknowledgements,
/// what is sent again, and opening the links.
constexpr double most_packets_a_second = 100;

class Wide final : public Story {
 public:
  Wide(Timeline& timeline, Machine count) : Story(timeline, count, 5s) {}

 private:
  void plot() override {
    start_all();
    Capacity& capacity = fleet_.network().capacity();
    for (const Machine machine : all_)
      capacity.limit(machine, {.packets_a_second = chance_.one_in(8) ? 60U : 200U, .lost_one_in = 50});

    // They are neighbours in the list, as on one computer or in one rack, and often the first.
    MachineSet lost = all_machines(std::min<std::size_t>(16, all_.size() / 4));
    const auto first = static_cast<Machine>(chance_.one_in(2) ? 0 : chance_.below(all_.size() - lost.size()));
    for (Machine& machine : lost) fleet_.crash(machine += first);
    const MachineSet living = without(all_, lost);
    for (const Machine machine : std::set{living.front(), chance_.pick(living), chance_.pick(living)})
      timeline_.after(chance_.up_to(7s), [this, machine] { flap(machine); });

    const Duration took = expect_eviction(lost, evict_after_ + 15s, "many deaths");
    if (took < evict_after_) timeline_.fail("patience: the dead are evicted too early");
    const double packets = static_cast<double>(capacity.take_most_packets()) / to_seconds(took);
    fmt::print("{} of {} machines evicted after {:.1f} s; the busiest link had {:.0f} packets a second\n",
               lost.size(), all_.size(), to_seconds(took), packets);
    if (packets > most_packets_a_second) timeline_.fail("cost: a link has too many packets");
  }

  /// Its link is down for 2 s in every 7 s.
  void flap(Machine machine) {
    fleet_.cut_unused(routes_around({machine}));
    timeline_.after(2s, [this, machine] { fleet_.network().heal(routes_around({machine})); });
    timeline_.after(7s, [this, machine] { flap(machine); });
  }
};

}  // namespace

std::unique_ptr<Story> wide_story(Timeline& timeline, Machine count) {
  return std::make_unique<Wide>(timeline, count);
}

}  // namespace spikemux::simulation
