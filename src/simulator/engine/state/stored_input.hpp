// Pending input as a checkpoint holds it: for each port of a neuron its sums that are not zero, in no
// layout's terms.
#pragma once

#include <optional>
#include <vector>

#include "simulator/engine/input/pending_input.hpp"
#include "spikemux/bytes.hpp"

namespace spikemux::sim {

struct StoredSum {
  Step ahead = 0;  ///< The steps until it arrives.
  bool inhibitory = false;
  std::size_t plane = 0;
  double value = 0;
};

/// The next of a neuron's sums on a grid of so many planes. Empty after the last.
std::optional<StoredSum> read_stored_sum(std::size_t planes, Step max_delay, ByteReader& in);

/// Of one port.
class StoredInput {
 public:
  StoredInput(const InputGeometry& geometry, const InputGrid& grid, PendingInput& input);

  /// Fills `neurons`, which has an element for each of the tile's.
  void save(Worker worker, std::uint32_t tile, std::span<Bytes> neurons) const;
  /// For all ports of a neuron.
  static void save_nothing(Port ports, ByteWriter& out) {
    for (Port port = 0; port < ports; ++port) out.varint(0);
  }
  /// Adds what save() gave for one neuron.
  void load(Worker worker, std::uint32_t position, ByteReader& in) const;

 private:
  const InputGeometry& geometry_;
  PendingInput& input_;
  std::size_t planes_;
  unsigned ahead_shift_;  // in a stored key
};

}  // namespace spikemux::sim
