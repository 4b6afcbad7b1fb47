#include "simulator/reference/reference.hpp"

#include <algorithm>
#include <numeric>
#include <optional>
#include <utility>

#include "simulator/reference/adjacency.hpp"
#include "simulator/reference/neurons.hpp"
#include "simulator/reference/recorders.hpp"
#include "simulator/reference/stdp.hpp"

namespace spikemux::sim {
namespace reference {
namespace {

/// The input of the coming steps, as a ring with a row for each.
class PendingInput {
 public:
  PendingInput(const InputGrid& grid, std::size_t neurons, Port ports, Step max_delay)
      : grid_(grid),
        neurons_(neurons),
        ports_(ports),
        rows_(max_delay + 1),
        sums_(rows_ * ports * 2 * neurons * grid.planes()),
        ids_(neurons),
        present_(ports * neurons) {
    std::iota(ids_.begin(), ids_.end(), 0);
  }

  void add_weight(Step delay, Port port, SourceId target, double weight) {
    grid_.add(weight, &sums_[row(delay, port) + (weight > 0 ? 0 : neurons_) + target], plane_stride());
  }

  void add_spike(Step delay, SourceId parrot) { sums_[row(delay, 0) + parrot] += 1; }

  void prefetch(Step delay, Port port, SourceId target, float weight) const {
    __builtin_prefetch(&sums_[row(delay, port) + (weight < 0 ? neurons_ : 0) + target]);
  }

  /// Moves on to the next step, from which delays then count. By port, and then by neuron.
  std::span<const Input> take_next() {
    now_ = (now_ + 1) % rows_;
    for (Port port = 0; port < ports_; ++port) {
      double* excitatory = &sums_[row(0, port)];
      double* inhibitory = excitatory + neurons_;
      grid_.add_up(ids_, excitatory, inhibitory, plane_stride(), grid_.planes());
      for (std::size_t neuron = 0; neuron < neurons_; ++neuron)
        present_[port * neurons_ + neuron] = {std::exchange(excitatory[neuron], 0),
                                              std::exchange(inhibitory[neuron], 0)};
    }
    return present_;
  }

 private:
  /// Below rows_, the difference wraps around to a large number.
  std::size_t row(Step delay, Port port) const {
    return (std::min(now_ + delay, now_ + delay - rows_) * ports_ + port) * 2 * neurons_;
  }
  std::size_t plane_stride() const { return 2 * neurons_ * ports_ * rows_; }

  InputGrid grid_;
  std::size_t neurons_;
  std::size_t ports_;
  Step rows_;
  Step now_ = 0;             ///< The present step's row.
  LargeArray<double> sums_;  ///< By plane, row, port, sign and neuron.
  std::vector<SourceId> ids_;
  std::vector<Input> present_;
};

class Network {
 public:
  Network(const Model& model, bool audit)
      : model_(model),
        audit_(audit),
        grid_(model),
        neurons_(model, grid_.limit()),
        adjacency_(model, grid_),
        pending_(grid_, model.neurons(), ports_of(model), adjacency_.max_delay()),
        recorders_(model, grid_, neurons_, adjacency_) {
    for (const Population& population : model.populations) {
      is_parrot_.insert(is_parrot_.end(), population.neurons.size, population.model->counts_spikes);
    }
    if (std::any_of(model.synapse_types.begin(), model.synapse_types.end(), learns)) stdp_.emplace(model);
  }

  std::uint64_t synapses() const { return adjacency_.size(); }

  std::span<const Sample> sample(Step step) { return recorders_.sample(step); }

  std::optional<Digest> weights_digest() {
    if (!stdp_) return std::nullopt;
    Digest sum = 0;
    for (SourceId source = 0; source < model_.neurons(); ++source) {
      const SynapseState* state = adjacency_.states_of(source);
      for (const Synapse& synapse : adjacency_.synapses_of(source)) {
        if (learns(model_.synapse_types[synapse.type]))
          sum += weight_digest(source, synapse.target, state->weight);
        if (has_state(model_, grid_, synapse.type)) ++state;
      }
    }
    return sum;
  }

