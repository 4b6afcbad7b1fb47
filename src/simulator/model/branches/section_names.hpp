// The names of a model's sections. No spike depends on them, so the model's digest leaves them out. But
// readers and branches go by them, so they belong to a run's identity.
#pragma once

#include "simulator/model/document/model_file.hpp"

namespace spikemux::sim {

enum class Ids : std::uint8_t { count, are_left_out };

/// Of the names of all populations, projections, synapse types, stimuli and recorders, each with its
/// position. A model and its copy in a run's folder give the same. Never 0. It reads no edge file.
/// The neurons' ids are names too, but a record is the same under any.
Digest names_digest(const std::filesystem::path& file, const ModelOverrides& overrides = {},
                    Ids ids = Ids::count);

/// By position. Empty for one that has none.
std::vector<std::string> projection_names(const std::filesystem::path& file);

}  // namespace spikemux::sim
