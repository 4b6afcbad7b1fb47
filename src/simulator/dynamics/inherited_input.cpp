#include "simulator/dynamics/inherited_input.hpp"

#include <cmath>
#include <utility>

#include "simulator/dynamics/subgroup_values.hpp"
#include "simulator/numerics/distribution_parameters.hpp"

namespace spikemux::sim {

void InheritedInput::set(std::uint32_t neuron, std::vector<StepInput> inputs) {
  if (empty() && inputs.empty()) return;
  inputs_.resize(neurons_);
  left_ += inputs.size() - inputs_[neuron].size();
  inputs_[neuron] = std::move(inputs);
}

InputRows InheritedInput::add_to(const InputRows& sums, Interval interval,
                                 const std::function<bool(std::uint32_t)>& is_count) {
  const std::size_t width = padded(neurons_) + max_doubles;
  cells_.assign(2 * width * interval.steps(), 0);
  // The limit is for the new spikes alone, so a sum that has reached it becomes infinite here.
  const InputRows rows = {cells_.data(), cells_.data() + width, 2 * width, interval.steps(), infinity};
  const auto take = [&](std::size_t row, std::uint32_t neuron, bool is_inhibitory) {
    const double sum = sums.take(row + neuron, is_inhibitory);
    return std::abs(sum) < sums.limit || is_count(neuron) ? sum : std::copysign(infinity, sum);
  };
  for (Step step = interval.first; step <= interval.last; ++step) {
    const std::size_t from = sums.offset_of(step);
    const std::size_t to = rows.offset_of(step);
    for (std::uint32_t i = 0; i < neurons_; ++i) {
      rows.excitatory[to + i] = take(from, i, false);
      rows.inhibitory[to + i] = take(from, i, true);
    }
  }
  for (std::size_t i = 0; i < neurons_; ++i) {
    for (auto& inputs = inputs_[i]; !inputs.empty() && inputs.back().step <= interval.last;
         inputs.pop_back(), --left_) {
      const std::size_t cell = rows.offset_of(inputs.back().step) + i;
      rows.excitatory[cell] += inputs.back().excitatory;
      rows.inhibitory[cell] += inputs.back().inhibitory;
    }
  }
  return rows;
}

}  // namespace spikemux::sim
