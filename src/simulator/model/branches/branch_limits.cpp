#include "simulator/model/branches/branch_limits.hpp"

#include <fmt/format.h>

#include "simulator/model/sections/gain.hpp"
#include "simulator/model/time_grid.hpp"
#include "simulator/numerics/distribution.hpp"
#include "simulator/synapses/individual.hpp"
#include "spikemux/errors.hpp"

namespace spikemux::sim {
namespace {

/// Why a change is refused. Without a text it is not.
struct Objection {
  std::string text = {};
  bool is_of_no_effect = false;  ///< The only kind that the user can overrule.
};

Objection no_effect_since(std::string_view reason) {
  return {fmt::format("that has no effect, since {}", reason), true};
}
Objection ignored_by_parrots() { return no_effect_since("a parrot fires whatever the weight"); }

/// What a stimulus sends in the steps from `first` on, as numbers to compare. Empty if that is nothing.
std::vector<double> signal_from(const Stimulus& stimulus, std::int64_t first) {
  std::vector<double> numbers;
  const auto add = [&](const Stretches& stretches, const std::vector<double>& on_top = {},
                       Step noise_steps = 1) {
    for (const Stretch& each : from_step(stretches, first)) {
      if (each.value == 0 && on_top.empty()) continue;
      for (const std::int64_t step : {std::max(each.first, first), each.last, each.first % noise_steps})
        numbers.push_back(static_cast<double>(step));
      numbers.insert(numbers.end(), {each.value, static_cast<double>(noise_steps)});
      numbers.insert(numbers.end(), on_top.begin(), on_top.end());
    }
  };
  const auto of_wave = [](const Wave& wave) {
    return std::vector{wave.amplitude, wave.turns_per_step, wave.first_turns};
  };
  std::visit(Cases{[&](const ListedSpikes& spikes) {
                     numbers.assign(std::lower_bound(spikes.steps.begin(), spikes.steps.end(), first),
                                    spikes.steps.end());
                     if (!spikes.factors.empty())
                       numbers.insert(numbers.end(), spikes.factors.end() - std::ssize(numbers),
                                      spikes.factors.end());
                   },
                   [&](const PoissonSpikes& spikes) { add(spikes.rate_hz); },
                   [&](const ModulatedSpikes& spikes) {
                     std::vector<double> on_top = of_wave(spikes.wave);
                     on_top.push_back(spikes.is_shared ? 1 : 0);
                     add(spikes.rate_hz, on_top);
                   },
                   [&](const Current& current) {
                     if (current.has_noise())
                       return add(current.mean, {current.std, current.tau_ms}, current.noise_steps);
                     add(current.mean,
                         current.wave.amplitude == 0 ? std::vector<double>() : of_wave(current.wave));
                   }},
             stimulus.signal);
  return numbers;
}

bool draws(const Stimulus& stimulus) {
  const auto* current = std::get_if<Current>(&stimulus.signal);
  return std::holds_alternative<PoissonSpikes>(stimulus.signal) ||
         std::holds_alternative<ModulatedSpikes>(stimulus.signal) ||
         (current != nullptr && current->has_noise()) ||
         stimulus.weight.kind != Distribution::Kind::constant ||
         stimulus.delay_ms.kind != Distribution::Kind::constant;
}

class BranchLimits {
 public:
  BranchLimits(const Model& origin, const Model& branch, Step step, std::span<const Change> changes)
      : origin_(origin), branch_(branch), step_(step), changes_(changes) {}

  Objection objection_to(const Change& change) const {
    if (!change.now || change.key == "name") return {};
    if (change.kind == "synapse_type") return of_synapse_type(change);
    if (change.kind == "population") return of_population(change);
    if (change.kind == "projection") return of_gain(change);
    if (change.kind == "stimulus") return of_stimulus(change);
    return change.kind == "recorder" ? of_recorder(change) : Objection();
  }

 private:
  bool is_used(std::size_t type) const {
    return std::ranges::count(branch_.projections, type, &Projection::type) > 0;
  }

