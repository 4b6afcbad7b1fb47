// The reference's input of the coming steps.
#pragma once

#include <utility>

#include "simulator/dynamics/input/input_grid.hpp"
#include "simulator/reference/stimuli.hpp"
#include "spikemux/large_array.hpp"
#include "spikemux/prefetch.hpp"

namespace spikemux::sim::reference {

/// A ring with a row for each step. Its calls name a neuron by its position.
class PendingInput {
 public:
  /// Keeps `grid` and `subset` by reference.
  PendingInput(const InputGrid& grid, const Subset& subset, Port ports, Step max_delay)
      : grid_(grid),
        neurons_(subset.size()),
        ports_(ports),
        rows_(max_delay + 1),
        sums_(rows_ * ports * 2 * neurons_ * grid.planes()),
        ids_(subset.neurons()),
        present_(ports * neurons_) {}

  void add_weight(Step delay, Port port, SourceId target, double weight) {
    grid_.add(weight, &sums_[row(delay, port) + (weight > 0 ? 0 : neurons_) + target], plane_stride());
  }

  void add_spike(Step delay, SourceId parrot) { sums_[row(delay, 0) + parrot] += 1; }

  void prefetch(Step delay, Port port, SourceId target, float weight) const {
    spikemux::prefetch(&sums_[row(delay, port) + (weight < 0 ? neurons_ : 0) + target]);
  }

  /// Moves on to the next step, from which delays then count. By port, and then by neuron.
  /// `rests` are as in InputGrid::add_up().
  std::span<Input> take_next(std::vector<double>* rests) {
    if (rests != nullptr) rests->assign(present_.size(), 0);
    now_ = (now_ + 1) % rows_;
    for (Port port = 0; port < ports_; ++port) {
      double* excitatory = &sums_[row(0, port)];
      double* inhibitory = excitatory + neurons_;
      grid_.add_up(ids_, excitatory, inhibitory, plane_stride(), grid_.planes(),
                   rests != nullptr ? &(*rests)[port * neurons_] : nullptr);
      for (std::size_t neuron = 0; neuron < neurons_; ++neuron)
        present_[port * neurons_ + neuron] = {std::exchange(excitatory[neuron], 0),
                                              std::exchange(inhibitory[neuron], 0)};
    }
    return present_;
  }

 private:
  /// Below rows_, the difference wraps around to a large number.
  std::size_t row(Step delay, Port port) const {
    return (std::min(now_ + delay, now_ + delay - rows_) * ports_ + port) * 2 * neurons_;
  }
  std::size_t plane_stride() const { return 2 * neurons_ * ports_ * rows_; }

  const InputGrid& grid_;
  std::size_t neurons_;
  std::size_t ports_;
  Step rows_;
  Step now_ = 0;             ///< The present step's row.
  LargeArray<double> sums_;  ///< By plane, row, port, sign and neuron.
  std::span<const SourceId> ids_;
  std::vector<Input> present_;
};

}  // namespace spikemux::sim::reference
