// Turns neurons, as they are numbered inside, into the ids that users see.
#pragma once

#include "simulator/model/model.hpp"

namespace spikemux::sim {

/// As id_of(), but without a search where no id is skipped.
class NeuronIds {
 public:
  explicit NeuronIds(const Model& model)
      : model_(&model), skips_ids_(!model.populations.empty() && model.populations.back().skipped_ids > 0) {}

  std::uint32_t operator()(SourceId neuron) const { return skips_ids_ ? id_of(*model_, neuron) : neuron + 1; }

 private:
  const Model* model_;
  bool skips_ids_;
};

}  // namespace spikemux::sim
