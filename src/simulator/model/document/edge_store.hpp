// Writes the edge files of a model's copy.
#pragma once

#include <toml++/toml.h>

#include <string>

#include "simulator/model/edge_rows.hpp"

namespace spikemux::sim {

/// Writes the rows of each edge file once, in binary and under a name that no other has, and points the
/// document at those. Each `part` becomes a table. Returns the names. Nothing is synced.
std::vector<std::string> store_edge_files(toml::table& document, const std::filesystem::path& from,
                                          const std::filesystem::path& to, const EdgeRowReader& read_text);

}  // namespace spikemux::sim
