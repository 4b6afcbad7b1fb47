// Reads a projection's keys about space, and prepares its search.
#pragma once

#include "simulator/model/projection_space.hpp"
#include "simulator/model/values/fields.hpp"
#include "simulator/numerics/expression.hpp"

namespace spikemux::sim {

/// Projections from or onto the same neurons share what grows with their number.
struct SharedPools {
  std::map<std::pair<const Layer*, Point>, std::shared_ptr<const Points>> wrapped_by_period;
  std::map<std::tuple<const Points*, std::vector<std::uint32_t>, int, bool>, std::shared_ptr<const CellIndex>>
      indexes;  ///< By points, runs of members, level, and whether they have quadrants.
};

class SpaceReader {
 public:
  /// The projection must have its rule and its ends.
  SpaceReader(const Table& table, const Model& model, const Projection& projection, SharedPools& shared);

  std::vector<ExpressionInput> kernel_inputs(const Projection& projection) const;
  /// Of weights and delays.
  std::vector<ExpressionInput> value_inputs(const Projection& projection) const;

  /// Once the projection has its rule's parameters. Null if it needs nothing of space.
  std::shared_ptr<const ProjectionSpace> finish(const Projection& projection);

 private:
  Search prepare_search(const Projection& projection);

  SharedPools& shared_;
  const Layer* pool_layer_ = nullptr;
  SearchTask task_;
  ProjectionSpace space_;
};

}  // namespace spikemux::sim
