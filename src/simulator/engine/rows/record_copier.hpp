// Copies synapses from a former network's store, whose records may have another format.
#pragma once

#include <vector>

#include "simulator/engine/rows/synapse_store.hpp"

namespace spikemux::sim {

/// What becomes of the targets in a former network's records, block by block.
struct TargetMap {
  struct Block {
    std::uint32_t offset = 0;  ///< Is added, modulo 2^32.
    std::uint32_t stays = 0;   ///< 1 or 0.
  };

  unsigned block_bits = 0;
  std::vector<Block> blocks;

  /// How many synapses of the row stay.
  std::uint32_t count(const SynapseStore& store, const Row& row) const;
};

/// One worker's. It writes only its synapses' own bytes.
class RecordCopier {
 public:
  /// Both stores are of one row type. Keeps them.
  RecordCopier(SynapseStore& from, SynapseStore& to) : from_(from), to_(to) {}

  /// Copies the synapses from `first` to before `end`, in their order, to the slots from `place` on.
  void copy(Slot first, Slot end, Slot place);
  /// The same for those that stay. Returns the slot after the last copy.
  Slot copy(Slot first, Slot end, Slot place, const TargetMap& map);

 private:
  static constexpr std::size_t records_at_once = 256;
  static constexpr std::size_t longest_record = sizeof(std::uint64_t) + 2 * sizeof(WeightInRecord);

  /// Into the buffer. Returns how many stay.
  template <unsigned doubles>
  std::size_t convert(Slot first, Slot end, const TargetMap& map);
  void copy_other_arrays(Slot first, Slot end, Slot place, const TargetMap& map);

  SynapseStore& from_;
  SynapseStore& to_;
  std::array<std::byte, (records_at_once + 1) * longest_record> buffer_;
};

}  // namespace spikemux::sim
