// Which machines of --hosts take part in a run, and the rule that keeps a run from splitting in
// two.
//
// A generation runs only once all its machines have entered it, and a machine is in one at a time. A machine
// enters one that leaves others out only if it has a majority of the last generation that ran, and of each
// that the machine has entered since, which may have run without its knowing. So every generation that runs
// shares a machine with the one before, and that one can never run again. No second round of messages is
// needed.
//
// A machine whose disk may be an old one can have forgotten a vote. With such a voter, a generation needs so
// many that it shares two machines with any other majority.
#pragma once

#include <vector>

#include "spikemux/bytes.hpp"
#include "spikemux/communicator.hpp"
#include "spikemux/machines.hpp"

namespace spikemux::launch {

/// Positions in --hosts, ascending.
using MachineSet = std::vector<Machine>;

bool contains(const MachineSet& machines, Machine machine);

struct Generation {
  std::uint64_t number = 0;
  MachineSet machines;
  MachineSet voters = {};   ///< Those of `machines` that remembered the run when it was proposed.
  MachineSet doubted = {};  ///< Those of `voters` that were in doubt.
  friend auto operator<=>(const Generation&, const Generation&) = default;
};

/// Whether any majority of `earlier` has one of `next`'s voters. If not, all of `earlier` may be there and
/// yet know nothing of a later generation, since one disk may have held such a majority's histories.
bool is_remembered(const Generation& next, const Generation& earlier);

/// What one machine keeps on its disk.
struct History {
  Generation ran;                        ///< The newest generation known to have run.
  std::vector<Generation> entered = {};  ///< Later generations, oldest first.
  /// False on a new or emptied disk, until the machine's ranks have joined all others: the machine may have
  /// voted before.
  bool votes = false;
  /// How many commands had ended in order when this machine last saw one do so.
  std::uint64_t commands_ended = 0;
  /// Nothing shows that the disk is not an old one. Likewise until the machine's ranks have joined all
  /// others.
  bool is_in_doubt = false;
  Epoch epoch = 0;  ///< The newest in which they have simulated.

  /// The history of a machine that knows of no run. Generation 0 has all machines.
  static History blank(Machine machine_count);

  const Generation& latest() const { return entered.empty() ? ran : entered.back(); }
  void learn_that_it_ran(const Generation& generation);
  /// Whether the latest generation has run with this machine.
  bool has_joined() const { return votes && entered.empty(); }
  /// The machine's ranks have joined all others of the latest generation. False if that changes nothing.
  /// `started` is 0 until they have loaded their state. One that `is_behind` gets no vote before.
  bool note_joining(Epoch started, bool is_behind = false);
  /// Takes `machine`, whose history this is, into another's latest generation. False if the rule above
  /// forbids it.
  bool follow(const History& other, Machine machine);

  friend bool operator==(const History&, const History&) = default;
};

/// A set takes a bit for each of `count` machines. The readers throw FormatError.
void put_machines(ByteWriter& writer, const MachineSet& machines, Machine count);
MachineSet get_machines(ByteReader& reader, Machine count);
void put_history(ByteWriter& writer, const History& history, Machine count);
History get_history(ByteReader& reader, Machine count);

}  // namespace spikemux::launch
