// Collectives on lists of plain values.
#pragma once

#include <vector>

#include "exchange/group/wire.hpp"
#include "spikemux/communicator.hpp"

namespace spikemux::checkpoint {

using group::checkpoint_channel;
using group::record_channel;

template <Plain T>
Bytes to_bytes(const std::vector<T>& values) {
  Bytes bytes;
  ByteWriter(bytes).array(values);
  return bytes;
}

inline bool holds_anywhere(Communicator& communicator, Channel channel, bool holds_here) {
  return all_reduce(communicator, channel, {holds_here ? 1U : 0U}, Reduction::max)[0] != 0;
}

/// One of the processes' values that is not empty, if there is any. Those must mean the same.
inline Bytes any_of_all(Communicator& communicator, Bytes own, Channel channel = Channel::main) {
  return communicator.all_reduce(channel, std::move(own), [](Bytes& total, ByteView other) {
    if (total.empty()) total.assign(other.begin(), other.end());
  });
}

inline std::string any_text_of_all(Communicator& communicator, std::string_view own,
                                   Channel channel = Channel::main) {
  const ByteView bytes = text_bytes(own);
  const Bytes any = any_of_all(communicator, Bytes(bytes.begin(), bytes.end()), channel);
  return {reinterpret_cast<const char*>(any.data()), any.size()};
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
std::vector<T> concatenate_all(Communicator& communicator, const std::vector<T>& values,
                               Channel channel = Channel::main) {
  return reduce_lists(communicator, channel, values, [](std::vector<T>& total, const std::vector<T>& part) {
    total.insert(total.end(), part.begin(), part.end());
  });
}

}  // namespace spikemux::checkpoint
