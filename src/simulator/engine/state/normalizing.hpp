// The rounds of normalization in one process, which has all synapses onto its neurons.
#pragma once

#include <optional>
#include <vector>

#include "simulator/dynamics/learning/normalizer.hpp"
#include "simulator/engine/rows/network.hpp"
#include "simulator/replay/round_factors.hpp"

namespace spikemux::sim {

class Normalizing {
 public:
  /// Keeps both references.
  Normalizing(Network& network, Workers& workers);

  /// For so many neurons and workers, without the factors that are kept.
  static double predict_bytes(const Model& model, double neurons, Worker workers);

  /// Makes that step's rounds. All spikes up to it must have been delivered, and none of a later one.
  void make_rounds(Step step);

  /// As Replayer::keep_since(). Until then, and after forget(), it keeps no factors.
  void keep_since(Step step, Step now);
  void keep_also_since(Step step) { also_since_ = step; }
  void forget();
  RoundFactors& factors() { return kept_; }

 private:
  void make_round(SynapseType type, Step step);

  Network& network_;
  Workers& workers_;
  RoundFactors kept_;
  std::optional<Step> kept_since_;
  Step also_since_ = max_step;
  std::vector<std::vector<WeightSum>> sums_;  // by worker and position
};

}  // namespace spikemux::sim
