// Reads the keys of a projection that name single connections within the model's text.
#pragma once

#include "simulator/model/sections/sections.hpp"

namespace spikemux::sim {

/// Adds the pairs of a `without` to those that the projection lacks already.
void read_removed_pairs(const Field& without, const ModelDraft& draft, Projection& projection);

/// The `rows` that stand in place of an edge file. survey_edges() checks their values.
std::vector<EdgeRow> read_listed_rows(const Table& rows);

}  // namespace spikemux::sim
