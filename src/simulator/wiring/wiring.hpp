// Draws a model's connections. Those onto a neuron, and their order, depend on the model alone.
#pragma once

#include <functional>
#include <memory>
#include <span>

#include "simulator/model/given_weights.hpp"
#include "simulator/numerics/distribution.hpp"

namespace spikemux::sim {

/// Parallel arrays of a few thousand connections at most, valid during the call.
struct ConnectionBatch {
  SynapseType type = 0;
  Port port = 0;
  std::span<const SourceId> sources;
  std::span<const std::uint32_t> targets;  ///< Positions in the list of targets that was asked for.
  std::span<const float> weights;
  std::span<const Step> delays;
  /// listed_double() of the weights that stay doubles, and no bit set for the others. Empty if none does.
  std::span<const double> doubles = {};
  bool by_source = false;  ///< As their projections are.

  bool is_double(std::size_t i) const {
    return !doubles.empty() && std::bit_cast<std::uint64_t>(doubles[i]) != 0;
  }
  double weight(std::size_t i) const { return first_weight(is_double(i) ? doubles[i] : weights[i]); }
};

/// One number for a synapse type and a port, as digests hold it.
inline std::uint32_t digest_key(SynapseType type, Port port) {
  static_assert(max_synapse_types <= 1 << 16);
  return type | port << 16;
}

/// The arrays that the caller needs. The others may be empty.
enum class Detail { sources, sources_and_delays, all };

/// What holds for all of a projection's connections, known without drawing them.
struct ProjectionBounds {
  double expected_connections = 0;
  Step min_delay = 0;
  Step max_delay = 0;         ///< No draw exceeds it, though all may stay far below.
  double largest_weight = 0;  ///< By magnitude. No draw exceeds it.
  ValueRange weights = {};    ///< No draw lies outside.
};

ProjectionBounds bounds_of(const Model& model, const Projection& projection);

/// By magnitude: the smallest of a constant or a file but for zeros; for a distribution, a value that
/// 99.9% of the draws exceed, which takes a search. 0 if all weights are.
double small_weight_of(const Projection& projection);

class Wiring {
 public:
  /// Keeps `model` by reference, and of the connections that it must list only those whose target is
  /// `wanted`. Given `has_type`, it leaves out the projections of other types. Unless `with_drawn`, it leaves
  /// out those that are `by_source`.
  Wiring(const Model& model, const std::function<bool(SourceId)>& wanted,
         const std::function<bool(SynapseType)>& has_type = {}, bool with_drawn = true);
  ~Wiring();

  /// The connections onto `targets`, which ascend. Each target's come projection by projection, in file
  /// order. Several threads may call it at once. Given `sources`, which ascend, it may leave out those of
  /// others.
  void draw(std::span<const SourceId> targets, Detail detail,
            const std::function<void(const ConnectionBatch&)>& take,
            std::optional<std::span<const SourceId>> sources = {}) const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace spikemux::sim
