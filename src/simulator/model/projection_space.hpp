// What a projection knows of its neurons' positions, and how it finds pairs by a mask or a kernel.
#pragma once

#include "simulator/model/model.hpp"
#include "simulator/space/partner_finder.hpp"
#include "spikemux/placement.hpp"

namespace spikemux::sim {

/// Where a search's synapses lie, if some targets have far more than others.
struct Crowding {
  double synapses = 0;            ///< Like `kernel_sum`, by a larger sample.
  std::vector<SourceId> targets;  ///< Of a sample of those synapses. Empty if they spread evenly.
};

struct ProjectionSpace {
  Geometry geometry;             ///< As weights and delays see it.
  std::optional<Search> search;  ///< None if the rule chooses pairs as it would without positions.
  double kernel_sum = 0;  ///< Over all pairs that a search without a degree may find, by a fixed sample.
  Digest digest = 0;      ///< Of the keys about space. 0 if it has none.
  Crowding crowding;
};

/// A placement by position has a table of all neurons, so all who ask for the same one share it.
struct LastPatches {
  std::mutex mutex;
  std::optional<Digest> asked_for;
  Placement placement;
};

/// Null if the projection has none.
inline const Search* search_of(const Projection& projection) {
  if (!projection.space) return nullptr;
  const std::optional<Search>& search = projection.space->search;
  return search ? &*search : nullptr;
}

/// Whether a mask or a kernel makes some pairs likelier than others.
inline bool is_uneven(const Projection& projection) {
  return projection.varying_probability || search_of(projection) != nullptr;
}

/// What every process keeps of positions and cells.
double space_bytes(const Model& model);

/// Keeps the projection and its search by reference. The key's purpose does not count.
std::unique_ptr<PartnerFinder> make_partner_finder(const Projection& projection, const Search& search,
                                                   const RandomKey& key);

}  // namespace spikemux::sim
