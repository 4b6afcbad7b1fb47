// A subset of a model's neurons, with all synapses onto them.
#pragma once

#include <optional>

#include "simulator/reference/adjacency.hpp"
#include "simulator/reference/neurons.hpp"
#include "simulator/reference/pending_input.hpp"
#include "simulator/reference/stdp.hpp"

namespace spikemux::sim::reference {

class Network {
 public:
  /// Keeps `model` and `grid` by reference.
  Network(const Model& model, const InputGrid& grid, const Wiring& wiring, Subset subset, bool audit);

  /// Makes one step, and returns the subset's spikes, sorted and valid until the next call.
  std::span<const Spike> advance(Step step);
  /// Spikes of that step, of any of the model's neurons.
  void deliver(std::span<const Spike> spikes);

  const Neurons& neurons() const { return neurons_; }
  Adjacency& adjacency() { return adjacency_; }
  std::uint64_t deliveries() const { return deliveries_; }
  Digest delivery_digest() const { return delivery_digest_; }
  std::optional<Digest> weights_digest();

 private:
  struct Weight {
    float rounded;  ///< For the audit.
    double delivered;
  };

  void deliver(Spike spike);
  /// Passes a spike through a synapse with state, and returns its weight.
  Weight transmit(const Synapse& synapse, Step step, SynapseState& state) const;

  const Model& model_;
  const InputGrid& grid_;
  Subset subset_;
  bool audit_;
  Neurons neurons_;
  Adjacency adjacency_;
  PendingInput pending_;
  std::vector<bool> is_parrot_;
  std::optional<Stdp> stdp_;
  std::vector<Spike> fired_;
  std::uint64_t deliveries_ = 0;
  Digest delivery_digest_ = 0;
};

}  // namespace spikemux::sim::reference
