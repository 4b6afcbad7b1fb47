// A script's changes, as far as run() learns of them: for each step, a digest of all changes up to it.
#pragma once

#include "simulation/volume.hpp"
#include "spikemux/communicator.hpp"

namespace spikemux::simulation {

/// As in the program, each disk has a copy of the log, and an epoch follows the longest one to its end.
class Script {
 public:
  /// Beyond the log, scripts of different `seed`s make different changes. That of 0 makes none.
  Script(std::uint64_t seed, Volume& volume) : seed_(seed), volume_(volume) {}

  /// Collective. Throws InputError if the logs have parted.
  void connect(Communicator& communicator);
  /// Before the steps up to `last` are made.
  void reach(Step last);
  bool knows(Step step) const { return seed_ == 0 || step < log_.size(); }
  Digest history(Step step) const { return seed_ == 0 ? 0 : log_.at(step); }

 private:
  std::uint64_t seed_;
  Volume& volume_;
  std::vector<Digest> log_ = {0};
};

}  // namespace spikemux::simulation
