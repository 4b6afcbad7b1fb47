// Two ways in which the ranks come to hold the same values.
#pragma once

#include <utility>
#include <vector>

#include "spikemux/communicator.hpp"
#include "spikemux/digest.hpp"

namespace spikemux::launch {

/// Collective. By rank.
template <Plain T>
std::vector<T> gather(Communicator& communicator, const T& own) {
  const ByteView bytes = bytes_of(own);
  std::vector<T> values;
  for (const Bytes& value : communicator.all_gather(Channel::main, {bytes.begin(), bytes.end()})) {
    values.push_back(ByteReader(value).get<T>());
  }
  return values;
}

/// Collective. Of all ranks' bytes, those that begin with the highest 64-bit number.
inline Bytes newest_of_all(Communicator& communicator, Bytes own) {
  const auto keep_newer = [](Bytes& total, ByteView other) {
    const auto key = [](ByteView bytes) {
      return std::pair(ByteReader(bytes).get<std::uint64_t>(), checksum(bytes));
    };
    if (key(other) > key(total)) total.assign(other.begin(), other.end());
  };
  return communicator.all_reduce(Channel::main, std::move(own), keep_newer);
}

}  // namespace spikemux::launch
