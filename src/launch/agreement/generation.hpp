// Which machines of --hosts take part in a command.
//
// A command begins with all machines but its spares. A generation runs only once all its machines have
// entered it, and a machine is in one at a time. The run's witness lets only one generation save, so the
// rules here merely keep the launchers from trying in vain, and none of this outlasts a launcher. It takes
// half of the last generation that ran to leave the others out, and a majority to give up one that has only
// been entered.
#pragma once

#include <vector>

#include "base/machine_set.hpp"

namespace spikemux::launch {

struct Generation {
  std::uint64_t number = 0;
  MachineSet machines;
  friend auto operator<=>(const Generation&, const Generation&) = default;
};

/// What one launcher remembers.
struct History {
  Generation ran;                        ///< The newest generation known to have run.
  std::vector<Generation> entered = {};  ///< Later generations, oldest first.

  /// Generation 0 has all machines.
  static History blank(Machine machine_count) { return {.ran = {.machines = all_machines(machine_count)}}; }

  const Generation& latest() const { return entered.empty() ? ran : entered.back(); }
  /// Whether these machines may go on without the others.
  bool can_do_with(const MachineSet& machines) const;
  /// Whether it has no majority, so that the other half may win the witness's record instead.
  bool is_contested(const Generation& next) const {
    return 2 * without(ran.machines, next.machines).size() >= ran.machines.size();
  }
  void learn_that_it_ran(const Generation& generation);
  /// Enters another's latest generation. False if the rules above forbid it.
  bool follow(const History& other);

  friend bool operator==(const History&, const History&) = default;
};

/// The reader throws FormatError, also for a machine that is not below `count`.
void put_history(ByteWriter& writer, const History& history);
History get_history(ByteReader& reader, Machine count);

}  // namespace spikemux::launch
