// The synapse models. Parsing, digests, row types, the engine, the reference and Python all follow this list.
//
// To add one, write a file like tsodyks2_synapse.hpp and append its struct here. The struct has:
//   name, plasticity
//   doubles, parameters()  Its parameters with their defaults, and their names. None can be left out.
//   initial_trace()        Unless it is static: a source's trace before the first spike ...
//   TraceRule              ... and how a spike changes it. list_exponents() gives the powers of e by which
//                          values decay over a gap, and advance() takes those decays in the same order.
//   largest_release()      For Plasticity::release.
//   Equations, is_bounded, For Plasticity::learning. `Equations` names its WeightRule, in
//   lambda, tau_plus       dynamics/learning/stdp_equations-inl.hpp.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "simulator/synapses/static_synapse.hpp"
#include "simulator/synapses/stdp_pl_synapse_hom.hpp"
#include "simulator/synapses/stdp_synapse.hpp"
#include "simulator/synapses/tsodyks2_synapse.hpp"
#include "simulator/synapses/tsodyks_synapse.hpp"

namespace spikemux::sim {

/// Digests hold a model's position, so a new one goes to the end.
using SynapseModel = std::variant<StaticSynapse, Tsodyks2Synapse, StdpSynapse, TsodyksSynapse,
                                  BoundedStdpSynapse, BoundedStdpSynapseHom>;

/// A model with its parameters' values, under the user's name.
struct SynapseTypeSpec {
  std::string name;
  SynapseModel model;
};

/// Each model with its defaults.
inline constexpr auto synapse_models = []<class... Models>(std::variant<Models...> /*list*/) {
  static_assert(
      (((std::is_empty_v<Models> ? 0 : sizeof(Models)) == Models::parameters().size() * sizeof(double)) &&
       ...),
      "parameters() must name every member, or types that differ in it would pass for equal");
  return std::array{SynapseModel(Models())...};
}(SynapseModel());

inline std::string_view name_of(const SynapseModel& model) {
  return std::visit([](const auto& synapse) { return synapse.name; }, model);
}

inline Plasticity plasticity_of(const SynapseTypeSpec& type) {
  static constexpr auto by_model = []<class... Models>(std::variant<Models...> /*list*/) {
    return std::array{Models::plasticity...};
  }(SynapseModel());
  return by_model[type.model.index()];
}
inline bool learns(const SynapseTypeSpec& type) { return plasticity_of(type) == Plasticity::learning; }
inline bool has_trace(const SynapseTypeSpec& type) { return plasticity_of(type) != Plasticity::none; }

/// Calls visit(name, value, condition) for each parameter. `model` is a SynapseModel, which may be const.
template <class Model, class Visit>
void for_each_parameter(Model& model, Visit visit) {
  std::visit(
      [&](auto& synapse) {
        for (const auto& parameter : synapse.parameters())
          visit(parameter.name, synapse.*parameter.member, parameter.condition);
      },
      model);
}

/// Empty if the model has no such parameter.
inline std::optional<double> synapse_parameter(const SynapseModel& model, std::string_view wanted) {
  std::optional<double> found;
  for_each_parameter(model, [&](std::string_view name, double value, SynapseCondition /*condition*/) {
    if (name == wanted) found = value;
  });
  return found;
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

/// The same if it learns, with the model whose equations it has.
template <class Visit>
void visit_learning(const SynapseTypeSpec& type, Visit visit) {
  visit_plastic(type, [&]<class Model>(const Model& synapse) {
    if constexpr (Model::plasticity == Plasticity::learning)
      visit(static_cast<const typename Model::Equations&>(synapse));
  });
}

/// Its Wmax, if it has one. All that it delivers has that sign.
inline std::optional<double> bound_of(const SynapseTypeSpec& type) {
  std::optional<double> bound;
  visit_learning(type, [&]<class Model>(const Model& synapse) {
    if constexpr (Model::is_bounded) bound = synapse.Wmax;
  });
  return bound;
}

/// Of a type that learns.
inline double tau_plus_of(const SynapseTypeSpec& type) {
  double tau_plus = 0;
  visit_learning(type, [&](const auto& synapse) { tau_plus = synapse.tau_plus; });
  return tau_plus;
}

}  // namespace spikemux::sim
