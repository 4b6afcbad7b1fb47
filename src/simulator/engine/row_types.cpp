#include "simulator/engine/row_types.hpp"

#include <algorithm>

namespace spikemux::sim {

RowTypes::RowTypes(const Model& model, Compression compression)
    : model_(model), merged_(compression != Compression::off && static_types_share_a_source()) {}

bool RowTypes::static_types_share_a_source() const {
  std::vector<const Projection*> projections;
  for (const Projection& projection : model_.projections) {
    if (is_static(projection.type)) projections.push_back(&projection);
  }
  std::ranges::sort(projections, {}, [](const Projection* each) { return each->sources.first; });
  SourceId end = 0;  // of the sources so far, the last of which have `type`
  SynapseType type = built_in;
  for (const Projection* projection : projections) {
    if (projection->sources.first < end && projection->type != type) return true;
    end = std::max(end, projection->sources.first + projection->sources.size);
    type = projection->type;
  }
  return false;
}

}  // namespace spikemux::sim
