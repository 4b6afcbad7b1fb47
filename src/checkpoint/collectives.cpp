#include "checkpoint/collectives.hpp"

#include <algorithm>

namespace spikemux::checkpoint {

void stream(Communicator& communicator, Channel channel, std::optional<Outflow> out, std::vector<Inflow> in) {
  while (out || !in.empty()) {
    if (out) {
      const Bytes chunk = out->next_chunk();
      communicator.send(channel, out->to, chunk);
      if (chunk.empty()) out.reset();
    }
    std::erase_if(in, [&](const Inflow& flow) {
      const Bytes chunk = communicator.receive(channel, flow.from);
      if (chunk.empty()) return true;
      communicator.send(channel, flow.from, {});  // asks for the next
      flow.take_chunk(chunk);
      return false;
    });
    if (out) communicator.receive(channel, out->to);
  }
}

void stream_to(Communicator& communicator, Channel channel, Rank to, ByteView bytes) {
  const auto next_chunk = [&] {
    const ByteView chunk = bytes.first(std::min(bytes.size(), stream_chunk_bytes));
    bytes = bytes.subspan(chunk.size());
    return Bytes(chunk.begin(), chunk.end());
  };
  stream(communicator, channel, Outflow{to, next_chunk}, {});
}

Bytes stream_from(Communicator& communicator, Channel channel, Rank from) {
  Bytes bytes;
  stream(communicator, channel, {}, {Inflow{from, [&](ByteView chunk) { ByteWriter(bytes).raw(chunk); }}});
  return bytes;
}

}  // namespace spikemux::checkpoint
