// The synapses of some rows as parallel arrays, so that vector instructions can work on them.
#pragma once

#include <cstring>
#include <span>
#include <vector>

#include "simulator/engine/input_geometry.hpp"
#include "simulator/engine/synapse_store.hpp"

namespace spikemux::sim {

/// Only its first six bytes go into a queue.
struct QueuedDelivery {
  static constexpr std::size_t bytes = 6;

  static float weight(const std::byte* item) { return read<float>(item); }
  static Cell cell(const std::byte* item) { return read<std::uint16_t>(item + sizeof(float)); }

  float effective_weight;
  Cell in_block;

 private:
  template <class Field>
  static Field read(const std::byte* at) {
    Field field;
    std::memcpy(&field, at, sizeof field);
    return field;
  }
};

struct DeliveryBatch {
  /// The arrays go on for so many elements past `size`, with any values.
  static constexpr std::size_t slack = 64;

  /// Fills `positions`, `delays`, `sent` and, unless they learn, `weights`. See InputGeometry::first_target.
  void unpack(const SynapseStore& store, std::span<const RowSpike> rows, std::uint32_t first_target);
  /// Fills `cells` and, off the direct way, `queues`, for input that arrives after step `now`. A weight's
  /// sign picks the cell.
  void locate(const InputGeometry& geometry, Step now);
  /// Fills `items` from `cells` and `weights`.
  void pack_items();

  std::size_t size = 0;
  std::vector<std::uint32_t> positions;
  std::vector<Step> delays;
  std::vector<Step> sent;  ///< The step of each synapse's spike.
  std::vector<float> weights;
  std::vector<double> doubles;  ///< If not empty, these are the weights, and `weights` only their signs.
  std::vector<Cell> cells;
  std::vector<std::uint32_t> queues;
  std::vector<QueuedDelivery> items;

 private:
  void make_room(std::span<const RowSpike> rows);
};

}  // namespace spikemux::sim
