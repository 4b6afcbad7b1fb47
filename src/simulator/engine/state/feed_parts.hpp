// Deals the learning feeds of a process's blocks out to those that read their weights.
#pragma once

#include "simulator/engine/rows/network.hpp"

namespace spikemux::sim {

struct FeedPart {
  SynapseType type;
  const RowIndex* index;
  SourceRange sources;
};

bool pool_learns(Network& network);

/// By worker, for a process whose pool does not learn. Unless `chosen` is empty, both leave out the own feeds
/// of the blocks in which it has no position.
std::vector<std::vector<FeedPart>> own_feed_parts(Network& network, std::span<const std::uint8_t> chosen);

/// By reader, with about as many synapses for each. One reader after another, they have each neuron's
/// synapses in the order of its stored list.
std::vector<std::vector<FeedPart>> shared_feed_parts(Network& network, std::span<const std::uint8_t> chosen,
                                                     Worker readers);

}  // namespace spikemux::sim
