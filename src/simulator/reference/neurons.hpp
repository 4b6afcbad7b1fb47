// The reference's neurons, one at a time.
#pragma once

#include <vector>

#include "simulator/dynamics/groups/renewal.hpp"
#include "simulator/reference/stimuli.hpp"

namespace spikemux::sim::reference {

class Neurons {
 public:
  /// Keeps `model` by reference. Its calls name a neuron by its position.
  Neurons(const Model& model, const Subset& subset);
  /// From those that there were before the model was edited.
  void take_state(const Neurons& old, const Model& model, const Subset& subset, const Renewal& renewal);

  /// `network` is by port, and then by neuron. Makes one step and appends its spikes, ascending. Returns the
  /// first neuron whose input reached the limit or whose solver failed, with the step; otherwise step 0.
  Spike advance(Step step, std::span<const Input> network, double limit, std::vector<Spike>& fired);

  /// The variables of the neuron's model, in their order.
  std::span<const double> state(SourceId neuron) const { return neurons_[neuron].state; }
  /// `what` is one of the recordables of the neuron's model.
  double read(SourceId neuron, const Recordable& what) const;

 private:
  struct Neuron : NeuronSetup {
    NeuronShape shape;
    SourceId number;  ///< In the model.
    bool is_frozen;
  };

  std::vector<Neuron> neurons_;
  Step step_ = 0;
  mutable Stimuli stimuli_;           ///< A reading may take them to the next step.
  std::vector<StimulusInput> ports_;  ///< Of the neuron that is making its step.
  std::vector<double> slots_;         ///< The same.
};

}  // namespace spikemux::sim::reference
