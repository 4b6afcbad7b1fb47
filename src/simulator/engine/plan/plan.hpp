// Predicts a run's memory and traffic from the model, without building it.
#pragma once

#include "simulator/engine/engine.hpp"

namespace spikemux::sim {

/// Memory is the largest process's. Traffic is all processes', for one interval.
struct Plan {
  double synapses = 0;
  double synapse_bytes = 0;
  double table_bytes = 0;
  double buffer_bytes = 0;
  double neuron_bytes = 0;
  double peak_rss = 0;
  /// The part of that for parameters that go by position. A launcher holds them twice, in pages that its
  /// ranks share. Any other rank has them once, and so takes half of this.
  double inherited_bytes = 0;
  double burst_buffer_bytes = 0;  ///< If every neuron fires in one step.
  double checkpoint_bytes = 0;    ///< A whole one.
  double weight_bytes = 0;        ///< The learned weights in it, which a brief one lacks.
  double input_bytes = 0;         ///< The pending input in it, which slices lack.
  /// What a brief one usually has in place of that. After a burst it may be as much.
  double brief_input_bytes = 0;
  double entries = 0;
  double entry_bytes = 0;  ///< Without frame headers.

  /// What a link of slices holds beside its weights.
  double link_bytes() const { return checkpoint_bytes - weight_bytes - input_bytes; }
  double brief_bytes() const { return link_bytes() + brief_input_bytes; }
};

Plan plan(const Model& model, Rank processes, Worker workers, const EngineOptions& options, double rate_hz);

}  // namespace spikemux::sim
