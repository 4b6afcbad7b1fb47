// The sums of one worker's input for the next few steps, few enough to stay in its caches.
//
//   ring = [step % steps][excitatory, inhibitory][neuron]
//
// Where the weights allow it, a sum is a 32-bit count of units, which halves the ring. What such a cell
// cannot hold exactly, a carry or a weight with finer digits, is given back to be kept elsewhere.
#pragma once

#include <span>
#include <vector>

#include "simulator/dynamics/input_rows.hpp"
#include "simulator/engine/block_queues.hpp"
#include "simulator/engine/delivery_batch.hpp"

namespace spikemux::sim {

struct RingShape {
  Step steps = 0;           ///< 0 for no ring.
  double unit = 0;          ///< A power of two, or 0 if the sums are doubles.
  bool prefetches = false;  ///< Worth it unless the cells are in the second-level cache.

  std::size_t cell_bytes() const { return unit > 0 ? sizeof(std::uint32_t) : sizeof(double); }
  /// From a neuron's excitatory cell to its inhibitory one. An odd multiple keeps rows out of each other's
  /// cache sets.
  static std::uint32_t sign_cells(std::uint32_t neurons) { return ((neurons + 31) / 16 | 1) * 16; }
  std::size_t step_bytes(std::uint32_t neurons) const { return 2 * cell_bytes() * sign_cells(neurons); }
  /// Deliveries hit all of a ring's pages all the time, so all but a small one are made to get a huge page.
  std::size_t bytes(std::uint32_t neurons) const {
    constexpr std::size_t gets_huge_page = 1 << 20;
    const std::size_t used = steps * step_bytes(neurons);
    return used < gets_huge_page / 2 ? used : std::max(used, gets_huge_page);
  }
};

class SumRing {
 public:
  /// What is still to be added for one of a batch's synapses.
  struct Spill {
    std::uint32_t synapse;
    float weight;
  };

  SumRing(const InputGeometry& geometry, RingShape shape);

  Step steps() const { return shape_.steps; }
  bool holds_doubles() const { return shape_.unit == 0; }

  /// Adds a batch whose input arrives at most steps() after `now`. The result is valid until the next call.
  std::span<const Spill> add(DeliveryBatch& batch, Step now);

  /// The same in two calls, of which the first may be another worker's. Only for doubles.
  void locate(DeliveryBatch& batch, Step now);
  void prefetch(Delivery delivery) const { prefetch_to_write(doubles_.data() + delivery.cell); }
  void add(std::span<const Delivery> deliveries) {
    double* sums = doubles_.data();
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

  std::size_t bytes() const { return counts_.bytes() + doubles_.bytes(); }

 private:
  double signed_unit(bool inhibitory) const { return inhibitory ? -shape_.unit : shape_.unit; }
  std::size_t cell_of(Step step, bool inhibitory, std::uint32_t neuron) const {
    return (std::size_t{2} * (step % shape_.steps) + (inhibitory ? 1 : 0)) * sign_cells_ + neuron;
  }

  const InputGeometry& geometry_;
  RingShape shape_;
  std::uint32_t sign_cells_;
  LargeArray<std::uint32_t> counts_;
  LargeArray<double> doubles_;
  std::vector<std::uint32_t> amounts_;  // of a batch, in units
  std::vector<Spill> spills_;
};

}  // namespace spikemux::sim
