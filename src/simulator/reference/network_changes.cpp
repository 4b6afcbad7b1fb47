// How the reference's network follows the changes of a script.
#include <deque>

#include "simulator/model/synapse_values.hpp"
#include "simulator/reference/network.hpp"
#include "simulator/synapses/individual.hpp"
#include "simulator/wiring/learning_targets.hpp"

namespace spikemux::sim::reference {

void Network::renew(const Renewal& renewal) {
  const std::unique_ptr<Neurons> old = std::exchange(neurons_, std::make_unique<Neurons>(model_, subset_));
  neurons_->take_state(*old, model_, subset_, renewal);
  if (stdp_) stdp_->renew(model_, subset_);
  if (renewal.synapse_types) find_own_models();
}

template <class Visit>
void Network::for_each_chosen(const SynapseChoice& choice, Visit visit) {
  for (std::size_t nth = 0; nth < choice.sources.size(); ++nth) {
    const SourceId source = choice.sources[nth];
    SynapseState* state = adjacency_.states_of(source);
    for (const Synapse& synapse : adjacency_.synapses_of(source)) {
      const SourceId target = subset_[synapse.target];
      if (synapse.type == choice.type && choice.targets.contains(target))
        visit(source, target, synapse, *state);
      if (has_state(model_, grid_, synapse.type)) ++state;
    }
  }
}

void Network::find_own_models() {
  own_models_.clear();
  for (const auto& section : model_.synapse_values) {
    ValueFinder finder(model_, *section);
    const SynapseModel& common = model_.synapse_types[section->choice.type].model;
    for_each_chosen(
        section->choice, [&](SourceId source, SourceId target, const Synapse& synapse, SynapseState& state) {
          const std::optional<std::size_t> row = finder.row_of(source, target, adjacency_.port_of(synapse));
          if (!row) return;
          SynapseModel& own = own_models_.try_emplace(&state, common).first->second;
          for (const SynapseValues::Column& column : section->columns)
            parameter_at(own, column.position) = column.at(*row);
        });
  }
}

void Network::set_weights(WeightEdit& edit) {
  settle(edit.choice().type);
  for_each_chosen(edit.choice(),
                  [&](SourceId source, SourceId target, const Synapse& synapse, SynapseState& state) {
                    const LearnedWeight key = {source, target, adjacency_.port_of(synapse)};
                    if (modulations_.find(synapse.type) == nullptr) return edit.apply(key, state.weight);
                    Learned wanted = for_script(synapse, state);
                    edit.apply(key, wanted.weight);
                    lead_to(wanted, present_type(synapse.type), synapse, state);
                  });
}

void Network::take_over(Network& old, const Renewal& renewal, std::span<const Spike> recent) {
  neurons_->take_state(*old.neurons_, model_, subset_, renewal);
  if (old.stdp_) stdp_ = std::move(old.stdp_);
  if (stdp_) stdp_->renew(model_, subset_);
  if (stdp_ && model_.projections.size() > old.model_.projections.size())
    stdp_->keep_spikes_of(learning_targets(old.model_, subset_.neurons(), LearningProjections::all));
  std::tie(now_, deliveries_, delivery_digest_) = std::tie(old.now_, old.deliveries_, old.delivery_digest_);
  std::tie(passed_, phases_, modulations_) = std::tie(old.passed_, old.phases_, old.modulations_);
  earlier_ = old.take_pending_input(recent);
  earlier_.renumber(old.subset_.size(), subset_.size());
  for (SourceId source = 0; source < old.model_.neurons(); ++source) take_states(old, source);
}

/// The synapses of one type, port and target are removed together, and no new one joins them.
void Network::take_states(Network& old, SourceId source) {
  std::map<std::tuple<SynapseType, Port, std::uint32_t>, std::deque<const SynapseState*>> old_states;
  const SynapseState* next = old.adjacency_.states_of(source);
  for (const Synapse& synapse : old.adjacency_.synapses_of(source)) {
    if (has_trace(model_.synapse_types[synapse.type]))
      old_states[{synapse.type, old.adjacency_.port_of(synapse), synapse.target}].push_back(next);
    if (has_state(model_, old.grid_, synapse.type)) ++next;
  }
  SynapseState* state = adjacency_.states_of(source);
  for (const Synapse& synapse : adjacency_.synapses_of(source)) {
    const SynapseTypeSpec& type = model_.synapse_types[synapse.type];
    const auto alike = old_states.find({synapse.type, adjacency_.port_of(synapse), synapse.target});
    if (alike != old_states.end() && !alike->second.empty()) {
      const SynapseState& old_state = *alike->second.front();
      alike->second.pop_front();
      state->trace = old_state.trace;
      if (learns(type)) state->weight = old_state.weight;
      if (initial_own(type)) *adjacency_.own_of(*state) = *old.adjacency_.own_of(old_state);
    }
    if (has_state(model_, grid_, synapse.type)) ++state;
  }
}

EarlierInput Network::take_pending_input(std::span<const Spike> recent) {
  // As in a branch of a model with only static synapses, even a weight of 0 is input that is kept.
  std::set<std::pair<Step, std::size_t>> awaited;
  const auto is_plastic = [&](const Projection& each) { return has_trace(model_.synapse_types[each.type]); };
  for (const Spike spike : std::ranges::any_of(model_.projections, is_plastic) ? recent.first(0) : recent) {
    for (const Synapse& synapse : adjacency_.synapses_of(spike.source))
      awaited.emplace(spike.step + synapse.delay,
                      adjacency_.port_of(synapse) * subset_.size() + synapse.target);
  }
  for (Step arrival = now_ + 1; arrival <= now_ + adjacency_.max_delay(); ++arrival) {
    const std::span<const Input> inputs = pending_.take_next(&rests_);
    for (std::size_t cell = 0; cell < inputs.size(); ++cell) {
      if (inputs[cell].excitatory == 0 && inputs[cell].inhibitory == 0 && !awaited.contains({arrival, cell}))
        continue;
      earlier_.keep(arrival, cell, *population_of(model_, subset_[cell % subset_.size()]).model, inputs[cell],
                    rests_[cell]);
    }
  }
  return std::move(earlier_);
}

}  // namespace spikemux::sim::reference
