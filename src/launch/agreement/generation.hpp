// Which machines of --hosts take part in a command, and the rule that keeps a run from splitting in two.
//
// A command begins with all machines. A generation runs only once all its machines have entered it, and a
// machine is in one at a time. A machine enters one that leaves others out only if that has a majority of the
// last generation that ran, and of each that the machine has entered since, which may have run without its
// knowing. So every generation that runs shares a machine with the one before, and that one can never run
// again. No second round of messages is needed.
//
// None of this is on a disk. A launcher that is started anew inherits its predecessor's votes if the machine
// remembers them, and no epoch has begun since. It is then like that one after a pause. Otherwise it has none
// until its ranks have loaded their state together with all others. Only those that begin a script's run vote
// at once.
#pragma once

#include <vector>

#include "base/machine_set.hpp"

namespace spikemux::launch {

struct Generation {
  std::uint64_t number = 0;
  MachineSet machines;
  MachineSet voters = {};  ///< Those of `machines` that had a vote when it was proposed.
  friend auto operator<=>(const Generation&, const Generation&) = default;
};

/// What one launcher remembers.
struct History {
  Generation ran;                        ///< The newest generation known to have run.
  std::vector<Generation> entered = {};  ///< Later generations, oldest first.
  bool votes = false;

  /// Generation 0 has all machines.
  static History blank(Machine machine_count) { return {.ran = {.machines = all_machines(machine_count)}}; }

  const Generation& latest() const { return entered.empty() ? ran : entered.back(); }
  void learn_that_it_ran(const Generation& generation);
  /// Takes `machine`, whose history this is, into another's latest generation. False if the rule above
  /// forbids it.
  bool follow(const History& other, Machine machine);

  friend bool operator==(const History&, const History&) = default;
};

/// The reader throws FormatError, also for a machine that is not below `count`.
void put_history(ByteWriter& writer, const History& history);
History get_history(ByteReader& reader, Machine count);

}  // namespace spikemux::launch
