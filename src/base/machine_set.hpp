// Some of the machines of a list.
#pragma once

#include <vector>

#include "spikemux/bytes.hpp"
#include "spikemux/machines.hpp"

namespace spikemux {

/// Positions in the list, ascending.
using MachineSet = std::vector<Machine>;

bool contains(const MachineSet& machines, Machine machine);
MachineSet all_machines(Machine count);
MachineSet united(const MachineSet& some, const MachineSet& others);
MachineSet without(const MachineSet& machines, const MachineSet& left_out);

template <class Holds>
MachineSet those_of(MachineSet machines, Holds holds) {
  std::erase_if(machines, [&](Machine machine) { return !holds(machine); });
  return machines;
}

/// A set takes a few bytes for each stretch of machines in it. The reader throws FormatError, also for a
/// machine that is not below `count`.
void put_machines(ByteWriter& writer, const MachineSet& machines);
MachineSet get_machines(ByteReader& reader, Machine count);

}  // namespace spikemux
