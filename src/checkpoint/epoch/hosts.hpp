// Entries of the list whose names differ only in the port are on one host, and may be on one disk.
// The machines of a named rack count as one host too.
#pragma once

#include "checkpoint/epoch/ring.hpp"
#include "spikemux/run.hpp"

namespace spikemux::checkpoint {

/// What the user has said of the list beyond its names. See RunOptions.
struct ListFacts {
  std::span<const LeftOutMachine> left_out = {};
  std::span<const std::string> racks = {};
};

/// Collective. The ranks by host, in the order of the list. Each command may spell the names differently, so
/// two entries are on one host if any says so. If all are, each counts as a host of its own.
Machines agree_on_hosts(Communicator& communicator, const ListFacts& facts);

/// Collective. Likewise for the list as it was with the machines that are left out. Throws UsageError.
FullList agree_on_full_list(Communicator& communicator, const ListFacts& facts);

/// Makes one group of those for which `key_of` gives the same, unless just one would be left.
Machines joined_by(const Machines& groups, const std::function<Machine(Machine)>& key_of);

}  // namespace spikemux::checkpoint
