// New weights for some learning synapses of a running model.
#pragma once

#include <tuple>

#include "simulator/model/model.hpp"
#include "simulator/model/synapse_choice.hpp"
#include "spikemux/bytes.hpp"

namespace spikemux::sim {

/// Lists of them are sorted by key(). The synapses of one key stand in the order of the wiring.
struct LearnedWeight {
  auto key() const { return std::tuple(source, target, port); }

  SourceId source = 0;
  SourceId target = 0;
  std::uint32_t port = 0;
  Step delay = 0;
  double weight = 0;
};
static_assert(sizeof(LearnedWeight) == 24);

/// A range and a list. Throws InputError unless they are of the model's neurons.
NeuronSet read_neurons(const Model& model, ByteReader& in);
/// Throws InputError unless it is of the model's neurons, and of an allowed type.
SynapseChoice read_choice(const Model& model, ByteReader& in,
                          bool (*is_allowed)(const SynapseTypeSpec&) = learns);

/// Of the weights that the body of a WeightEdit sets.
struct LargestSetWeight {
  explicit LargestSetWeight(ByteView body);

  SynapseType type = 0;
  double magnitude = 0;
};

class WeightEdit {
 public:
  /// A choice, one weight for all of it, and a list. NaN leaves a weight as it is. Throws InputError.
  WeightEdit(const Model& model, ByteView body);

  const SynapseChoice& choice() const { return choice_; }
  /// Once for each chosen synapse. Those of one key must come in their order, and on one thread.
  void apply(const LearnedWeight& synapse, double& weight);

 private:
  SynapseChoice choice_;
  double for_all_;
  std::vector<LearnedWeight> listed_;
  std::vector<std::uint32_t> seen_;  // beside the first of each key
};

}  // namespace spikemux::sim
