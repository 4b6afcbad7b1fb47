// Decides when a rank's workers leave cores that other programs keep busy, and when they return.
//
// Either takes a save, a build and a load. So it is due once staying has cost as much, if the rest of the run
// repays it too. journal/taken-cores.md has the measurements.
#pragma once

#include "spikemux/types.hpp"

namespace spikemux::launch {

/// Where more are taken, the whole machine is crowded, and no core is better than another.
constexpr bool may_leave(std::size_t cores, std::size_t of_all) { return cores > 0 && 4 * cores <= of_all; }

class CoreJudge {
 public:
  struct Period {
    double seconds = 0;
    Worker workers = 0;
    double waited_s = 0;  ///< By the busiest worker, for the others.
    double queued_s = 0;  ///< By all workers together, for a core.
    Worker taken = 0;     ///< The cores that they could leave ...
    Worker idle = 0;      ///< ... and those to which they could return.
  };
  enum class Verdict { stay, leave, come_back };

  Verdict note(const Period& period, double move_s, double rest_of_run_s);

 private:
  /// What staying has cost since it last paid.
  struct Account {
    /// Whether a move that costs so much is due.
    bool add(double lost_s, double seconds, double move_s, double patience, double rest_of_run_s);

    double lost = 0;
    double age = 0;
  };

  Account leaving_;
  Account coming_back_;
  double usual_wait_ = 0.05;  // its share of the time while no core is taken
  double patience_ = 1;       // grows with each return, since a program that came once may come again
};

}  // namespace spikemux::launch
