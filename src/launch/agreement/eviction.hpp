// Whom the machines leave out, and when. Every member looks once in each tick at what it has heard, and
// counts for how long each machine has been in the way. So no count is lost with the member that would have
// acted.
#pragma once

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
  /// Keeps `own` by reference. `limits` must have an `evict_after`.
  Eviction(Machine self, const MemberState& own, const Limits& limits, Machine machine_count);

  /// Gives a history with the next generation, once it is this member's turn to give the present one up.
  std::optional<History> on_tick(const Roll& roll);
  /// Whether the last tick found machines in the way that the others can do without.
  bool is_expected() const { return is_expected_; }
  /// If it found machines in the way that must stay, why they must.
  Obstacle obstacle() const { return obstacle_; }
  /// If this member is to go for its cut links, a few of their other ends. While it calls those in vain, no
  /// later generation takes it back.
  const MachineSet& to_test() const { return to_test_; }

 private:
  /// For how long a machine has been so.
  struct Times {
    Duration unheard{};  ///< Late or silent.
    Duration silent{};
    Duration missed_by_enough{};  ///< Silent, while this member heard enough others to go on.
    Duration without_ranks{};
  };

  /// The machines that are in the way for one reason, and those of them whose time is up.
  struct Suspects {
    MachineSet all;
    MachineSet due;
  };

  /// It has a history or an obstacle.
  struct Proposal {
    std::optional<History> history = {};
    Obstacle obstacle = Obstacle::none;
  };

  MachineSet count_times(const Roll& roll);
  MachineSet for_at_least(Duration Times::*which, Duration time) const;
  Suspects find_suspects(const Roll& roll, const MachineSet& working) const;
  void choose_tests(const Roll& roll);
  std::optional<History> find_next(const MachineSet& due, const Roll& roll);
  Proposal propose_without(const MachineSet& left_out, const Roll& roll, const MachineSet& uncounted) const;

  Machine self_;
  const MemberState& own_;
  Duration evict_after_;
  Duration time_to_settle_;
  Duration timeout_;
  bool needs_first_;
  Machine places_;
  std::vector<Times> times_;
  CutLinks cut_links_;
  MachineSet to_test_;
  Duration divided_for_{};
  Duration due_for_{};
  Duration ready_for_{};  // with a proposal
  bool is_expected_ = false;
  Obstacle obstacle_ = Obstacle::none;
};

}  // namespace spikemux::launch