  void advance(Step step, std::vector<Spike>& fired, ReferenceResult& result) {
    const Spike overflow = neurons_.advance(step, pending_.take_next(), fired);
    if (overflow.step != 0) throw InputError(overflow_message(model_, overflow));
    for (const Spike spike : fired) {
      if (stdp_) stdp_->note(spike);
      deliver(spike, result);
    }
  }

 private:
  struct Weight {
    float rounded;  ///< For the audit.
    double delivered;
  };

  void deliver(Spike spike, ReferenceResult& result) {
    SynapseState* state = adjacency_.states_of(spike.source);
    const std::span<const Synapse> synapses = adjacency_.synapses_of(spike.source);
    for (std::size_t i = 0; i < synapses.size(); ++i) {
      const Synapse& ahead = synapses[std::min(i + prefetch_distance, synapses.size() - 1)];
      pending_.prefetch(ahead.delay, adjacency_.port_of(ahead), ahead.target, ahead.weight);

      const Synapse& synapse = synapses[i];
      const Port port = adjacency_.port_of(synapse);
      const auto [rounded, weight] = has_state(model_, grid_, synapse.type)
                                         ? transmit(synapse, spike.step, *state++)
                                         : Weight{synapse.weight, synapse.weight};
      if (is_parrot_[synapse.target]) {
        pending_.add_spike(synapse.delay, synapse.target);
      } else {
        pending_.add_weight(synapse.delay, port, synapse.target, weight);
      }
      if (!audit_) continue;
      result.delivery_digest += delivery_digest(spike.source, synapse.target, digest_key(synapse.type, port),
                                                spike.step + synapse.delay, rounded);
    }
    result.synaptic_events += synapses.size();
  }

  /// Passes a spike through a synapse with state, and returns its weight.
  Weight transmit(const Synapse& synapse, Step step, SynapseState& state) const {
    const SynapseTypeSpec& type = model_.synapse_types[synapse.type];
    const auto* rule = std::get_if<StdpSynapse>(&type.model);
    if (rule != nullptr)
      state.weight = stdp_->learn(*rule, state.trace, step, synapse.target, synapse.delay, state.weight);
    advance_trace(type, model_.step_ms, step, state.trace);
    const double factor = plasticity_of(type) == Plasticity::release ? release(state.trace) : 1;
    const double weight = rule != nullptr ? state.weight : static_cast<float>(state.weight) * factor;
    const float rounded = has_trace(type) ? grid_.effective_plastic(weight) : grid_.effective(weight);
    return {rounded, state.is_double ? grid_.effective_double(state.weight * factor) : rounded};
  }

  const Model& model_;
  bool audit_;
  InputGrid grid_;
  Neurons neurons_;
  Adjacency adjacency_;
  PendingInput pending_;
  Recorders recorders_;
  std::vector<bool> is_parrot_;
  std::optional<Stdp> stdp_;
};

}  // namespace
}  // namespace reference

ReferenceResult run_reference(const Model& model, bool audit, const RecordStep& record) {
  const TimePoint start = std::chrono::steady_clock::now();
  reference::Network network(model, audit);
  const TimePoint built = std::chrono::steady_clock::now();

  ReferenceResult result{.synapses = network.synapses(), .build = built - start};
  std::vector<Spike> fired;
  for (Step step = 1; step <= model.last_step; ++step) {
    fired.clear();
    network.advance(step, fired, result);
    std::erase_if(fired, [&](Spike spike) {
      const Population& population = population_of(model, spike.source);
      return spike.source - population.neurons.first >= population.recorded;
    });
    record(step, fired, network.sample(step));
  }
  result.simulate = std::chrono::steady_clock::now() - built;
  result.weights_digest = network.weights_digest();
  return result;
}

}  // namespace spikemux::sim
