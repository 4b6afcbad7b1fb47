// What happens to the launchers, and what must follow.
#pragma once

#include "simulation/generations/fleet.hpp"

namespace spikemux::simulation {

struct Verdict {
  std::optional<std::string> violation;
  unsigned generations_run = 0;
};

/// From a limit running out to the next saved step. The stand-ins for the ranks build nothing.
inline constexpr Duration longest_eviction = 3s;

/// Runs as a task of its own, which plays the user and the world.
class Story {
 public:
  /// The timeouts are the shortest that the options allow.
  Story(Timeline& timeline, Machine count, Duration evict_after);
  Story(const Story&) = delete;
  virtual ~Story() = default;

  Verdict tell();

 protected:
  virtual void plot() = 0;

  /// Ends what runs, and resumes on all machines.
  void start_all();
  /// Returns the time until `has_happened`.
  Duration expect(Duration limit, const std::string& what, const std::function<bool()>& has_happened);
  Duration expect_progress(Duration limit, const std::string& after);
  /// Also that exactly the `lost` machines are left out then.
  Duration expect_eviction(const MachineSet& lost, Duration limit, const std::string& after);
  void pause(Machine machine, Duration time);
  /// Both ways, between `side` and all other machines.
  std::vector<Route> routes_around(const MachineSet& side) const;
  Fleet::Process& process(Machine machine) { return *fleet_[machine].process; }

  Timeline& timeline_;
  Chance& chance_;
  MachineSet all_;
  Duration evict_after_;
  Duration timeout_ = evict_after_ + 5s;
  Fleet fleet_;

 private:
  Actor teller_;
};

/// A story has up to nine machines, which all call each other, and so many `more`, an even number.
using MakeStory = std::unique_ptr<Story>(Timeline& timeline, Machine more);

/// Random faults on a few machines, which may stop the run but must neither split it nor take steps back.
MakeStory story_of_faults;
/// Machines come back after they were replaced.
MakeStory story_of_replacement;
/// One machine after the other goes bad in some way, and must be evicted in time, while no other gives up.
MakeStory story_of_evictions;
/// Too few machines are left or come, and all give up in time.
MakeStory story_of_giving_up;
/// Half of the machines go on, and never both halves. If neither can, they wait for each other.
MakeStory story_of_halves;
/// Spares take the places of lost machines, and those that come back wait or fill a free place.
MakeStory story_of_spares;
/// Two links are cut. Their common end goes, whether or not it leads, or else one end of each.
MakeStory story_of_two_cuts;
/// While the witness is away, only a machine that is lost meanwhile is evicted.
MakeStory story_of_a_silent_witness;

/// Loses the last machine and then the first, and prints what that costs.
std::unique_ptr<Story> large_story(Timeline& timeline, Machine count);
/// Loses up to 16 machines at once, on narrow links that lose packets, while others flap.
std::unique_ptr<Story> wide_story(Timeline& timeline, Machine count);

}  // namespace spikemux::simulation
