// Whom a leader leaves out, and when. It looks once in each tick at the machines that answer, and counts for
// how long each has been in the way.
#pragma once

#include <map>

#include "launch/agreement/cut_links.hpp"

namespace spikemux::launch {

/// After an outage, links come back within this long of each other, unless --evict-after is shorter.
inline constexpr Duration links_return_within = std::chrono::seconds(10);

struct Limits {
  std::optional<Duration> evict_after = {};
  Duration timeout = Duration::max();
  Duration progress_timeout = Duration::max();
  bool needs_first = false;  ///< The first machine has the run's script, so it is never evicted.
  Machine spares = 0;        ///< So many machines of the list stay outside.
};

/// `machines` with the first of those `outside`, as far as there are `places`.
MachineSet filled(MachineSet machines, const MachineSet& outside, Machine places);

class Eviction {
 public:
  /// What the leader has just heard, itself included.
  struct Roll {
    States present;
    MachineSet reading;  ///< They answer, but have only begun to check their command.
    MachineSet late;     ///< They count as present, but have missed the last calls.
    States outside;      ///< They wait for a place.
  };

  /// Keeps `own` by reference. `limits` must have an `evict_after`.
  Eviction(const MemberState& own, const Limits& limits, Machine machine_count);

  /// Gives a history with the next generation, once the present one is to be given up.
  std::optional<History> on_tick(const Roll& roll);
  /// Whether the last tick found machines in the way that the others can do without.
  bool is_expected() const { return !in_the_way_.empty() && obstacle_ == Obstacle::none; }
  /// If it found machines in the way that must stay, why they must.
  Obstacle obstacle() const { return obstacle_; }
  /// Whether the last tick found `machine` in the way, with several cut links.
  bool blames_cuts_on(Machine machine) const {
    return contains(in_the_way_, machine) && cut_links_.count_at(machine) > 1;
  }
  const MachineSet& to_call() const { return cut_links_.to_call(); }

 private:
  /// For how long a machine has been so.
  struct Times {
    Duration silent{};
    Duration without_ranks{};
  };

  /// The machines that are in the way for the gravest reason, and those of them whose time is up.
  struct Suspects {
    MachineSet all;
    MachineSet due;
  };

  /// It has a history or an obstacle.
  struct Proposal {
    std::optional<History> history = {};
    Obstacle obstacle = Obstacle::none;
  };

  Suspects find_suspects(const Roll& roll);
  Suspects among_silent(MachineSet silent, Duration limit);
  Proposal propose_without(const MachineSet& left_out, const Roll& roll) const;

  const MemberState& own_;
  Duration evict_after_;
  Duration timeout_;
  bool needs_first_;
  Machine places_;
  std::map<Machine, Times> times_;
  CutLinks cut_links_;
  Duration divided_for_{};
  Duration in_quorum_for_{};
  MachineSet in_the_way_;
  Obstacle obstacle_ = Obstacle::none;
};

}  // namespace spikemux::launch
