// The types under which the exchange files a model's synapses.
//
// Copies of a type differ only in name. Where sources have several of them, one long row for all is read many
// times faster than a short one for each. Types that learn stay apart: a checkpoint lists weights by type.
#pragma once

#include "simulator/model/model.hpp"
#include "spikemux/exchange.hpp"

namespace spikemux::sim {

class RowTypes {
 public:
  /// Compression::off keeps all types apart, since it stands for sending an entry for each.
  RowTypes(const Model& model, Compression compression);

  /// The type itself, or an earlier one that is equal.
  SynapseType of(SynapseType type) const { return row_types_[type]; }
  /// Whether its rows hold synapses of several of the model's types.
  bool is_mixed(SynapseType row_type) const { return mixed_[row_type]; }

 private:
  std::vector<SynapseType> row_types_;
  std::vector<bool> mixed_;
};

}  // namespace spikemux::sim
