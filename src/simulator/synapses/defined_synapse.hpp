// A learning rule whose equations a user has defined, in the terms of learning_rule.hpp.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "simulator/synapses/learning_rule.hpp"

namespace spikemux::sim {

struct RuleEquations;

/// What follows from a definition and the values of its parameters.
struct CompiledRule {
  RuleState state;
  /// The time constants of the target's two traces, if it reads them. They take the place of the target's
  /// own.
  std::optional<double> tau_minus, tau_minus_triplet;
  WeightRange range;  ///< On one side of 0, and open where the rule has no bound.
  std::shared_ptr<const RuleEquations> equations;
};

class RuleDefinition {
 public:
  struct Parameter {
    std::string name;
    double default_value = 0;
    SynapseRole role = SynapseRole::none;
  };

  virtual ~RuleDefinition() = default;
  /// Throws InputError if the rule cannot work with these values.
  virtual CompiledRule compile(std::span<const double> values) const = 0;

  std::string name;
  std::uint64_t content = 0;  ///< The digest that identifies it.
  std::vector<Parameter> parameters;
};

struct DefinedSynapse {
  static constexpr Plasticity plasticity = Plasticity::learning;

  /// With the defaults.
  explicit DefinedSynapse(std::shared_ptr<const RuleDefinition> given);

  /// After `values` have changed.
  void compile() { compiled = definition->compile(values); }

  std::span<const RuleDefinition::Parameter> parameters() const { return definition->parameters; }
  RuleState state() const { return compiled.state; }
  void at_target_spike(Learned& synapse, const AtTargetSpike& seen) const;
  void at_source_spike(Learned& synapse, const AtSourceSpike& seen) const;

  std::shared_ptr<const RuleDefinition> definition;
  std::string_view name;
  std::vector<double> values;
  CompiledRule compiled;
};

}  // namespace spikemux::sim
