// The synapses of some rows as parallel arrays, so that vector instructions can work on them.
#pragma once

#include <span>
#include <vector>

#include "simulator/engine/input_geometry.hpp"
#include "simulator/engine/synapse_store.hpp"

namespace spikemux::sim {

struct DeliveryBatch {
  /// The arrays go on for so many elements past `size`, with any values.
  static constexpr std::size_t slack = 64;

  /// Unpacking reads so many records at a time, and twice as many from rows that are long on average.
  static constexpr std::size_t group = 8;
  static constexpr std::size_t long_row = 64;
  /// The memory that unpacking so many synapses of a short row touches.
  static std::size_t bytes_read(std::size_t synapses, std::size_t record_bytes) {
    return ((synapses + group - 1) / group * group - group / 2) * record_bytes +
           group * sizeof(std::uint32_t);
  }

  /// Fills `addresses`, `sent` and, unless they learn, `weights`.
  void unpack(const SynapseStore& store, std::span<const RowSpike> rows);
  /// The same for the synapses whose input arrives by step `through`, of rows that are sorted by delay.
  /// `counts` has a guess for each row, from 1 to its length, which is replaced by how many it gave.
  void unpack_pieces(const SynapseStore& store, std::span<const RowSpike> rows, const InputGeometry& geometry,
                     Step through, std::uint32_t* counts);
  /// Fills `cells` and `blocks`, for input that arrives after step `now`. A weight's sign picks the cell.
  void locate(const InputGeometry& geometry, Step now);

  std::size_t size = 0;
  std::vector<std::uint32_t> addresses;
  std::vector<float> weights;
  std::vector<double> doubles;  ///< If not empty, these are the weights, and `weights` only their signs.
  std::vector<Step> sent;       ///< The step of each synapse's spike.
  std::vector<Cell> cells;
  std::vector<std::uint32_t> blocks;

 private:
  void make_room(std::span<const RowSpike> rows);
};

}  // namespace spikemux::sim
