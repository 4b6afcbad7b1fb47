// A broken file or folder may be in the way of a file that arrives amid a collective. That goes on to its end
// without the disk, and then all processes choose another place.
#pragma once

#include "checkpoint/epoch/collectives.hpp"
#include "checkpoint/epoch/context.hpp"

namespace spikemux::checkpoint {

class Obstacles {
 public:
  /// Takes a step that changes the disk, unless an earlier one has met an obstacle.
  void attempt(const std::function<void()>& step) {
    try {
      if (!has_met_one_) step();
    } catch (const BrokenFile&) {
      has_met_one_ = true;
    }
  }

  /// Collective, on checkpoint_channel. If no site has one, all processes have taken all of their steps.
  std::vector<Machine> sites(const Context& context) const {
    return concatenate_all(context.communicator, std::vector<Machine>(has_met_one_ ? 1 : 0, context.site()),
                           checkpoint_channel);
  }

 private:
  bool has_met_one_ = false;
};

}  // namespace spikemux::checkpoint
