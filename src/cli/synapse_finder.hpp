// Tells `traces` and `compare` which synapses a weight_sampler's samples belong to.
#pragma once

#include "launch/folder/files/model_copy.hpp"
#include "simulator/output/output.hpp"

namespace spikemux::cli {

/// It loads the wiring only when asked for a synapse, since that may be in long edge files.
class SynapseFinder {
 public:
  explicit SynapseFinder(Path folder)
      : folder_(std::move(folder)), first_(launch::readable_manifest(folder_)) {}

  /// The result refers to this finder and to the sampler.
  sim::FindSynapses of(const sim::Recorder& sampler);

 private:
  const sim::Model& model();

  Path folder_;
  std::optional<launch::Manifest> first_;
  std::optional<sim::Model> stored_;
};

}  // namespace spikemux::cli
