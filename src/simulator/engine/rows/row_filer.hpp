// Sorts drawn connections by the row type that they are filed under, and by ranges of sources.
//
// Connections are drawn by target and stored by source. In a table of gigabytes each would cost a look-up of
// its page, so they wait in bins until some hundred go to the same few pages.
#pragma once

#include <functional>
#include <vector>

#include "simulator/engine/layout/record_format.hpp"
#include "simulator/wiring/wiring.hpp"

namespace spikemux::sim {

/// One worker's. Connections of one row type and source keep their order.
class RowFiler {
 public:
  using Take = std::function<void(SynapseType row_type, const ConnectionBatch&)>;

  /// `share` of all synapses end in this process. Unless it `keeps_types`, a batch may mix equal types.
  RowFiler(const Model& model, const InputGrid& grid, const RowTypes& row_types,
           std::span<const TypeBounds> bounds, double share, bool keeps_types);

  /// If RowTypes::has_late_parts(), the batch must have delays.
  void file(const ConnectionBatch& batch, const Take& take);
  /// Hands on all that still wait.
  void finish(const Take& take);

 private:
  struct Connection {
    SourceId source;
    std::uint32_t target;
    float weight;
    Step delay;
  };
  struct Bins {
    std::uint32_t ranges = 0;  // 0 if connections are handed on as they come
    SynapseType model_type = 0;
    std::vector<Connection> connections = {};  // the early ranges, then the late ones
    std::vector<std::uint32_t> sizes = {};
  };

  void empty_bin(SynapseType row_type, std::uint32_t bin, const Take& take);
  void empty_bins(SynapseType row_type, const Take& take);

  const RowTypes& row_types_;
  Step late_delay_;
  std::uint64_t sources_;
  bool keeps_types_;
  std::vector<Bins> bins_;  // by row type
  std::vector<SourceId> bin_sources_;
  std::vector<std::uint32_t> bin_targets_;
  std::vector<float> bin_weights_;
  std::vector<Step> bin_delays_;
};

}  // namespace spikemux::sim
