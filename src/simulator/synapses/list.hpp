// The synapse models. Parsing, digests, row types, the engine, the reference and Python all follow this list.
//
// To add one, write a file and put its struct into the list. The struct has:
//   name, plasticity
//   doubles, parameters()  Its parameters with their defaults, and their names. None can be left out.
// A learning rule has what learning_rule.hpp lists. Short-term plasticity, as in tsodyks2_synapse.hpp, has:
//   initial_trace()        A source's trace before the first spike ...
//   TraceRule              ... and how a spike changes it. list_exponents() gives the powers of e by which
//                          values decay over a gap, and advance() takes those decays in the same order. It
//                          returns the release.
//   largest_release()
// The two rules of pair STDP have a fast path in place of handlers. Their `Equations` name a WeightRule, in
// dynamics/learning/stdp_equations-inl.hpp.
#pragma once

#include <limits>
#include <optional>
#include <string>
#include <utility>
#include <variant>
#include <vector>

#include "simulator/synapses/defined_synapse.hpp"
#include "simulator/synapses/normalization.hpp"
#include "simulator/synapses/static_synapse.hpp"
#include "simulator/synapses/stdp_dopamine_synapse.hpp"
#include "simulator/synapses/stdp_nn_synapses.hpp"
#include "simulator/synapses/stdp_pl_synapse_hom.hpp"
#include "simulator/synapses/stdp_synapse.hpp"
#include "simulator/synapses/stdp_triplet_synapse.hpp"
#include "simulator/synapses/tsodyks2_synapse.hpp"
#include "simulator/synapses/tsodyks_synapse.hpp"
#include "simulator/synapses/vogels_sprekeler_synapse.hpp"

namespace spikemux::sim {

/// Stored runs know a model by its name, so the order is free, but for the last two.
using SynapseModel =
    std::variant<StaticSynapse, Tsodyks2Synapse, StdpSynapse, TsodyksSynapse, BoundedStdpSynapse,
                 BoundedStdpSynapseHom, VogelsSprekelerSynapse, StdpTripletSynapse, StdpNnSymmSynapse,
                 StdpNnRestrSynapse, StdpNnPreCenteredSynapse, StdpDopamineSynapse, DefinedSynapse,
                 DefinedRelease>;

/// The parameters for the sources' spikes after `start`. They differ in no time constant or initial value.
struct RulePhase {
  Step start = 0;
  SynapseModel model;
};

/// A parameter in which a type's synapses may differ: see individual.hpp.
struct IndividualParameter {
  std::string_view name;
  std::size_t position = 0;  ///< Among its model's.
  bool shapes_trace = false;
  double largest = 0;  ///< By magnitude, of the type's value and all synapses'.
};

/// When NEST's volume_transmitter brings its synapses up to date: at the end of every so many slices.
struct Visits {
  Step slice = 1;
  std::uint32_t deliver_interval = 1;
};

/// A model with its parameters' values, under the user's name.
struct SynapseTypeSpec {
  /// With the parameters that hold in that step, and no schedule.
  SynapseTypeSpec in_step(Step step) const {
    // The binding fails to compile once a member is added, which would have to be copied here.
    const auto& [its_name, first_model, phases, rounds, its_transmitter, parameters, silent, its_visits] =
        *this;
    const auto next = std::ranges::lower_bound(phases, step, {}, &RulePhase::start);
    return {its_name,
            next == phases.begin() ? first_model : next[-1].model,
            {},
            rounds,
            its_transmitter,
            parameters,
            silent,
            its_visits};
  }

  /// The first step from `first` on that has a round of normalization, or ends a phase. Past max_step if
  /// there is none.
  std::uint64_t next_change(Step first) const {
    const auto phase = std::ranges::lower_bound(schedule, first, {}, &RulePhase::start);
    const std::uint64_t end = phase != schedule.end() ? phase->start : std::uint64_t{max_step} + 1;
    return normalization ? std::min(end, normalization->step_after(normalization->rounds_until(first - 1)))
                         : end;
  }

