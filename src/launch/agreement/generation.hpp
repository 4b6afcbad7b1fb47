// Which machines of the list of hosts take part in a run, and the rule that keeps a run from splitting in
// two.
//
// A generation runs only once all its machines have entered it, and a machine is in one at a time. A machine
// enters one that leaves others out only if it has a majority of the last generation that ran, and of each
// that the machine has entered since, which may have run without its knowing. So every generation that runs
// shares a machine with the one before, and that one can never run again. No second round of messages is
// needed.
#pragma once

#include <vector>

#include "spikemux/bytes.hpp"
#include "spikemux/machines.hpp"

namespace spikemux::launch {

/// Positions in the list of hosts, ascending.
using HostSet = std::vector<Machine>;

bool contains(const HostSet& hosts, Machine host);

struct Generation {
  std::uint64_t number = 0;
  HostSet hosts;
  HostSet voters = {};  ///< Those of `hosts` that remembered the run when it was proposed.
  friend auto operator<=>(const Generation&, const Generation&) = default;
};

/// What one machine keeps on its disk.
struct History {
  Generation ran;                        ///< The newest that is known to have run.
  std::vector<Generation> entered = {};  ///< Later ones, oldest first.
  /// False on a new or emptied disk, until its ranks have joined all others: it may have voted before.
  bool votes = false;

  /// Of a machine that knows of no run. Generation 0 has all hosts.
  static History blank(Machine hosts);

  const Generation& latest() const { return entered.empty() ? ran : entered.back(); }
  void learn_that_it_ran(const Generation& generation);
  /// Takes `host`, whose history this is, into another's latest generation. False if the rule above forbids
  /// it.
  bool follow(const History& other, Machine host);

  friend bool operator==(const History&, const History&) = default;
};

/// A set takes a bit for each of `count` hosts. The readers throw FormatError.
void put_hosts(ByteWriter& writer, const HostSet& hosts, Machine count);
HostSet get_hosts(ByteReader& reader, Machine count);
void put_history(ByteWriter& writer, const History& history, Machine count);
History get_history(ByteReader& reader, Machine count);

}  // namespace spikemux::launch
