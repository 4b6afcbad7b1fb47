// What reaches each rank's neurons, known from the projections alone.
#pragma once

#include "launch/rehearsal/activity.hpp"
#include "spikemux/placement.hpp"

namespace spikemux::launch {

class RankInputs {
 public:
  /// Keeps the reference to the model.
  RankInputs(const sim::Model& model, Placement placement);

  /// The sources that may have targets on the rank, in any order.
  std::vector<SourceRange> sources_of(Rank rank) const;
  /// The first rank that has about as much work as any.
  Rank most_loaded(const Activity& activity) const;

 private:
  /// The projections onto one range of neurons.
  struct Input {
    sim::NeuronRange targets;
    std::vector<const sim::Projection*> projections;
  };

  /// The indices of the rank's neurons among `neurons`.
  SourceRange indices_in(sim::NeuronRange neurons, Rank rank) const;

  const sim::Model& model_;
  Placement placement_;
  std::vector<Input> inputs_;
};

}  // namespace spikemux::launch
