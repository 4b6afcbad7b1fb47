// The reference's input that was on its way when a gain changed. The new grid may be unable to hold it.
#pragma once

#include <map>
#include <utility>

#include "simulator/dynamics/input/inherited_input.hpp"
#include "simulator/reference/stimuli.hpp"

namespace spikemux::sim::reference {

/// A *cell* is a position in a step's input, which is by port and then by neuron.
class EarlierInput {
 public:
  bool empty() const { return totals_.empty(); }

  void keep(Step arrival, std::size_t cell, const NeuronModel& model, Input input, double rest) {
    Total& total = totals_.try_emplace({arrival, cell}, Total{&model}).first->second;
    total.input.add(model, input.excitatory, input.inhibitory, rest);
  }

  /// After neurons were added.
  void renumber(std::size_t old_neurons, std::size_t neurons) {
    for (const auto& [key, total] : std::exchange(totals_, {}))
      totals_.try_emplace({key.first, key.second / old_neurons * neurons + key.second % old_neurons}, total);
  }

  void add_to(Step step, std::span<Input> inputs, std::span<const double> rests) {
    for (; !empty() && totals_.begin()->first.first == step; totals_.erase(totals_.begin())) {
      const std::size_t cell = totals_.begin()->first.second;
      auto& [model, total] = totals_.begin()->second;
      total.add(*model, inputs[cell].excitatory, inputs[cell].inhibitory, rests[cell]);
      const bool is_rest = model->weight_effect == WeightEffect::potential && std::isfinite(total.inhibitory);
      inputs[cell] = {total.excitatory, is_rest ? 0 : total.inhibitory};
    }
  }

 private:
  struct Total {
    const NeuronModel* model;
    StepInput input = {};
  };

  std::map<std::pair<Step, std::size_t>, Total> totals_;
};

}  // namespace spikemux::sim::reference
