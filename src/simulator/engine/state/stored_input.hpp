// Pending input as a checkpoint holds it: for each port of a neuron its sums that are not zero, in no
// layout's terms.
#pragma once

#include <functional>
#include <vector>

#include "simulator/engine/input/pending_input.hpp"
#include "simulator/engine/rows/network.hpp"
#include "spikemux/bytes.hpp"

namespace spikemux::sim {

struct StoredSum {
  Step ahead = 0;  ///< The steps until it arrives.
  bool inhibitory = false;
  std::size_t plane = 0;
  double value = 0;
};

/// The bits that a stored sum's key has for the plane, on a grid of so many.
std::uint8_t plane_bits_for(std::size_t planes);

/// Whether a grid's limit bounds the sums of such a neuron. The limit follows from the weights, in any units.
/// A count of spikes has its own: it is exact far beyond max_multiplicity, at which the update stops the run.
inline bool has_limited_sums(const NeuronModel& neuron) { return !neuron.counts_spikes; }

/// Passes on each of a neuron's sums, as one of the grid's.
void read_stored_sums(const InputGrid& grid, SumKeys keys, const NeuronModel& neuron, Step max_delay,
                      ByteReader& in, const std::function<void(const StoredSum&)>& take);

/// Writes some that read_stored_sums() will pass on. They must be below the plain grid's limit.
void write_stored_sums(const InputGrid& grid, SumKeys keys, std::span<const StoredSum> sums, ByteWriter& out);

/// Of one port.
class StoredInput {
 public:
  StoredInput(const Network& network, PendingInput& input);

  /// Fills `neurons`, which has an element for each of the tile's. Returns whether all sums are exact.
  bool save(Worker worker, std::uint32_t tile, std::span<Bytes> neurons) const;
  /// The same sums as lists, in the order of their arrival and sign.
  void list(Worker worker, std::uint32_t tile, std::span<std::vector<StoredSum>> neurons) const;
  /// For all ports of a neuron.
  static void save_nothing(Port ports, ByteWriter& out) {
    for (Port port = 0; port < ports; ++port) out.varint(0);
  }
  /// Adds what save() gave for one neuron.
  void load(Worker worker, std::uint32_t position, ByteReader& in) const;
  void add(Worker worker, std::uint32_t position, const StoredSum& sum) const {
    input_.add_sum(worker, position, input_.now(worker) + sum.ahead, sum.inhibitory, sum.plane, sum.value);
  }

 private:
  /// A sum for each of a tile's neurons. `cell` says which, and has no value.
  struct SumRow {
    StoredSum cell;
    const double* sums;
  };

  /// Window by window.
  void visit_rows(Worker worker, std::uint32_t tile,
                  const std::function<void(std::span<const SumRow>)>& visit) const;

  const NeuronModel& neuron_at(std::uint32_t position) const;

  const Network& network_;
  const InputGeometry& geometry_;
  PendingInput& input_;
  const InputGrid& grid_;
  SumKeys keys_;
};

}  // namespace spikemux::sim
