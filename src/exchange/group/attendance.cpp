#include "exchange/group/attendance.hpp"

#include <algorithm>

#include "spikemux/digest.hpp"

namespace spikemux::group {

Bytes seal_attendance(Epoch epoch, const Machines& machines, const Launchers& launchers) {
  Bytes bytes;
  ByteWriter output(bytes);
  for (const std::uint64_t number : launchers) output.put(number);
  Digest digest = checksum(bytes, epoch);
  for (Machine machine = 0; machine < machines.count(); ++machine) {
    digest = checksum(text_bytes(machines.name(machine)), digest);
  }
  output.put(digest);
  return bytes;
}

Launchers unseal_attendance(Epoch epoch, const Machines& machines, ByteView sealed) {
  if (sealed.size() != machines.count() * sizeof(std::uint64_t) + sizeof(Digest)) return {};
  Launchers launchers;
  ByteReader input(sealed);
  while (launchers.size() < machines.count()) launchers.push_back(input.get<std::uint64_t>());
  return std::ranges::equal(seal_attendance(epoch, machines, launchers), sealed) ? launchers : Launchers();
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
