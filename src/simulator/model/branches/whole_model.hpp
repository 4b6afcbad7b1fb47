// A branch's file is its whole model. The origin adds only what no branch can change, and the random numbers
// of stimuli that have moved. See journal/whole-model.md.
#pragma once

#include "simulator/model/document/overrides.hpp"

namespace spikemux::sim {

/// Lists the values of `stream` that a branch has written, and no user.
inline constexpr std::string_view placed_streams_key = "placed_streams";

/// Whether a stimulus of that document has such a one.
bool has_placed_stream(const toml::table& stimulus, const toml::table& document);

/// Makes a branch's model of the document of `file`, for overrides that have an inheritance.
AssignedKeys make_branch_model(const std::filesystem::path& file, const ModelOverrides& overrides,
                               toml::table& document);

}  // namespace spikemux::sim