  std::string name;
  SynapseModel model;
  // Only if it learns.
  std::vector<RulePhase> schedule = {};  ///< By ascending start.
  std::optional<Normalization> normalization = {};
  std::optional<SourceId> transmitter = {};  ///< If its rule has a modulator: the volume_transmitter.
  std::vector<IndividualParameter> individual = {};
  bool is_silent =
      false;  ///< Only if it is plastic. Its synapses change as ever, but their targets get nothing.
  std::optional<Visits> visits = {};  ///< Only of a stdp_dopamine_synapse, which then acts as in NEST.
};

/// Each built-in model with its defaults.
inline std::span<const SynapseModel> synapse_models() {
  static const auto all = []<std::size_t... index>(std::index_sequence<index...> /*list*/) {
    constexpr auto names_all = []<class Model>(Model /*model*/) {
      return (std::is_empty_v<Model> ? 0 : sizeof(Model)) == Model::parameters().size() * sizeof(double);
    };
    static_assert((names_all(std::variant_alternative_t<index, SynapseModel>()) && ...),
                  "parameters() must name every member, or types that differ in it would pass for equal");
    return std::array{SynapseModel(std::in_place_index<index>)...};
  }
  (std::make_index_sequence<std::variant_size_v<SynapseModel> - 2>());
  return all;
}

/// Null unless a user has defined it.
inline const DefinedModel* as_defined(const SynapseModel& model) {
  const DefinedModel* learning = std::get_if<DefinedSynapse>(&model);
  return learning != nullptr ? learning : std::get_if<DefinedRelease>(&model);
}

/// With the defaults. Without a definition, it is static.
inline SynapseModel defined_model(const std::shared_ptr<const RuleDefinition>& definition) {
  if (!definition) return StaticSynapse();
  if (definition->plasticity == Plasticity::release) return DefinedRelease(definition);
  return DefinedSynapse(definition);
}

/// Whatever their parameters.
inline bool are_one_model(const SynapseModel& a, const SynapseModel& b) {
  return a.index() == b.index() && (as_defined(a) == nullptr ||
                                    as_defined(a)->definition->content == as_defined(b)->definition->content);
}

inline std::string_view name_of(const SynapseModel& model) {
  return std::visit([](const auto& synapse) { return synapse.name; }, model);
}

inline Plasticity plasticity_of(const SynapseTypeSpec& type) {
  static constexpr auto by_model = []<class... Models>(const std::variant<Models...>* /*list*/) {
    return std::array{Models::plasticity...};
  }(static_cast<const SynapseModel*>(nullptr));
  return by_model[type.model.index()];
}
inline bool learns(const SynapseTypeSpec& type) { return plasticity_of(type) == Plasticity::learning; }
inline bool has_trace(const SynapseTypeSpec& type) { return plasticity_of(type) != Plasticity::none; }

/// Calls visit(name, value, condition) for each parameter. `model` is a SynapseModel, which may be const.
template <class Model, class Visit>
void for_each_parameter(Model& model, Visit visit) {
  std::visit(
      [&](auto& synapse) {
        if constexpr (requires { synapse.definition; }) {
          for (std::size_t i = 0; i < synapse.values.size(); ++i)
            visit(synapse.parameters()[i].name, synapse.values[i], SynapseCondition::none);
        } else {
          for (const auto& parameter : synapse.parameters())
            visit(parameter.name, synapse.*parameter.member, parameter.condition);
        }
      },
      model);
}

/// With the largest magnitude that any of its synapses has in each parameter.
inline SynapseTypeSpec widest(SynapseTypeSpec type) {
  for_each_parameter(type.model, [&](std::string_view name, double& value, SynapseCondition /*condition*/) {
    for (const IndividualParameter& each : type.individual) value = each.name == name ? each.largest : value;
  });
  return type;
}

/// Empty if the model has no such parameter.
inline std::optional<double> synapse_parameter(const SynapseModel& model, std::string_view wanted) {
  std::optional<double> found;
  for_each_parameter(model, [&](std::string_view name, double value, SynapseCondition /*condition*/) {
    if (name == wanted) found = value;
  });
  return found;
}

inline SynapseRole role_of(const SynapseModel& model, std::string_view name) {
  return std::visit(
      [&](const auto& synapse) {
        for (const auto& parameter : synapse.parameters()) {
          if (parameter.name == name) return parameter.role;
        }
        return SynapseRole::none;
      },
      model);
}

/// Calls visit(synapse) with the type's model, if that has a trace.
template <class Visit>
void visit_plastic(const SynapseTypeSpec& type, Visit visit) {
  std::visit(
      [&]<class Model>(const Model& synapse) {
        if constexpr (Model::plasticity != Plasticity::none) visit(synapse);
      },
      type.model);
}

/// The same if it is a DeclaredRule.
template <class Visit>
void visit_declared(const SynapseTypeSpec& type, Visit visit) {
  visit_plastic(type, [&]<class Model>(const Model& synapse) {
    if constexpr (DeclaredRule<Model>) visit(synapse);
  });
}

/// The same if it learns on the fast path, with the model whose equations it has.
template <class Visit>
void visit_pair_stdp(const SynapseTypeSpec& type, Visit visit) {
  visit_plastic(type, [&]<class Model>(const Model& synapse) {
    if constexpr (requires { typename Model::Equations; })
      visit(static_cast<const typename Model::Equations&>(synapse));
  });
}

/// Empty unless it is a DeclaredRule.
inline std::optional<RuleState> declared_state(const SynapseTypeSpec& type) {
  std::optional<RuleState> state;
  visit_declared(type, [&](const auto& rule) { state = rule.state(); });
  return state;
}

inline bool is_declared(const SynapseTypeSpec& type) {
  static constexpr auto by_model = []<class... Models>(const std::variant<Models...>* /*list*/) {
    return std::array{DeclaredRule<Models>...};
  }(static_cast<const SynapseModel*>(nullptr));
  return by_model[type.model.index()];
}

inline bool reads_slow_trace(const SynapseTypeSpec& type) {
  return declared_state(type).value_or(RuleState()).has_slow_target;
}

/// Empty unless its synapses keep a Learned::own.
inline std::optional<double> initial_own(const SynapseTypeSpec& type) {
  return declared_state(type).value_or(RuleState()).own;
}

inline std::optional<DeclaredModulator> modulator_of(const SynapseTypeSpec& type) {
  return declared_state(type).value_or(RuleState()).modulator;
}

/// What a synapse has of a Learned, in its record and in a checkpoint: the weight, and then any own value.
inline unsigned learned_doubles(const SynapseTypeSpec& type) {
  return !learns(type) ? 0 : initial_own(type) ? 2 : 1;
}

/// Its Wmax, if it has one, or a Wmin that lies further from 0. All that it delivers has that sign.
/// It is minus infinity for a defined rule whose negative weights have no limit.
inline std::optional<double> bound_of(const SynapseTypeSpec& type) {
  if (const auto modulator = modulator_of(type); modulator && as_defined(type.model) == nullptr)
    return modulator->range.low < 0 ? modulator->range.low : modulator->range.high;
  std::optional<double> bound;
  visit_plastic(type, [&]<class Model>(const Model& synapse) {
    if constexpr (std::is_same_v<Model, DefinedSynapse>) {
      const auto [low, high] = synapse.compiled.range;
      if (low < 0 || std::isfinite(high)) bound = low < 0 ? low : high;
    } else if constexpr (Model::plasticity == Plasticity::learning) {
      if constexpr (Model::is_bounded) bound = synapse.Wmax;
    }
  });
  return bound;
}

/// Of a type that learns.
inline WeightRange weight_range(const SynapseTypeSpec& type) {
  if (const DefinedModel* defined = as_defined(type.model)) return defined->compiled.range;
  if (const auto modulator = modulator_of(type)) return modulator->range;
  const double bound = bound_of(type).value_or(std::numeric_limits<double>::infinity());
  return {std::min(bound, 0.0), std::max(bound, 0.0)};
}

/// Of a type that learns: the time constant of the source's trace with which the target's spikes pair.
inline double tau_plus_of(const SynapseTypeSpec& type) {
  double tau_plus = 0;
  visit_pair_stdp(type, [&](const auto& synapse) { tau_plus = synapse.tau_plus; });
  visit_declared(type, [&](const auto& rule) { tau_plus = rule.state().source.tau_ms; });
  return tau_plus;
}

}  // namespace spikemux::sim
