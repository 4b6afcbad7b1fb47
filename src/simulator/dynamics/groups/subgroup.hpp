// Neighbouring neurons of one shape within a NeuronGroup, and the vector code that takes them through steps.
#pragma once

#include <cmath>

#include "simulator/dynamics/drive/drive.hpp"
#include "simulator/dynamics/input/input_rows.hpp"
#include "simulator/dynamics/vectors/subgroup_values.hpp"
#include "simulator/neurons/neuron_model.hpp"
#include "spikemux/prefetch.hpp"

namespace spikemux::sim {

/// Its numbers follow those of the subgroup before it, so a group is read from memory as one stream. First
/// come the coefficients, with NaN for each that varies. Then comes a block for every max_doubles neurons,
/// with a line for each variable and each varying coefficient.
struct Subgroup {
  /// Appends its numbers to `storage`. The owner points `numbers` at them once they move no more.
  Subgroup(NeuronShape neuron_shape, std::span<const NeuronSetup> neurons, std::vector<double>& storage);

  /// A kernel asks for the numbers so far ahead, since delivery usually drives them out of the core's caches.
  static constexpr std::size_t prefetched_numbers = 256;

  std::size_t number_count() const { return padded(coefficients) + padded(size) * lines; }
  double* blocks() const { return numbers + padded(coefficients); }
  /// Of a neuron's first variable among the blocks.
  std::size_t offset_of(std::size_t neuron) const {
    return neuron / max_doubles * lines * max_doubles + neuron % max_doubles;
  }
  double& at(std::size_t neuron, std::size_t line) const {
    return blocks()[offset_of(neuron) + line * max_doubles];
  }
  bool varies(std::size_t index) const { return std::isnan(numbers[index]); }
  double coefficient_of(std::size_t neuron, std::size_t index) const;
  double read(std::size_t neuron, const Recordable& what) const {
    return shape.read(
        what, [&](std::size_t index) { return at(neuron, index); },
        [&](std::size_t index) { return coefficient_of(neuron, index); });
  }

  NeuronShape shape;
  std::size_t size;
  std::size_t variables;
  std::size_t coefficients;
  std::size_t lines;  ///< Of a block.
  double* numbers = nullptr;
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
  std::span<const std::uint32_t> frozen = {};  ///< Ascending places. Their results do not count.
};

using SubgroupKernel = void (*)(Subgroup& subgroup, const SubgroupInput& input, const SubgroupOutput& output);

/// For the vector instructions now in use, and the first port's drive.
SubgroupKernel kernel_for(const Subgroup& subgroup, const Drive::Rows& drive);

}  // namespace spikemux::sim
