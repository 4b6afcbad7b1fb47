// A `model` that is given in NESTML.
#pragma once

#include <filesystem>

#include "simulator/model/values/fields.hpp"
#include "simulator/nestml/source.hpp"

namespace spikemux::sim {

/// Whether it is a table, or a name that ends in .nestml.
bool names_nestml(const toml::node& model);

/// Of a file that is too long, only enough to refuse it. Throws InputError.
std::string read_nestml_file(const std::filesystem::path& file);

/// After include_nestml_files(). A table may have `more_keys` beside its file, text and name.
nestml::Source read_nestml_source(const Field& model, const std::filesystem::path& folder,
                                  Names more_keys = {});

}  // namespace spikemux::sim
