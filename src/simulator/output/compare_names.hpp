// Compares what two runs call their populations and recorders, by which readers select.
#pragma once

#include "simulator/output/selection.hpp"

namespace spikemux::sim {

/// Describes a name that both runs have, and that the second has given to another of its sections.
std::optional<std::string> misplaced_name(const Selection& a, const Selection& b);

/// A remark on records that are equal, if their recorders have different names. Otherwise empty.
std::string_view note_on_recorders(const Model& a, const Model& b);

}  // namespace spikemux::sim