  bool is_overruled(std::size_t type, std::string_view parameter) const {
    const auto differs_in = [&](Step step) {
      return synapse_parameter(origin_.synapse_types[type].in_step(step).model, parameter) !=
             synapse_parameter(branch_.synapse_types[type].in_step(step).model, parameter);
    };
    return differs_in(1) && !differs_in(step_ + 1);
  }

  Objection of_synapse_type(const Change& change) const {
    if (!is_used(*change.now)) {
      const auto reaches_a_copy = [&](const Change& other) {
        return other.kind == change.kind && other.key == change.key && is_used(*other.now);
      };
      return std::ranges::any_of(changes_, reaches_a_copy) ? Objection()
                                                           : no_effect_since("no projection has this type");
    }
    const SynapseTypeSpec& type = branch_.synapse_types[*change.now];
    if (change.key == "synapse_values") return of_horizon(*change.now, "time constant");
    if (!change.key.starts_with("params.")) return {};
    const std::string parameter = change.key.substr(change.key.find('.') + 1);
    if ((as_defined(type.model) != nullptr || parameter == "Wmax" || parameter == "Wmin") &&
        reverses_weights(origin_, branch_, *change.now))
      return {"the weights that the origin has learned need a Wmax of their own sign"};
    if (is_overruled(*change.now, parameter))
      return no_effect_since("its schedule has set another value by now");
    const SynapseRole role = role_of(type.model, parameter);
    if (role == SynapseRole::fixed) return {"a rule in NESTML keeps the parameters that shape its traces"};
    if (role == SynapseRole::initial && learns(type))
      return {"that initial value would pair with spikes that the origin may have forgotten"};
    if (role == SynapseRole::initial && std::holds_alternative<TsodyksSynapse>(type.model))
      return {"a tsodyks_synapse goes on with the origin's u, x and y"};
    if (role == SynapseRole::initial && as_defined(type.model) != nullptr)
      return {"a rule in NESTML goes on with the origin's state"};
    if (role == SynapseRole::initial && has_own_traces(type))
      return {"synapses with traces of their own go on with the origin's"};
    return role == SynapseRole::sets_horizon ? of_horizon(*change.now, parameter) : Objection();
  }

  Objection of_horizon(std::size_t type, std::string_view parameter) const {
    const auto horizon_in = [&](const Model& model) {
      return kept_horizon(model, model.synapse_types[type]);
    };
    if (horizon_in(branch_) <= horizon_in(origin_) || step_ <= horizon_in(origin_)) return {};
    return {fmt::format(
        "a longer {0} needs spikes that the origin has forgotten, since it keeps them for only {1:.10g} "
        "ms after a source's last one; warm up with the longest {0}, or give it as "
        "simulation.longest_tau_plus",
        parameter, horizon_in(origin_) * origin_.step_ms)};
  }

  Objection of_population(const Change& change) const {
    const Population& population = branch_.populations[*change.now];
    const auto learns_onto_it = [&](const Projection& each) {
      return learns(branch_.synapse_types[each.type]) && overlap(each.targets, population.neurons) > 0;
    };
    if (change.key == "params.tau_minus" && std::ranges::none_of(branch_.projections, learns_onto_it))
      return no_effect_since("no learning synapse ends on this population");
    const auto reads_it = [&](const Projection& each) {
      return learns_onto_it(each) && reads_slow_trace(branch_.synapse_types[each.type]);
    };
    if (change.key == "params.tau_minus_triplet" && std::ranges::none_of(branch_.projections, reads_it))
      return no_effect_since("no stdp_triplet_synapse ends on this population");
    return {};
  }

