// What a move asks of one rank, and how the arrivals best get their learned weights.
#pragma once

#include "spikemux/communicator.hpp"
#include "spikemux/placement.hpp"

namespace spikemux::launch {

/// For what crosses the network.
inline constexpr double sending_s_per_byte = 1e-8;

/// As shares.
struct Turnover {
  static Turnover between(const Placement& from, const Placement& to, Rank rank);

  double leaving = 0;
  double arriving = 0;
};

/// The two ways to bring weights: the givers send them, or the takers replay them from step 0.
struct WeightCosts {
  /// Collective.
  void take_worst(Communicator& communicator);
  /// The run stands during a replay, and loses about half of the time in which it sends.
  bool favour_replay() const { return replay_s <= sending_s / 2; }

  double sending_s = 0;
  double replay_s = 0;
};

}  // namespace spikemux::launch
