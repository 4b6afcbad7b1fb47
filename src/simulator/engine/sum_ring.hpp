// The sums of one worker's input for the next few steps, few enough to stay in its caches.
//
//   ring = [step % steps][excitatory, inhibitory][neuron]
#pragma once

#include <span>

#include "base/sum_cells.hpp"
#include "simulator/dynamics/input_rows.hpp"
#include "simulator/engine/block_queues.hpp"
#include "simulator/engine/delivery_batch.hpp"

namespace spikemux::sim {

struct RingShape {
  Step steps = 0;   ///< 0 for no ring.
  double unit = 0;  ///< A power of two, or 0 if the sums are doubles.

  std::size_t cell_bytes() const { return unit > 0 ? sizeof(std::uint32_t) : sizeof(double); }
  std::size_t step_bytes(std::uint32_t neurons) const { return 2 * cell_bytes() * SumCells::padded(neurons); }
  std::size_t bytes(std::uint32_t neurons) const { return steps * step_bytes(neurons); }
};

class SumRing {
 public:
  SumRing(const InputGeometry& geometry, RingShape shape);

  Step steps() const { return shape_.steps; }
  bool holds_doubles() const { return shape_.unit == 0; }

  /// Adds a batch whose input arrives at most steps() after `now`. The result is valid until the next call.
  std::span<const SumCells::Spill> add(DeliveryBatch& batch, Step now);

  /// The same in two calls, of which the first may be another worker's. Only for doubles.
  void locate(DeliveryBatch& batch, Step now);
  void prefetch(Delivery delivery) const { prefetch_to_write(cells_.doubles() + delivery.cell); }
  void add(std::span<const Delivery> deliveries) {
    double* sums = cells_.doubles();
    for (const Delivery delivery : deliveries) sums[delivery.cell] += delivery.weight;
  }

  /// The ring itself, from a neuron on.
  InputRows rows(std::uint32_t first_neuron, double limit);
  /// Adds some neurons' sums of one step and sign to `sums`.
  void add_to(double* sums, Step step, bool inhibitory, std::uint32_t first_neuron,
              std::uint32_t neurons) const;
  /// The same for some steps and both signs, and zeroes them here.
  void move(Interval steps, std::uint32_t first_neuron, std::uint32_t neurons, const InputRows& into);
  void clear();

  std::size_t bytes() const { return cells_.bytes(); }

 private:
  SumCells empty_cells() const;
  std::size_t cell_of(Step step, bool inhibitory, std::uint32_t neuron) const {
    return (std::size_t{2} * (step % shape_.steps) + (inhibitory ? 1 : 0)) * sign_cells_ + neuron;
  }

  const InputGeometry& geometry_;
  RingShape shape_;
  std::uint32_t sign_cells_;  // from a neuron's excitatory cell to its inhibitory one
  SumCells cells_;
};

}  // namespace spikemux::sim
