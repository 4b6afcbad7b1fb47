// A subset of a model's neurons, with all synapses onto them.
#pragma once

#include <map>
#include <optional>
#include <unordered_map>

#include "simulator/changes/weight_edit.hpp"
#include "simulator/dynamics/learning/weight_events.hpp"
#include "simulator/reference/adjacency.hpp"
#include "simulator/reference/earlier_input.hpp"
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
  /// After each advance(), with all of the model's spikes of that step.
  void modulate(std::span<const Spike> spikes);
  /// Spikes of that step or of earlier ones, of any of the model's neurons. None may be due by now.
  void deliver(std::span<const Spike> spikes, std::vector<WeightEvent>* recorded = nullptr);
  /// All spikes up to that step have been delivered. Makes the rounds of normalization that are due.
  void pass_until(Step step);

  /// After the model was edited. It replaces neurons().
  void renew(const Renewal& renewal);
  /// The same for a network that was built for new gains or connections. `recent` has the delivered spikes
  /// that may still be on their way.
  void take_over(Network& old, const Renewal& renewal, std::span<const Spike> recent);
  void set_weights(WeightEdit& edit);
  /// Before that, and before a synapse type is edited: see settle_modulated() in the engine.
  void settle(SynapseType changed, const SynapseTypeSpec* renewed = nullptr);
  /// Of a learning synapse, after the last step.
  double present_weight(const Synapse& synapse, const SynapseState& state);

  const Neurons& neurons() const { return *neurons_; }
  Adjacency& adjacency() { return adjacency_; }
  std::uint64_t deliveries() const { return deliveries_; }
  Digest delivery_digest() const { return delivery_digest_; }
  std::optional<Digest> weights_digest();

 private:
  struct Weight {
    float rounded;  ///< For the audit.
    double delivered;
  };

  void take_states(Network& old, SourceId source);
  /// Calls visit(source, target, port, state), for a type that has states.
  template <class Visit>
  void for_each_chosen(const SynapseChoice& choice, Visit visit);
  /// Gives the synapses the model's synapse_values.
  void find_own_models();
  EarlierInput take_pending_input(std::span<const Spike> recent);
  void deliver(Spike spike, std::vector<WeightEvent>* recorded);
  void normalize(SynapseType type);
  /// Takes the type's synapses to the step that has passed.
  void catch_up(SynapseType type, Modulation& modulation, Step step);
  /// As of scripts_step().
  Learned for_script(const Synapse& synapse, const SynapseState& state);
  Learned drifted(const Synapse& synapse, const SynapseState& state, Step from, Step to,
                  Learned learned) const;
  /// Stores what makes a synapse of that type `wanted` in the present.
  void lead_to(Learned wanted, const SynapseTypeSpec& type, const Synapse& synapse, SynapseState& state);
  /// Calls visit(source, synapse, state) for each one that has a state.
  template <class Visit>
  void for_each_state(Visit visit);
  const SynapseTypeSpec& present_type(SynapseType type) const;
  /// Passes a spike through a synapse with state, and returns its weight.
  Weight transmit(const Synapse& synapse, Step step, SynapseState& state);

  const Model& model_;
  const InputGrid& grid_;
  Subset subset_;
  bool audit_;
  std::unique_ptr<Neurons> neurons_;
  Adjacency adjacency_;
  PendingInput pending_;
  EarlierInput earlier_;
  std::vector<double> rests_;
  Step now_ = 0;
  Step passed_ = 0;
  Modulations modulations_{model_};
  std::map<SynapseType, SynapseTypeSpec> phases_;  // of the schedules that have begun
  std::unordered_map<const SynapseState*, SynapseModel> own_models_;
  std::vector<bool> is_parrot_;
  std::optional<Stdp> stdp_;
  std::vector<Spike> fired_;
  std::uint64_t deliveries_ = 0;
  Digest delivery_digest_ = 0;
};

}  // namespace spikemux::sim::reference
