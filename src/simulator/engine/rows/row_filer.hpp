// Files drawn connections under their row types.
#pragma once

#include <functional>

#include "simulator/engine/layout/row_types.hpp"
#include "simulator/numerics/columns.hpp"
#include "simulator/wiring/wiring.hpp"

namespace spikemux::sim {

/// One worker's. Connections of one row type keep their order.
class RowFiler {
 public:
  using Take = std::function<void(SynapseType row_type, const ConnectionBatch&)>;
  struct Columns {
    Column<SourceId> sources;
    Column<std::uint32_t> targets;
    Column<float> weights;
    Column<Step> delays;
  };

  RowFiler(const Model& model, const RowTypes& row_types)
      : row_types_(row_types), late_delay_(RowTypes::late_delay(model)) {}

  /// For a batch of Wiring::draw(), which must have delays if RowTypes::has_late_parts(). A batch without
  /// weights may be handed on with nothing but its sources.
  void file(const ConnectionBatch& batch, const Take& take);

 private:
  Columns part_;
  const RowTypes& row_types_;
  Step late_delay_;
};

}  // namespace spikemux::sim
