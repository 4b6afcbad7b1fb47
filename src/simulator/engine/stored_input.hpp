// Pending input as a checkpoint holds it: for each neuron its sums that are not zero, in no layout's terms.
#pragma once

#include <vector>

#include "simulator/engine/pending_input.hpp"
#include "spikemux/bytes.hpp"

namespace spikemux::sim {

class StoredInput {
 public:
  StoredInput(const InputGeometry& geometry, const InputGrid& grid, PendingInput& input);

  /// Fills `neurons`, which has an element for each of the tile's.
  void save(Worker worker, std::uint32_t tile, std::span<Bytes> neurons) const;
  static void save_nothing(ByteWriter& out) { out.varint(0); }
  /// Adds what save() gave for one neuron.
  void load(Worker worker, std::uint32_t position, ByteReader& in) const;

 private:
  const InputGeometry& geometry_;
  PendingInput& input_;
  std::size_t planes_;
  unsigned ahead_shift_;  // in a stored key
};

}  // namespace spikemux::sim
