// Sorts drawn connections into the row types that they are filed under.
#pragma once

#include <array>
#include <vector>

#include "simulator/engine/layout/row_types.hpp"
#include "simulator/wiring/wiring.hpp"

namespace spikemux::sim {

/// One worker's.
class RowFiler {
 public:
  RowFiler(const Model& model, const RowTypes& row_types)
      : row_types_(row_types), late_delay_(RowTypes::late_delay(model)) {}

  /// Calls take(row type, connections) once, or for the early and the late ones if those lie apart. The
  /// batch must then have delays.
  template <class Take>
  void file(const ConnectionBatch& batch, Take take) {
    const SynapseType row_type = row_types_.of(batch.type);
    const std::optional<SynapseType> late = row_types_.late_part_of(row_type);
    if (!late) return take(row_type, batch);
    const std::array<ConnectionBatch, 2> parts = split(batch);
    take(row_type, parts[0]);
    take(*late, parts[1]);
  }

 private:
  /// The early and the late ones, valid until the next call.
  std::array<ConnectionBatch, 2> split(const ConnectionBatch& batch);

  const RowTypes& row_types_;
  Step late_delay_;
  std::vector<std::uint32_t> places_;
  std::vector<SourceId> sources_;
  std::vector<std::uint32_t> targets_;
  std::vector<float> weights_;
  std::vector<Step> delays_;
  std::vector<double> doubles_;
};

}  // namespace spikemux::sim
