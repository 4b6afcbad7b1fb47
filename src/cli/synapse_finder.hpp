// Tells `traces` which synapses a weight_sampler's samples belong to.
#pragma once

#include "launch/folder/model_copy.hpp"
#include "simulator/output/output.hpp"
#include "simulator/wiring/wiring.hpp"

namespace spikemux::cli {

/// A sim::FindSynapses. It loads the wiring only when asked, since that may be in long edge files.
class SynapseFinder {
 public:
  SynapseFinder(Path folder, std::string recorder)
      : folder_(std::move(folder)), recorder_(std::move(recorder)) {}

  sim::FoundSynapses operator()(SynapseType type, std::span<const SourceId> targets, Step step);

 private:
  Step until() const { return past_ ? past_->last_step : max_step; }

  Path folder_;
  std::string recorder_;
  std::optional<launch::StoredModel> stored_;
  std::optional<sim::Model> past_;  // with the gains of a step before this branch
  std::optional<sim::Wiring> wiring_;
  bool wants_all_ = false;
};

}  // namespace spikemux::cli
