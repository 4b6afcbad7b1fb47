#include "simulator/reference/network.hpp"

#include "simulator/dynamics/learning/broken_weight.hpp"
#include "simulator/dynamics/learning/normalizer.hpp"
#include "simulator/dynamics/learning/visits.hpp"

namespace spikemux::sim::reference {

Network::Network(const Model& model, const InputGrid& grid, const Wiring& wiring, Subset subset, bool audit)
    : model_(model),
      grid_(grid),
      subset_(std::move(subset)),
      audit_(audit),
      neurons_(std::make_unique<Neurons>(model, subset_)),
      adjacency_(model, grid, wiring, subset_),
      pending_(grid, subset_, ports_of(model), adjacency_.max_delay()) {
  for (const SourceId neuron : subset_.neurons())
    is_parrot_.push_back(population_of(model, neuron).model->counts_spikes);
  if (std::ranges::any_of(model.synapse_types, learns)) stdp_.emplace(model, subset_);
  find_own_models();
}

std::span<const Spike> Network::advance(Step step) {
  fired_.clear();
  now_ = step;
  const bool has_earlier = !earlier_.empty();  // The limit is not for that input.
  const std::span<Input> inputs = pending_.take_next(has_earlier ? &rests_ : nullptr);
  earlier_.add_to(step, inputs, rests_);
  const Spike overflow = neurons_->advance(step, inputs, has_earlier ? infinity : grid_.limit(), fired_);
  if (overflow.step != 0) throw InputError(overflow_message(model_, {step, subset_[overflow.source]}));
  if (has_silent_neurons(model_))
    std::erase_if(fired_, [&](Spike spike) { return is_silent(model_, subset_[spike.source]); });
  for (Spike& spike : fired_) {
    if (stdp_) stdp_->note(spike);
    spike.source = subset_[spike.source];
  }
  return fired_;
}

void Network::deliver(std::span<const Spike> spikes, std::vector<WeightEvent>* recorded) {
  for (const Spike spike : spikes) {
    pass_until(spike.step - 1);
    if (adjacency_.has_synapses(spike.source)) deliver(spike, recorded);
  }
}

template <class Visit>
void Network::for_each_state(Visit visit) {
  for (SourceId source = 0; source < model_.neurons(); ++source) {
    SynapseState* state = adjacency_.states_of(source);
    for (const Synapse& synapse : adjacency_.synapses_of(source)) {
      if (has_state(model_, grid_, synapse.type)) visit(source, synapse, *state++);
    }
  }
}

void Network::modulate(std::span<const Spike> spikes) {
  modulations_.extend(model_, modulations_.count(model_, {now_, now_}, spikes));
}

Learned Network::drifted(const Synapse& synapse, const SynapseState& state, Step from, Step to,
                         Learned learned) const {
  const Modulation& modulation = *modulations_.find(synapse.type);
  return stdp_->drift(present_type(synapse.type), modulation, state.trace,
                      std::max({from, state.trace.last_step, modulation.first()}), to, synapse.target,
                      synapse.delay, learned, modulator_of(present_type(synapse.type)).value().range);
}

Learned Network::for_script(const Synapse& synapse, const SynapseState& state) {
  const Step step = scripts_step(present_type(synapse.type), *modulations_.find(synapse.type), state.trace);
  return drifted(synapse, state, 0, step, {state.weight, *adjacency_.own_of(state)});
}

void Network::lead_to(Learned wanted, const SynapseTypeSpec& type, const Synapse& synapse,
                      SynapseState& state) {
  const Modulation& modulation = *modulations_.find(synapse.type);
  const auto to_present = [&](Learned stored, WeightRange range) {
    return stdp_.value().drift(
        type, modulation, state.trace, std::max(state.trace.last_step, modulation.first()),
        scripts_step(type, modulation, state.trace), synapse.target, synapse.delay, stored, range);
  };
  double& own = *adjacency_.own_of(state);
  const Learned stored =
      leading_to(wanted, {state.weight, own}, modulator_of(type).value().range, to_present);
  state.weight = stored.weight;
  own = stored.own;
}

double Network::present_weight(const Synapse& synapse, const SynapseState& state) {
  if (modulations_.find(synapse.type) == nullptr) return state.weight;
  return drifted(synapse, state, 0, now_, {state.weight, *adjacency_.own_of(state)}).weight;
}

void Network::catch_up(SynapseType type, Modulation& modulation, Step step) {
  for_each_state([&](SourceId /*source*/, const Synapse& synapse, SynapseState& state) {
    if (synapse.type != type) return;
    double& own = *adjacency_.own_of(state);
    const Learned learned = drifted(synapse, state, 0, step, {state.weight, own});
    state.weight = learned.weight;
    own = learned.own;
  });
  modulation.forget_until(step);
}

void Network::settle(SynapseType changed, const SynapseTypeSpec* renewed) {
  for (auto& [type, modulation] : modulations_) {
    if (type != changed) continue;
    if (const Step step = settled_step(present_type(type), modulation, passed_); modulation.first() < step)
      catch_up(type, modulation, step);
    std::vector<Learned> present;
    for_each_state([&](SourceId /*source*/, const Synapse& synapse, SynapseState& state) {
      if (synapse.type == changed) present.push_back(for_script(synapse, state));
    });
    const SynapseTypeSpec& spec = renewed != nullptr ? *renewed : present_type(type);
    modulation.spare_until(scripts_step(spec, modulation), modulator_of(spec).value().range);
    modulation.revise(present_type(type), spec, model_.step_ms);
    auto wanted = present.begin();
    for_each_state([&](SourceId /*source*/, const Synapse& synapse, SynapseState& state) {
      if (synapse.type == changed) lead_to(*wanted++, spec, synapse, state);
    });
  }
}

void Network::pass_until(Step step) {
  while (stdp_ && passed_ < step) {
    ++passed_;
    for (auto& [type, modulation] : modulations_) {
      if (Modulation::next_catch_up(model_.synapse_types[type], passed_) == passed_)
        catch_up(type, modulation, passed_);
    }
    for (SynapseType type = 0; const SynapseTypeSpec& spec : model_.synapse_types) {
      if (spec.normalization && spec.normalization->has_round_in(passed_)) normalize(type);
      if (std::ranges::count(spec.schedule, passed_, &RulePhase::start) > 0)
        phases_.insert_or_assign(type, spec.in_step(passed_ + 1));
      ++type;
    }
  }
}

const SynapseTypeSpec& Network::present_type(SynapseType type) const {
  const auto phase = phases_.find(type);
  return phase != phases_.end() ? phase->second : model_.synapse_types[type];
}

void Network::normalize(SynapseType type) {
  const Normalizer normalizer(present_type(type));
  std::vector<WeightSum> sums(subset_.size());
  for_each_state([&](SourceId /*source*/, const Synapse& synapse, const SynapseState& state) {
    if (synapse.type == type) normalizer.add(state.weight, sums[synapse.target]);
  });
  std::vector<double> factors(sums.size());
  std::ranges::transform(sums, factors.begin(), [&](const WeightSum& sum) { return normalizer.factor(sum); });
  for_each_state([&](SourceId /*source*/, const Synapse& synapse, SynapseState& state) {
    if (synapse.type == type) state.weight = normalizer.applied(factors[synapse.target], state.weight);
  });
}

void Network::deliver(Spike spike, std::vector<WeightEvent>* recorded) {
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
    for (const Recorder& recorder :
         std::span(model_.recorders).first(recorded != nullptr ? model_.recorders.size() : 0)) {
      const SourceId target = subset_[synapse.target];
      if (!records(recorder, synapse.type, spike) || !recorder.neurons.contains(target)) continue;
      recorded->push_back({spike.step, recorder.id, target, spike.source,
                           learns(model_.synapse_types[synapse.type]) ? state[-1].weight : rounded, i});
    }
    const bool delivers = !model_.synapse_types[synapse.type].is_silent;
    if (delivers && is_parrot_[synapse.target]) {
      pending_.add_spike(spike.step + synapse.delay - now_, synapse.target);
    } else if (delivers) {
      pending_.add_weight(spike.step + synapse.delay - now_, port, synapse.target, weight);
    }
    if (!audit_) continue;
    delivery_digest_ +=
        sim::delivery_digest(spike.source, subset_[synapse.target], digest_key(synapse.type, port),
                             spike.step + synapse.delay, rounded);
  }
  deliveries_ += synapses.size();
}

