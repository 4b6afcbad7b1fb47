// Where the application's synapses lie.
#pragma once

#include "spikemux/types.hpp"

namespace spikemux {

/// A synapse's position among those of its type in this process, from 0.
using Slot = std::uint64_t;

/// The synapses of one type and source that lie side by side. A source may have several rows of a type.
struct Row {
  Slot first = 0;
  std::uint32_t count = 0;
  std::uint32_t id = 0;  ///< Below row_count(type): an index for state that the row's synapses share.
  SourceId source = 0;
};

/// One spike, on its way through one row.
struct RowSpike : Row {
  Step step = 0;
};

}  // namespace spikemux
