// Answers the Agreement's calls for a member whose history is not on its disk, and so must not be heard of.
#pragma once

#include <map>

#include "launch/agreement/member_state.hpp"
#include "spikemux/transport.hpp"

namespace spikemux::launch {

class StandIn final : private Receiver {
 public:
  /// Every caller gets `answer`, without the terms' body.
  StandIn(Transport& transport, MemberState answer);

  /// Answers the calls that have come. Never waits.
  void turn() { transport_.poll(*this); }
  /// The last state that each machine has sent.
  std::map<Rank, Bytes> take_messages() { return std::move(messages_); }

 private:
  void on_message(Rank from, ByteView message) override;
  void on_link(Rank /*peer*/) override {}

  Transport& transport_;
  MemberState answer_;
  std::map<Rank, Bytes> messages_;
};

}  // namespace spikemux::launch
