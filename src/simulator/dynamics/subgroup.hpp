// Neighbouring neurons of one shape within a NeuronGroup, and the vector code that takes them through steps.
#pragma once

#include "simulator/dynamics/drive.hpp"
#include "simulator/dynamics/input_rows.hpp"
#include "simulator/dynamics/subgroup_values.hpp"
#include "simulator/neurons/neuron_model.hpp"
#include "spikemux/prefetch.hpp"

namespace spikemux::sim {

struct Subgroup {
  Subgroup(NeuronShape neuron_shape, std::span<const NeuronSetup> neurons);

  /// The state is stored in blocks of max_doubles neurons, variable by variable, so it is read as one stream.
  static constexpr std::size_t state_index(std::size_t variables, std::size_t neuron, std::size_t variable) {
    return (neuron / max_doubles * variables + variable) * max_doubles + neuron % max_doubles;
  }
  double& at(std::size_t neuron, std::size_t index) { return state[state_index(variables, neuron, index)]; }
  double at(std::size_t neuron, std::size_t index) const {
    return state[state_index(variables, neuron, index)];
  }
  double coefficient_of(std::size_t neuron, std::size_t index) const;
  double read(std::size_t neuron, const Recordable& what) const {
    return shape.read(
        what, [&](std::size_t index) { return at(neuron, index); },
        [&](std::size_t index) { return coefficient_of(neuron, index); });
  }
  std::size_t bytes() const;

  /// A kernel asks for the state of the neurons so far ahead ...
  static constexpr std::size_t prefetched_neurons = 32;
  /// ... and this for that of the first.
  void prefetch_start() const {
    const std::size_t end = std::min(state.size(), prefetched_neurons * variables);
    for (std::size_t i = 0; i < end; i += max_doubles) prefetch(&state[i]);
  }

  NeuronShape shape;
  std::size_t variables;
  std::size_t size;
  LargeArray<double> state;
  SubgroupValues bias;
  std::vector<double> shared;  ///< The first neuron's coefficients.
  /// All coefficients. Empty if the neurons differ in the bias at most, unless their model has ports.
  std::vector<SubgroupValues> varying;
};

/// Where a step's input from other neurons is, and the step's number.
struct StepRow {
  std::ptrdiff_t offset;
  double step;
};

struct PortInput {
  InputRows network;  ///< It is zeroed.
  Drive::Rows drive;
};

/// What arrives at a subgroup in some steps, from its first neuron on. Only the first of them may be a
/// multiple of decay_stop_steps.
struct SubgroupInput {
  std::span<const StepRow> rows;
  std::span<const PortInput> ports;
};

struct SubgroupOutput {
  const SourceId* neurons;  ///< The subgroup's.
  std::vector<Spike>& fired;
  Spike& overflow;  ///< Lowered to any step and neuron whose input reaches the limit. Step 0 means none.
};

using SubgroupKernel = void (*)(Subgroup& subgroup, const SubgroupInput& input, const SubgroupOutput& output);

/// For the vector instructions now in use, and the first port's drive.
SubgroupKernel kernel_for(const Subgroup& subgroup, const Drive::Rows& drive);

}  // namespace spikemux::sim
