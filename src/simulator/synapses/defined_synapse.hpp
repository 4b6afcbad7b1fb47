// Synapse models whose equations a user has defined: a learning rule, or short-term plasticity.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "simulator/equations/verdict.hpp"
#include "simulator/synapses/learning_rule.hpp"

namespace spikemux::sim {

struct RuleEquations;

/// What follows from a definition and the values of its parameters.
struct CompiledRule {
  RuleState state;
  /// The time constants of the target's two traces, if it reads them. They take the place of the target's
  /// own.
  std::optional<double> tau_minus, tau_minus_triplet;
  WeightRange range;                  ///< On one side of 0, and open where the rule has no bound.
  bool may_have_other_bound = false;  ///< In a form that is not known as one.
  std::shared_ptr<const RuleEquations> equations;  ///< Short-term plasticity has only these.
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
  Plasticity plasticity = Plasticity::learning;
  equations::Verdict verdict;
  std::vector<Parameter> parameters;
  /// For short-term plasticity: the parameters with the first values of a SourceTrace's members.
  std::vector<std::size_t> kept_in_trace;
};

struct DefinedModel {
  /// With the defaults.
  explicit DefinedModel(std::shared_ptr<const RuleDefinition> given);

  /// After `values` have changed.
  void compile() { compiled = definition->compile(values); }

  std::span<const RuleDefinition::Parameter> parameters() const { return definition->parameters; }

  std::shared_ptr<const RuleDefinition> definition;
  std::string_view name;
  std::vector<double> values;
  CompiledRule compiled;
};

struct DefinedSynapse : DefinedModel {
  static constexpr Plasticity plasticity = Plasticity::learning;

  using DefinedModel::DefinedModel;

  RuleState state() const { return compiled.state; }
  void at_target_spike(Learned& synapse, const AtTargetSpike& seen) const;
  void at_source_spike(Learned& synapse, const AtSourceSpike& seen) const;
};

struct DefinedRelease : DefinedModel {
  static constexpr Plasticity plasticity = Plasticity::release;

  using DefinedModel::DefinedModel;

  /// It needs no compile() for new values.
  SourceTrace initial_trace() const;
  /// Sums have room for far more, and stop the run where that ends.
  static double largest_release() { return 1; }

  struct TraceRule {
    TraceRule(const DefinedRelease& synapse, double /*step_ms*/)
        : equations(synapse.compiled.equations.get()) {}

    static void list_exponents(double /*gap_ms*/, double*& /*exponents*/) {}
    double advance(Step previous, Step step, const double*& decays, SourceTrace& trace) const;

    const RuleEquations* equations;
  };
};

}  // namespace spikemux::sim
