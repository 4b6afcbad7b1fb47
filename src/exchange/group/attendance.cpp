#include "exchange/group/attendance.hpp"

#include <algorithm>
#include <numeric>

#include "spikemux/digest.hpp"

namespace spikemux::group {
namespace {

using Numbers = std::vector<std::uint64_t>;

Numbers picked(const Numbers& numbers, std::span<const std::size_t> positions) {
  Numbers some;
  for (const std::size_t position : positions) some.push_back(numbers[position]);
  return some;
}

/// Collective. The positions at which the processes' `numbers` may differ. Mostly all know the same launchers
/// but for a few, and comparing digests finds those without each process sending all.
std::vector<std::size_t> find_differences(Communicator& communicator, const Numbers& numbers) {
  constexpr std::size_t pieces = 8;
  constexpr std::size_t few_enough = 32;
  std::vector<std::size_t> open(numbers.size());
  std::iota(open.begin(), open.end(), 0);
  for (bool is_shrinking = true; is_shrinking && open.size() > few_enough;) {
    const auto piece = [&](std::size_t i) {
      return std::span(open).first((i + 1) * open.size() / pieces).subspan(i * open.size() / pieces);
    };
    Numbers digests;  // The highest complement is that of the lowest digest.
    for (std::size_t i = 0; i < pieces; ++i) {
      const Numbers some = picked(numbers, piece(i));
      const Digest digest = checksum(std::as_bytes(std::span(some)));
      digests.insert(digests.end(), {digest, ~digest});
    }
    digests = all_reduce(communicator, Channel::main, digests, Reduction::max);
    std::vector<std::size_t> differing;
    for (std::size_t i = 0; i < pieces; ++i) {
      if (digests[2 * i] != ~digests[2 * i + 1]) std::ranges::copy(piece(i), std::back_inserter(differing));
    }
    is_shrinking = 2 * differing.size() <= open.size();
    open = std::move(differing);
  }
  return open;
}

}  // namespace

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
  Launchers launchers(communicator.machines().count());
  Epoch attended = 0;
  for (const RollCall* known : {&remembered, &stored}) {
    for (std::size_t i = 0; i < known->launchers.size(); ++i)
      launchers[i] = std::max(launchers[i], known->launchers[i]);
    if (known->is_attended) attended = std::max(attended, known->newest);
  }
  const std::vector<std::size_t> differing = find_differences(communicator, launchers);
  Numbers highest = picked(launchers, differing);
  highest.insert(highest.end(), {std::max(remembered.newest, stored.newest), attended});
  highest = all_reduce(communicator, Channel::main, highest, Reduction::max);
  for (std::size_t i = 0; i < differing.size(); ++i) launchers[differing[i]] = highest[i];
  const Epoch newest = highest[differing.size()];
  return {std::move(launchers), newest, newest == highest.back()};
}

}  // namespace spikemux::group