  Objection of_gain(const Change& change) const {
    const Projection& now = branch_.projections[*change.now];
    const Gain before = origin_.projections[*change.now].gain;
    const auto takes_weights = [&](const Population& each) {
      return !each.model->counts_spikes && overlap(now.targets, each.neurons) > 0;
    };
    const bool scales = before != now.gain || (now.rescaling && now.rescaling->step == step_);
    if (scales && branch_.synapse_types[now.type].transmitter)
      return {"weights that follow a volume_transmitter cannot be scaled in a branch"};
    if (rescales({before, origin_.projections[*change.now].rescaling}, {now.gain, now.rescaling}, step_))
      return {};
    if (now.rescaling && now.rescaling->step != step_ && change.key == "rescale")
      return {
          fmt::format("its time must be the {:.10g} ms at which the branch begins", step_ * branch_.step_ms)};
    if (before == now.gain) return {};
    if (learns(branch_.synapse_types[now.type]))
      return before.to == 0
                 ? Objection{"a gain of 0 has erased the learned weights; branch from a run before that"}
                 : Objection();
    return std::ranges::any_of(branch_.populations, takes_weights) ? Objection() : ignored_by_parrots();
  }

  /// What can still act on a neuron after the branch's step.
  std::vector<double> rest_of(const Stimulus& stimulus) const {
    const auto delay =
        static_cast<std::int64_t>(delay_in_steps(range_of(stimulus.delay_ms).high, branch_.step_ms));
    return signal_from(stimulus,
                       step_ + 1 - delay - (std::holds_alternative<Current>(stimulus.signal) ? 1 : 0));
  }

  /// A stimulus that never sends anything is allowed: it is the control among others that do.
  Objection of_stimulus(const Change& change) const {
    const Stimulus& now = branch_.stimuli[*change.now];
    const Stimulus& before = change.before ? origin_.stimuli[*change.before] : now;
    const std::vector<double> whole = signal_from(now, 0);
    if (rest_of(now).empty() && rest_of(before).empty()) return whole.empty() ? Objection() : already_over();
    if ((change.key == "stream" || change.key == "draws") && !draws(now))
      return no_effect_since("this stimulus draws nothing");
    if ((change.key == "weight" || change.key == "spike_weights") &&
        population_of(branch_, now.targets.range.first).model->counts_spikes)
      return ignored_by_parrots();
    const bool is_of_signal =
        change.key == "start" || change.key == "stop" || change.key.starts_with("repeat") ||
        std::ranges::count(now.model->parameters, change.key, &StimulusParameter::name) > 0;
    return is_of_signal && rest_of(now) == rest_of(before) && whole != signal_from(before, 0) ? already_over()
                                                                                              : Objection();
  }

  Objection of_recorder(const Change& change) const {
    const auto goes_on = [&](const Recorder& recorder) {
      return recorder.next_sample(step_ + 1) <= max_step;
    };
    return goes_on(branch_.recorders[*change.now]) ||
                   (change.before && goes_on(origin_.recorders[*change.before]))
               ? Objection()
               : already_over();
  }

  Objection already_over() const {
    return no_effect_since(fmt::format("it is over when the branch begins at {:.10g} ms; times count from 0",
                                       step_ * branch_.step_ms));
  }

  const Model& origin_;
  const Model& branch_;
  Step step_;
  std::span<const Change> changes_;
};

}  // namespace

bool reverses_weights(const Model& origin, const Model& branch, std::size_t type) {
  const auto is_negative_in = [&](const Model& model) {
    return bound_of(model.synapse_types[type]).value_or(0) < 0;
  };
  return is_negative_in(origin) != is_negative_in(branch) &&
         std::ranges::count(branch.projections, type, &Projection::type) > 0;
}

void check_first_weights(const Model& model) {
  for (const Projection& each : model.projections) {
    if (!each.rescaling) continue;
    throw InputError(each.origin +
                     ": a rescale multiplies the weights that a branch inherits, but this run starts at 0 "
                     "ms; give it to the branch that starts at its time, or use gain");
  }
}

void check_changes(const Model& origin, const Model& branch, Step step, std::span<const Change> changes,
                   bool allows_no_effect) {
  const BranchLimits limits(origin, branch, step, changes);
  for (const Change& change : changes) {
    const Objection objection = limits.objection_to(change);
    if (!objection.text.empty() && !(allows_no_effect && objection.is_of_no_effect))
      throw InputError(fmt::format("{}; {}", change.text, objection.text));
  }
}

}  // namespace spikemux::sim
