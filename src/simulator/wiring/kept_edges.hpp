// Some rows of an edge file, by target, at 10 bytes each, or 18 if some weights stay doubles.
#pragma once

#include <vector>

#include "simulator/wiring/batch_writer.hpp"
#include "spikemux/large_array.hpp"

namespace spikemux::sim {

class KeptEdges {
 public:
  KeptEdges(const Model& model, const Projection& projection, const std::function<bool(SourceId)>& wanted);

  /// Each target's rows in the file's order.
  void write(const TargetSlice& slice, BatchWriter& out) const;

 private:
  struct [[gnu::packed]] KeptRow {
    SourceId source;
    float weight;
    std::uint16_t delay;
  };

  void write_rows(std::size_t first, std::size_t end, std::uint32_t position, BatchWriter& out) const;

  SynapseType type_;
  Port port_;
  std::vector<SourceId> targets_;        ///< Those with rows, ascending.
  std::vector<std::size_t> first_rows_;  ///< For each of them, and one more.
  LargeArray<KeptRow> rows_;
  LargeArray<double> doubles_;  ///< As in ConnectionBatch, by row.
};

}  // namespace spikemux::sim
