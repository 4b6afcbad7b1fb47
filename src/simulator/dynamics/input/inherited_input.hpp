// The input that was on its way when a branch changed a gain.
//
// It has the origin's weights, which the branch's InputGrid may be unable to hold. So each neuron keeps its
// totals, and adds them to the exact sums of the new spikes. Where that moves a potential, neither is rounded
// before.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "simulator/dynamics/input/input_rows.hpp"
#include "simulator/neurons/neuron_model.hpp"

namespace spikemux::sim {

/// What a neuron gets from other neurons in one step.
struct StepInput {
  Step step = 0;
  double excitatory = 0;
  double inhibitory = 0;

  /// A potential jumps by the sum of both. For such a model, the first becomes the rounded total, and the
  /// second its rest.
  void add(const NeuronModel& model, double more_excitatory, double more_inhibitory, double rest);
};

/// Of one port of a group of neurons.
class InheritedInput {
 public:
  explicit InheritedInput(std::size_t neurons) : neurons_(neurons) {}

  bool empty() const { return left_ == 0; }
  /// What has not arrived yet. The steps descend.
  std::vector<StepInput> of(std::uint32_t neuron) const {
    return empty() ? std::vector<StepInput>() : inputs_[neuron];
  }
  void set(std::uint32_t neuron, std::vector<StepInput> inputs);

  /// Moves the interval's `sums` into rows of its own, and adds what arrives then. The rows are valid until
  /// the next call of any function here. `model_of` gives a neuron's model. Sums that count spikes have no
  /// limit.
  InputRows add_to(const InputRows& sums, Interval interval,
                   const std::function<const NeuronModel&(std::uint32_t)>& model_of);

 private:
  std::size_t neurons_;
  std::size_t left_ = 0;
  std::vector<std::vector<StepInput>> inputs_;
  std::vector<double> cells_;
};

}  // namespace spikemux::sim
