// Streams that cannot give the new or the kept values that they ask for. Earlier releases ran such models, so
// reading one only notes them, and whoever begins a run refuses them. See journal/draws-by-name.md.
#pragma once

#include "simulator/model/model.hpp"

namespace spikemux::sim {

class Table;

/// Adds to Model::vain_keys those that `draws` overrule.
void note_overruled_streams(const Table& document, Model& model);

/// Throws InputError for the first. Of a branch, only those count that its stimuli have and the `origin`'s do
/// not.
void refuse_vain_keys(const Model& model, const Model* origin = nullptr);

}  // namespace spikemux::sim
