#include "exchange/routing/leftovers.hpp"

#include <algorithm>

#include "exchange/group/member.hpp"

namespace spikemux::routing {

void drop_leftover_frames(Communicator& communicator) {
  group::Member& member = communicator.impl().member;
  const std::vector<group::MessageCounts> counts = member.message_counts(group::spike_stream);
  std::uint64_t balance = 0;
  for (const group::MessageCounts& each : counts) balance += each.sent - each.taken;
  if (all_reduce(communicator, Channel::main, {balance}, Reduction::sum)[0] == 0) return;

  std::vector<Parcel> sent;
  for (const group::MessageCounts& each : counts) {
    if (each.sent == 0) continue;
    sent.push_back({each.peer, {}});
    ByteWriter(sent.back().bytes).varint(each.sent);
  }
  Bytes frame;
  for (const Parcel& parcel : communicator.all_to_all(Channel::main, std::move(sent))) {
    const auto known = std::ranges::find(counts, parcel.peer, &group::MessageCounts::peer);
    const std::uint64_t all = ByteReader(parcel.bytes).varint();
    const group::Transfer sender{parcel.peer, {}};
    for (std::uint64_t taken = known != counts.end() ? known->taken : 0; taken < all; ++taken)
      member.receive(group::spike_stream, {&sender, 1}, {&frame, 1});
  }
}

}  // namespace spikemux::routing
