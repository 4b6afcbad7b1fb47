#include "simulator/reference/reference.hpp"

#include <algorithm>
#include <optional>
#include <utility>

#include "simulator/reference/adjacency.hpp"
#include "simulator/reference/neurons.hpp"
#include "simulator/reference/stdp.hpp"

namespace spikemux::sim {
namespace reference {
namespace {

/// The input of the coming steps, as a ring with a row for each.
class PendingInput {
 public:
  PendingInput(const InputGrid& grid, std::size_t neurons, Step max_delay)
      : grid_(grid),
        neurons_(neurons),
        rows_(max_delay + 1),
        coarse_(rows_ * neurons),
        fine_(grid.wide() ? rows_ * neurons : 0),
        present_(neurons) {}

  void add_weight(Step delay, SourceId target, float weight) {
    const std::size_t cell = row(delay) + target;
    const auto sum = weight > 0 ? &Input::excitatory : &Input::inhibitory;
    const double coarse = grid_.wide() ? grid_.coarse_part(weight) : weight;
    coarse_[cell].*sum += coarse;
    if (grid_.wide()) fine_[cell].*sum += weight - coarse;
  }

  void add_spike(Step delay, SourceId parrot) { coarse_[row(delay) + parrot].excitatory += 1; }

  void prefetch(Step delay, SourceId target) const { __builtin_prefetch(&coarse_[row(delay) + target]); }

  /// Moves on to the next step, from which delays then count.
  std::span<const Input> take_next() {
    now_ = (now_ + 1) % rows_;
    for (std::size_t neuron = 0, cell = row(0); neuron < neurons_; ++neuron, ++cell) {
      Input& input = present_[neuron] = std::exchange(coarse_[cell], {});
      if (!grid_.wide()) continue;
      const Input fine = std::exchange(fine_[cell], {});
      input = {grid_.total(input.excitatory, fine.excitatory),
               grid_.total(input.inhibitory, fine.inhibitory)};
    }
    return present_;
  }

 private:
  /// Below rows_, the difference wraps around to a large number.
  std::size_t row(Step delay) const { return std::min(now_ + delay, now_ + delay - rows_) * neurons_; }

  InputGrid grid_;
  std::size_t neurons_;
  Step rows_;
  Step now_ = 0;  ///< The present step's row.
  LargeArray<Input> coarse_;
  LargeArray<Input> fine_;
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
        pending_(grid_, model.neurons(), adjacency_.max_delay()) {
    for (const Population& population : model.populations) {
      is_parrot_.insert(is_parrot_.end(), population.neurons.size, population.model->counts_spikes);
    }
    const auto learns = [](const SynapseTypeSpec& type) {
      return std::holds_alternative<StdpSynapse>(type.model);
    };
    if (std::any_of(model.synapse_types.begin(), model.synapse_types.end(), learns)) stdp_.emplace(model);
  }

  std::uint64_t synapses() const { return adjacency_.size(); }

  void advance(Step step, std::vector<Spike>& fired, ReferenceResult& result) {
    const Spike overflow = neurons_.advance(step, pending_.take_next(), fired);
    if (overflow.step != 0) throw InputError(overflow_message(model_, overflow));
    for (const Spike spike : fired) {
      if (stdp_) stdp_->note(spike);
      deliver(spike, result);
    }
  }

 private:
  void deliver(Spike spike, ReferenceResult& result) {
    SynapseState* state = adjacency_.states_of(spike.source);
    const std::span<const Synapse> synapses = adjacency_.synapses_of(spike.source);
    for (std::size_t i = 0; i < synapses.size(); ++i) {
      const Synapse& ahead = synapses[std::min(i + prefetch_distance, synapses.size() - 1)];
      pending_.prefetch(ahead.delay, ahead.target);

      const Synapse& synapse = synapses[i];
      const SynapseTypeSpec& type = model_.synapse_types[synapse.type];
      const float weight =
          is_static(type) ? synapse.weight : grid_.effective(transmit(type, synapse, spike.step, *state++));
      if (is_parrot_[synapse.target]) {
        pending_.add_spike(synapse.delay, synapse.target);
      } else {
        pending_.add_weight(synapse.delay, synapse.target, weight);
      }
      if (!audit_) continue;
      result.delivery_digest +=
          delivery_digest(spike.source, synapse.target, synapse.type, spike.step + synapse.delay, weight);
    }
    result.synaptic_events += synapses.size();
  }

  /// Passes a spike through a synapse with state, and returns its weight.
  double transmit(const SynapseTypeSpec& type, const Synapse& synapse, Step step, SynapseState& state) const {
    const auto* rule = std::get_if<StdpSynapse>(&type.model);
    if (rule != nullptr)
      state.weight = stdp_->learn(*rule, state.trace, step, synapse.target, synapse.delay, state.weight);
    advance_trace(type, model_.step_ms, step, state.trace);
    return rule != nullptr ? state.weight : state.weight * release(state.trace);
  }

  const Model& model_;
  bool audit_;
  InputGrid grid_;
  Neurons neurons_;
  Adjacency adjacency_;
  PendingInput pending_;
  std::vector<bool> is_parrot_;
  std::optional<Stdp> stdp_;
};

}  // namespace
}  // namespace reference

ReferenceResult run_reference(const Model& model, bool audit,
                              const std::function<void(Step, std::span<const Spike>)>& record) {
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
    record(step, fired);
  }
  result.simulate = std::chrono::steady_clock::now() - built;
  return result;
}

}  // namespace spikemux::sim
