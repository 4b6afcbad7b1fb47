// The factors of past rounds of normalization. One needs all weights onto its target, but a replay has only
// some slices at a time. So brief items and those with slices store them.
#pragma once

#include <span>
#include <vector>

#include "simulator/model/model.hpp"
#include "spikemux/bytes.hpp"

namespace spikemux::sim {

/// For each position, the factors up to one step: the oldest first, and those of one step by type. They end
/// the item of a neuron with learning synapses, if the model has_normalization(), with their number behind.
class RoundFactors {
 public:
  /// Keeps the reference. Different positions may be changed at the same time.
  RoundFactors(const Model& model, std::size_t positions);

  /// Those of all types in the steps after `after`, up to `last`.
  static std::size_t count(const Model& model, Step after, Step last);
  /// The bytes that they take at the end of `item`.
  static std::size_t stored_bytes(ByteView item);

  bool any() const { return !lists_.empty(); }
  void add(std::uint32_t position, double factor) { lists_[position].push_back(factor); }
  void keep_last(std::size_t count);
  void save(std::uint32_t position, ByteWriter& out) const;
  /// From the end of `item`. Throws FormatError if it has fewer than `least`.
  void load(std::uint32_t position, ByteView item, std::size_t least = 0);

  /// For lists that end with step `last`: how far before their end the factor of a type's round lies.
  std::size_t age(SynapseType type, Step round, Step last) const;
  /// 0 for a neuron without learning synapses.
  double at(std::uint32_t position, std::size_t age) const {
    const std::vector<double>& list = lists_[position];
    return list.empty() ? 0 : list[list.size() - 1 - age];
  }

 private:
  const Model& model_;
  std::vector<std::vector<double>> lists_;
};

}  // namespace spikemux::sim
