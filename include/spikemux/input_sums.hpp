// One worker's pending input, in sums that do not depend on the order of the deliveries.
//
// It takes the place of an application's ring buffers, and adds with the built-in simulator's own code. Each
// weight is rounded by itself (see sum_grid.hpp), and the sums of those are exact.
#pragma once

#include <algorithm>
#include <array>
#include <functional>
#include <memory>
#include <span>

#include "spikemux/bytes.hpp"
#include "spikemux/types.hpp"

namespace spikemux {

/// These decide how weights are rounded, so take them from the model, and not from one worker's share of it.
struct WeightBounds {
  /// Weights of at least this size keep all their digits. Smaller ones are slower to add, and may lose some.
  double small = 0;
  /// Larger ones are slower too. A sum holds 65,536 of this size, or four for each of `indegree` if that is
  /// more.
  double large = 0;
  double indegree = 0;
  /// Keeps a weight's 53 digits, not just the 24 of a float. That takes several times the time and memory.
  bool doubles = false;
};

class InputSums {
 public:
  struct Input {
    std::uint32_t neuron;
    Step arrival;  ///< After the steps taken so far, by at most the longest delay.
    double weight;
  };

  /// The sums that arrive in one step.
  class Arrived {
   public:
    double excitatory(std::size_t neuron) const { return at(neuron, unit_); }
    /// Of the negative weights.
    double inhibitory(std::size_t neuron) const { return at(sign_cells_ + neuron, -unit_); }

   private:
    friend InputSums;
    /// Adding 0 gives an empty sum one sign, however it is kept.
    double at(std::size_t cell, double unit) const {
      return totals_ != nullptr ? totals_[cell] : unit * counts_[cell] + 0.0;
    }

    const double* totals_ = nullptr;
    const std::uint32_t* counts_ = nullptr;
    double unit_ = 0;
    std::size_t sign_cells_ = 0;
  };

  /// The worker's neurons are numbered from 0. It begins before step 1.
  InputSums(std::uint32_t neurons, Step longest_delay, const WeightBounds& bounds);
  ~InputSums();
  InputSums(InputSums&&) noexcept;
  InputSums& operator=(InputSums&&) noexcept;

  /// Additions are made in batches, so the UsageError for a wrong neuron or step may come from a later call,
  /// and voids the sums.
  void add(Input input) {
    batch_.put(size_, input);
    if (++size_ == Batch::capacity) [[unlikely]]
      add_batch();
  }

  /// Adds `input_of(synapse)` for each of a row's synapses, in order. Faster, unless rows are very short.
  template <class Synapse, class InputOf>
  void add(std::span<Synapse> synapses, InputOf input_of) {
    while (!synapses.empty()) {
      const std::size_t first = size_;
      const std::size_t count = std::min(synapses.size(), Batch::capacity - first);
      for (std::size_t i = 0; i < count; ++i) batch_.put(first + i, input_of(synapses[i]));
      synapses = synapses.subspan(count);
      size_ = first + count;
      if (size_ == Batch::capacity) add_batch();
    }
  }

  /// Calls `update` with the sums of the steps that come next, one element for each, and then drops them. It
  /// must not add. Throws an Error instead if a sum was too large to stay exact, or a weight was not finite.
  /// That voids the sums, as does an exception from `update`: until restart_after(), using them is a
  /// UsageError.
  void take(Interval steps, const std::function<void(std::span<const Arrived>)>& update);

  /// One neuron's pending input, in bytes that depend on no layout.
  void save(std::uint32_t neuron, ByteWriter& out);
  /// Drops all input, and goes on after `step`.
  void restart_after(Step step);
  /// Adds what save() gave after the same step, with the same bounds. It comes between restart_after() and
  /// the next take(). Throws a FormatError if it does not fit.
  void load(std::uint32_t neuron, ByteReader& in);

 private:
  struct alignas(64) Batch {
    static constexpr std::size_t capacity = 512;

    void put(std::size_t index, Input input) {
      neurons[index] = input.neuron;
      arrivals[index] = input.arrival;
      weights[index] = input.weight;
    }

    std::array<double, capacity> weights;
    std::array<std::uint32_t, capacity> neurons;
    std::array<Step, capacity> arrivals;
  };
  class Ring;

  void add_batch();

  Batch batch_{};
  std::size_t size_ = 0;
  std::unique_ptr<Ring> ring_;
};

}  // namespace spikemux
