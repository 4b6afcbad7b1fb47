#include "exchange/group/attendance.hpp"

#include <algorithm>

#include "spikemux/digest.hpp"

namespace spikemux::group {
namespace {

Bytes encode(const RollCall& roll) {
  Bytes bytes;
  ByteWriter output(bytes);
  for (const Attendance* attendance : {&roll.present, &roll.newest}) {
    output.put(attendance->epoch);
    output.array(attendance->started);
  }
  return bytes;
}

RollCall decode(ByteView bytes) {
  ByteReader input(bytes);
  const auto next = [&] { return Attendance{input.get<Epoch>(), input.array<std::int64_t>()}; };
  return {next(), next()};
}

}  // namespace

Bytes Attendance::seal() const {
  Bytes bytes;
  ByteWriter output(bytes);
  for (const std::int64_t time : started) output.put(time);
  output.put(checksum(bytes, epoch));
  return bytes;
}

Attendance Attendance::unseal(Epoch epoch, Machine machines, ByteView sealed) {
  if (sealed.size() != machines * sizeof(std::int64_t) + sizeof(Digest)) return {epoch};
  Attendance attendance{epoch};
  ByteReader input(sealed);
  while (attendance.started.size() < machines) attendance.started.push_back(input.get<std::int64_t>());
  return std::ranges::equal(attendance.seal(), sealed) ? attendance : Attendance{epoch};
}

RollCall call_roll(Communicator& communicator, Epoch epoch, std::int64_t started, const Attendance& known) {
  const Machines& machines = communicator.machines();
  RollCall own{{epoch, std::vector<std::int64_t>(machines.count())}, known};
  own.present.started[machines.of(communicator.rank())] = std::max<std::int64_t>(started, 0);
  return decode(communicator.all_reduce(Channel::main, encode(own), [](Bytes& total, ByteView part) {
    RollCall sum = decode(total);
    const RollCall other = decode(part);
    std::vector<std::int64_t>& times = sum.present.started;
    for (std::size_t i = 0; i < times.size(); ++i) times[i] = std::max(times[i], other.present.started.at(i));
    sum.newest = std::max(sum.newest, other.newest);
    total = encode(sum);
  }));
}

}  // namespace spikemux::group
