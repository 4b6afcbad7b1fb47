// The targets' traces with tau_minus_triplet. A synapse reads them at past spikes, so each spike that a
// SpikeHistory keeps has its own: the trace just before it.
#pragma once

#include <span>
#include <utility>
#include <vector>

#include "simulator/model/model.hpp"
#include "spikemux/bytes.hpp"
#include "spikemux/large_array.hpp"

namespace spikemux::sim {

/// Whether the rule of any projection reads them. Other models neither keep nor store any.
bool has_slow_traces(const Model& model);

/// As push_back(), but a long list grows by an eighth, so that a history takes little more than it holds.
template <class T>
void append_tightly(std::vector<T>& values, T value) {
  if (values.size() == values.capacity() && values.size() >= 32)
    values.reserve(values.size() + values.size() / 8 + 16);
  values.push_back(value);
}

/// By position in the history. Different neurons may be changed at the same time.
class SlowTraces {
 public:
  /// Those of a neuron's last so many spikes also lie in arrays by neuron, one for each of a kernel's rounds.
  static constexpr std::size_t newest = 9;

  SlowTraces(const Model& model, std::span<const SourceId> neurons);

  /// For a spike so many steps after the neuron's last.
  void add(std::uint32_t index, double steps);
  /// Oldest first.
  const std::vector<double>& of(std::size_t index) const { return all_[index]; }
  void replace(std::uint32_t index, std::vector<double> traces);
  /// Leaves the neuron without any, until they are replaced.
  std::vector<double> take(std::uint32_t index) { return std::exchange(all_[index], {}); }
  /// By neuron: that of its newest spike, of the one before, and so on.
  const double* of_newest(std::size_t nth) const { return newest_.data() + nth * all_.size(); }

  /// Some of the neuron's, with their spikes' steps. In *runs*, it leaves out each that follows from the one
  /// before.
  void save(std::uint32_t index, std::span<const std::int32_t> steps, std::span<const double> traces,
            bool in_runs, ByteWriter& out) const;
  void load(std::uint32_t index, std::span<const std::int32_t> steps, bool in_runs, ByteReader& in);

  std::size_t bytes() const;
  static double predict_bytes(double spikes) { return bytes_of_neuron + 1.5 * sizeof(double) * spikes; }

 private:
  static constexpr std::size_t bytes_of_neuron = (1 + newest) * sizeof(double) + sizeof(std::vector<double>);

  void copy_newest(std::uint32_t index);

  std::vector<double> exponents_;
  std::vector<Counting> countings_;
  std::vector<std::vector<double>> all_;
  LargeArray<double> newest_;
};

}  // namespace spikemux::sim
