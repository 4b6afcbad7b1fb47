// The ways of talking that checkpoints need beyond the communicator's own.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "spikemux/communicator.hpp"

namespace spikemux::checkpoint {

template <Plain T>
Bytes to_bytes(const std::vector<T>& values) {
  Bytes bytes;
  ByteWriter(bytes).array(values);
  return bytes;
}

/// `merge(total, part)` combines two lists, and must be associative and commutative.
template <Plain T, class Merge>
std::vector<T> reduce_lists(Communicator& communicator, Channel channel, const std::vector<T>& values,
                            const Merge& merge) {
  const Bytes result = communicator.all_reduce(channel, to_bytes(values), [&](Bytes& total, ByteView part) {
    std::vector<T> merged = ByteReader(total).array<T>();
    merge(merged, ByteReader(part).array<T>());
    total = to_bytes(merged);
  });
  return ByteReader(result).array<T>();
}

/// All processes' values, in an order that may differ between them. Meant for lists that are mostly empty.
template <Plain T>
std::vector<T> concatenate_all(Communicator& communicator, const std::vector<T>& values) {
  return reduce_lists(communicator, Channel::main, values,
                      [](std::vector<T>& total, const std::vector<T>& part) {
                        total.insert(total.end(), part.begin(), part.end());
                      });
}

/// One of these at a time is under way on a link, so that spike frames never queue behind more.
inline constexpr std::size_t stream_chunk_bytes = 256 << 10;

struct Outflow {
  Rank to = 0;
  std::function<Bytes()> next_chunk;  ///< Empty at the end.
};

struct Inflow {
  Rank from = 0;
  std::function<void(ByteView)> take_chunk;
};

/// Sends and receives at the same time, so that the flows may form a ring.
void stream(Communicator& communicator, Channel channel, std::optional<Outflow> out, std::vector<Inflow> in);

void stream_to(Communicator& communicator, Channel channel, Rank to, ByteView bytes);
Bytes stream_from(Communicator& communicator, Channel channel, Rank from);

}  // namespace spikemux::checkpoint
