#include "base/machine_set.hpp"

#include <algorithm>
#include <numeric>

namespace spikemux {

bool contains(const MachineSet& machines, Machine machine) {
  return std::ranges::binary_search(machines, machine);
}

MachineSet all_machines(Machine count) {
  MachineSet all(count);
  std::iota(all.begin(), all.end(), 0);
  return all;
}

MachineSet united(const MachineSet& some, const MachineSet& others) {
  MachineSet all;
  std::ranges::set_union(some, others, std::back_inserter(all));
  return all;
}

MachineSet without(const MachineSet& machines, const MachineSet& left_out) {
  MachineSet rest;
  std::ranges::set_difference(machines, left_out, std::back_inserter(rest));
  return rest;
}

// Each stretch is its length and its first machine. The length 0 ends the set.
void put_machines(ByteWriter& writer, const MachineSet& machines) {
  for (std::size_t first = 0, end = 1; first < machines.size(); first = end++) {
    while (end < machines.size() && machines[end] == machines[end - 1] + 1) ++end;
    writer.varint(end - first);
    writer.varint(machines[first]);
  }
  writer.varint(0);
}

MachineSet get_machines(ByteReader& reader, Machine count) {
  MachineSet machines;
  while (const std::uint64_t length = reader.varint()) {
    const std::uint64_t first = reader.varint();
    if (first >= count || length > count - first || (!machines.empty() && first <= machines.back()))
      throw FormatError("a set of machines does not fit their list");
    machines.resize(machines.size() + length);
    std::iota(machines.end() - static_cast<std::ptrdiff_t>(length), machines.end(), first);
  }
  return machines;
}

}  // namespace spikemux
