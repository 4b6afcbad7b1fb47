#include "simulator/dynamics/input/inherited_input.hpp"

#include <cmath>
#include <utility>

#include "simulator/dynamics/input/long_sum.hpp"
#include "simulator/dynamics/vectors/subgroup_values.hpp"
#include "simulator/numerics/distribution_parameters.hpp"

namespace spikemux::sim {

void StepInput::add(const NeuronModel& model, double more_excitatory, double more_inhibitory, double rest) {
  LongSum sum;
  for (const double term : {excitatory, inhibitory, more_excitatory, more_inhibitory, rest}) sum += term;
  if (model.weight_effect == WeightEffect::potential && std::isfinite(sum.rounded())) {
    excitatory = sum.rounded();
    inhibitory = sum.beyond(excitatory);
  } else {
    excitatory += more_excitatory;
    inhibitory += more_inhibitory;
  }
}

void InheritedInput::set(std::uint32_t neuron, std::vector<StepInput> inputs) {
  if (empty() && inputs.empty()) return;
  inputs_.resize(neurons_);
  left_ += inputs.size() - inputs_[neuron].size();
  inputs_[neuron] = std::move(inputs);
}

InputRows InheritedInput::add_to(const InputRows& sums, Interval interval,
                                 const std::function<const NeuronModel&(std::uint32_t)>& model_of) {
  inputs_.resize(neurons_);
  const std::size_t width = padded(neurons_) + max_doubles;
  cells_.assign(2 * width * interval.steps(), 0);
  // The limit is for the new spikes alone, so a sum that has reached it becomes infinite here.
  const InputRows rows = {cells_.data(), cells_.data() + width, 2 * width, interval.steps(), infinity};
  const auto take = [&](std::size_t row, std::uint32_t neuron, bool is_inhibitory) {
    const double sum = sums.take(row + neuron, is_inhibitory);
    return std::abs(sum) < sums.limit || model_of(neuron).counts_spikes ? sum : std::copysign(infinity, sum);
  };
  for (Step step = interval.first; step <= interval.last; ++step) {
    const std::size_t from = sums.offset_of(step);
    const std::size_t to = rows.offset_of(step);
    for (std::uint32_t i = 0; i < neurons_; ++i) {
      rows.excitatory[to + i] = take(from, i, false);
      rows.inhibitory[to + i] = take(from, i, true);
    }
  }
  for (std::uint32_t i = 0; i < neurons_; ++i) {
    for (auto& inputs = inputs_[i]; !inputs.empty() && inputs.back().step <= interval.last;
         inputs.pop_back(), --left_) {
      StepInput& total = inputs.back();
      const std::size_t cell = rows.offset_of(total.step) + i;
      const NeuronModel& model = model_of(i);
      total.add(model, rows.excitatory[cell], rows.inhibitory[cell],
                sums.rests == nullptr ? 0 : sums.rests[sums.offset_of(total.step) + i]);
      const bool is_rest = model.weight_effect == WeightEffect::potential && std::isfinite(total.inhibitory);
      rows.excitatory[cell] = total.excitatory;
      rows.inhibitory[cell] = is_rest ? 0 : total.inhibitory;
    }
  }
  return rows;
}

}  // namespace spikemux::sim