Network::Weight Network::transmit(const Synapse& synapse, Step step, SynapseState& state) {
  std::optional<SynapseTypeSpec> own_type;
  if (const auto found = own_models_.find(&state); found != own_models_.end()) {
    own_type = {"", found->second};
    if (state.trace.last_step == 0) state.trace = initial_trace(*own_type);
  }
  const SynapseTypeSpec& type = own_type ? *own_type : present_type(synapse.type);
  if (learns(type)) {
    double* own = adjacency_.own_of(state);
    const Learned learned =
        stdp_->learn(type, modulations_.find(synapse.type), state.trace, step, synapse.target, synapse.delay,
                     {state.weight, own != nullptr ? *own : 0});
    if (as_defined(type.model) != nullptr && std::isinf(static_cast<float>(learned.weight)))
      throw BrokenWeight(type);
    state.weight = learned.weight;
    if (own != nullptr) *own = learned.own;
  }
  const double factor = advance_trace(type, model_.step_ms, step, state.trace);
  if (!std::isfinite(factor)) throw BrokenWeight(type);
  const double weight = learns(type) ? state.weight : static_cast<float>(state.weight) * factor;
  const float rounded = has_trace(type) ? grid_.effective_plastic(weight) : grid_.effective(weight);
  return {rounded, state.is_double ? grid_.effective_double(state.weight * factor) : rounded};
}

std::optional<Digest> Network::weights_digest() {
  if (!stdp_) return std::nullopt;
  Digest sum = 0;
  for_each_state([&](SourceId source, const Synapse& synapse, const SynapseState& state) {
    if (learns(model_.synapse_types[synapse.type]))
      sum += weight_digest(source, subset_[synapse.target], present_weight(synapse, state));
  });
  return sum;
}

}  // namespace spikemux::sim::reference
