#include <algorithm>

#include "spikemux/communicator.hpp"

namespace spikemux {
namespace {

Bytes pack(const std::vector<std::uint64_t>& values) {
  Bytes bytes;
  ByteWriter(bytes).array(values);
  return bytes;
}

std::vector<std::uint64_t> unpack(ByteView bytes) { return ByteReader(bytes).array<std::uint64_t>(); }

std::uint64_t reduce(Reduction reduction, std::uint64_t a, std::uint64_t b) {
  if (reduction == Reduction::sum) return a + b;
  return reduction == Reduction::min ? std::min(a, b) : std::max(a, b);
}

}  // namespace

std::vector<std::uint64_t> all_reduce(Communicator& communicator, Channel channel,
                                      const std::vector<std::uint64_t>& values, Reduction reduction) {
  const auto combine = [reduction](Bytes& total, ByteView part) {
    std::vector<std::uint64_t> ours = unpack(total);
    const std::vector<std::uint64_t> theirs = unpack(part);
    if (ours.size() != theirs.size()) throw UsageError("processes reduce lists of different lengths");
    for (std::size_t i = 0; i < ours.size(); ++i) ours[i] = reduce(reduction, ours[i], theirs[i]);
    total = pack(ours);
  };
  return unpack(communicator.all_reduce(channel, pack(values), combine));
}

}  // namespace spikemux
