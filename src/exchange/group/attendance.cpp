#include "exchange/group/attendance.hpp"

#include <algorithm>

#include "spikemux/digest.hpp"

namespace spikemux::group {

Bytes seal_attendance(Epoch epoch, const Machines& machines, const Launchers& launchers) {
  Bytes bytes;
  ByteWriter output(bytes);
  output.put(epoch);
  for (const std::uint64_t number : launchers) output.put(number);
  Digest digest = checksum(bytes);
  for (Machine machine = 0; machine < machines.count(); ++machine) {
    digest = checksum(text_bytes(machines.name(machine)), digest);
  }
  output.put(digest);
  return bytes;
}

RollCall read_attendance(Epoch begun, const Machines& machines, ByteView sealed) {
  RollCall unattended{.newest = begun};
  if (sealed.size() != (machines.count() + 2) * sizeof(std::uint64_t)) return unattended;
  ByteReader input(sealed);
  RollCall roll{.newest = input.get<Epoch>(), .is_attended = true};
  while (roll.launchers.size() < machines.count()) roll.launchers.push_back(input.get<std::uint64_t>());
  const bool is_intact = std::ranges::equal(seal_attendance(roll.newest, machines, roll.launchers), sealed);
  if (!is_intact || roll.newest < begun) return unattended;
  return roll;
}

RollCall call_roll(Communicator& communicator, const RollCall& remembered, const RollCall& stored) {
  const Machine machines = communicator.machines().count();
  std::vector<std::uint64_t> highest(machines + 2);  // the launchers, the newest epoch, the newest attended
  const auto raise = [&](std::size_t i, std::uint64_t value) { highest[i] = std::max(highest[i], value); };
  for (const RollCall* known : {&remembered, &stored}) {
    for (std::size_t i = 0; i < known->launchers.size(); ++i) raise(i, known->launchers[i]);
    raise(machines, known->newest);
    raise(machines + 1, known->is_attended ? known->newest : 0);
  }
  highest = all_reduce(communicator, Channel::main, highest, Reduction::max);
  return {
      {highest.begin(), highest.begin() + machines}, highest[machines], highest[machines] == highest.back()};
}

}  // namespace spikemux::group
