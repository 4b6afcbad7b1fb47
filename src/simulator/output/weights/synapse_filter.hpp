// The synapses that a user asks `weights` for.
#pragma once

#include "simulator/model/model.hpp"
#include "simulator/model/weight_choice.hpp"

namespace spikemux::sim {

struct NeuronFilter {
  std::optional<std::string> population;
  std::optional<std::string> neurons;  ///< Ids such as 1-100,205.
};

/// A synapse must pass all parts.
struct SynapseFilter {
  std::optional<std::string> type;
  std::vector<std::string> projections;  ///< Each by its name, or else by its position.
  NeuronFilter both;
  NeuronFilter sources;
  NeuronFilter targets;
};

/// `model_file` has the projections' names. Throws InputError if the filter does not fit the model.
WeightChoice choose_synapses(const Model& model, const std::filesystem::path& model_file,
                             const SynapseFilter& filter);

}  // namespace spikemux::sim
