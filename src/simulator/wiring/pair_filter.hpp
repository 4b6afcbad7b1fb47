// Leaves out those of a projection's connections that its `without` names.
#pragma once

#include "simulator/model/removed_pairs.hpp"
#include "simulator/wiring/batch_writer.hpp"

namespace spikemux::sim {

/// Writes the batch's other connections. Its targets are positions in `targets`.
inline void write_all_but(const RemovedPairs& removed, const ConnectionBatch& batch,
                          std::span<const SourceId> targets, BatchWriter& out) {
  for (std::size_t i = 0; i < batch.sources.size(); ++i) {
    if (removed.contains(batch.sources[i], targets[batch.targets[i]])) continue;
    const BatchWriter::Room room = out.append(batch.type, batch.port, 1);
    *room.sources = batch.sources[i];
    *room.targets = batch.targets[i];
    if (room.delays != nullptr) *room.delays = batch.delays[i];
    if (room.weights != nullptr) *room.weights = batch.weights[i];
    if (room.weights != nullptr && batch.is_double(i)) *out.doubles_of_last(1) = batch.doubles[i];
  }
}

}  // namespace spikemux::sim
