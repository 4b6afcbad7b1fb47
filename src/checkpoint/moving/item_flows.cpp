// In each turn a giver sends one message to each of its takers, and a taker hears each of its givers. Both go
// by ascending rank, so no circle of waits can form, and all paths share the load. An empty message ends a
// flow early, and in the other direction it is a receipt.
#include "checkpoint/moving/item_flows.hpp"

#include <deque>

#include "checkpoint/epoch/streaming.hpp"
#include "checkpoint/recovery/sending_pace.hpp"

namespace spikemux::checkpoint {
namespace {

struct Flow {
  Rank peer = 0;
  std::span<const SourceId> rest;
};

/// Calls `step(flow)` in turns, until no flow has a rest.
template <class Step>
void in_turns(const SourcesByPeer& peers, const Step& step) {
  std::vector<Flow> flows;
  for (const auto& [peer, sources] : peers) flows.push_back({peer, sources});
  while (!flows.empty()) {
    for (Flow& flow : flows) step(flow);
    std::erase_if(flows, [](const Flow& flow) { return flow.rest.empty(); });
  }
}

}  // namespace

SourcesByPeer changing_sources(const Placement& own, const Placement& other, Rank rank) {
  SourcesByPeer peers;
  for (std::uint32_t index = 0, count = own.count_on(rank); index < count; ++index) {
    const SourceId source = own.source_at(rank, index);
    if (const Rank peer = other.rank_of(source); peer != rank) peers[peer].push_back(source);
  }
  return peers;
}

bool send_items(Communicator& communicator, const SourcesByPeer& takers, const HeldItems& items,
                const std::atomic<bool>& gives_up) {
  std::deque<Rank> unconfirmed;
  const auto await_receipts = [&](std::size_t most_left) {
    for (; unconfirmed.size() > most_left; unconfirmed.pop_front())
      communicator.receive(Channel::checkpoint, unconfirmed.front());
  };
  bool is_whole = true;
  Bytes message;
  SendingPace pace(communicator.scheduler());
  in_turns(takers, [&](Flow& flow) {
    message.clear();
    if (gives_up) {
      is_whole = false;
      flow.rest = {};
    }
    for (; !flow.rest.empty() && message.size() < stream_chunk_bytes; flow.rest = flow.rest.subspan(1))
      ByteWriter(message).array(items.of(flow.rest.front()));
    await_receipts(static_cast<std::size_t>(ChunkWindow::full_speed) - 1);
    if (!message.empty()) pace.before_chunk();
    communicator.send(Channel::checkpoint, flow.peer, message);
    unconfirmed.push_back(flow.peer);
  });
  await_receipts(0);
  return is_whole;
}

bool receive_items(Communicator& communicator, const SourcesByPeer& givers, ItemWriter& items) {
  bool is_whole = true;
  in_turns(givers, [&](Flow& flow) {
    const Bytes message = communicator.receive(Channel::checkpoint, flow.peer);
    communicator.send(Channel::checkpoint, flow.peer, {});
    if (message.empty()) {
      is_whole = false;
      flow.rest = {};
    }
    for (ByteReader input(message); !input.empty(); flow.rest = flow.rest.subspan(1)) {
      if (flow.rest.empty()) throw UsageError("the processes have begun a move with different placements");
      items.add(flow.rest.front(), input.view());
    }
  });
  return is_whole;
}

}  // namespace spikemux::checkpoint
