// The types under which the exchange files a model's synapses.
//
// Static types differ only in name. Where sources have several of them, one long row for all is read many
// times faster than a short one for each.
#pragma once

#include "simulator/model/model.hpp"
#include "spikemux/exchange.hpp"

namespace spikemux::sim {

class RowTypes {
 public:
  /// Compression::off keeps all types apart, since it stands for sending an entry for each.
  RowTypes(const Model& model, Compression compression);

  SynapseType of(SynapseType type) const { return merged_ && is_static(type) ? built_in : type; }
  /// Whether its rows hold synapses of several of the model's types.
  bool is_mixed(SynapseType row_type) const { return merged_ && row_type == built_in; }

 private:
  static constexpr SynapseType built_in = 0;

  bool is_static(SynapseType type) const {
    return std::holds_alternative<StaticSynapse>(model_.synapse_types[type].model);
  }
  bool static_types_share_a_source() const;

  const Model& model_;
  bool merged_;
};

}  // namespace spikemux::sim
