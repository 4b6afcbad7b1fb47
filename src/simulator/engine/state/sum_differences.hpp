// A port's pending sums, stored as their exact differences from sums that a reader can work out by itself.
#pragma once

#include "simulator/engine/state/stored_input.hpp"

namespace spikemux::sim {

/// Writes a tile's sums in `actual` less those in `expected`, which may be null, and a checksum of the
/// former. `neurons` has an element for each of the tile's. False if a sum is too large for that.
bool write_differences(PendingInput& actual, PendingInput* expected, Worker worker, std::uint32_t tile,
                       std::span<Bytes> neurons);

/// One neuron's sums that are not zero, by their arrival and then their sign, the excitatory one first. Each
/// is one or more parts that lie in the grid's planes.
using SumList = std::vector<StoredSum>;

/// Gives a neuron's `actual` sums back, also on a grid with other planes. Throws FormatError if `expected`
/// has other values than the writer's.
void read_differences(const InputGrid& grid, Step max_delay, const SumList& expected, ByteReader& in,
                      SumList& actual);

}  // namespace spikemux::sim
