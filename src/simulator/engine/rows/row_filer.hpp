// Files drawn connections under their row types.
#pragma once

#include <functional>

#include "simulator/engine/layout/feeds.hpp"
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

  /// For a block, all that is not in its `feeds` goes to the pool.
  RowFiler(const Model& model, const RowTypes& row_types, std::span<const Feed> feeds = {})
      : row_types_(row_types), feeds_(feeds), late_delay_(RowTypes::late_delay(model)) {}

  /// For a batch of Wiring::draw(), which must have delays if RowTypes::has_late_parts(). A batch without
  /// weights may be handed on with nothing but its sources.
  void file(const ConnectionBatch& batch, const Take& take);

 private:
  void split_off_pool(SynapseType row_type, SynapseType pooled, const ConnectionBatch& batch,
                      const Take& take) const;

  Columns part_;
  const RowTypes& row_types_;
  std::span<const Feed> feeds_;
  Step late_delay_;
};

}  // namespace spikemux::sim
