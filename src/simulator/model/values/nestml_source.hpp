// A `model` that is given in NESTML.
#pragma once

#include <filesystem>

#include "simulator/model/values/fields.hpp"
#include "simulator/nestml/source.hpp"

namespace spikemux::sim {

/// Whether it is a table, or a name that ends in .nestml.
bool names_nestml(const toml::node& model);
/// Whether it names one of the neurons that the program holds as texts.
bool names_library_model(const toml::node& model);

/// After include_nestml_files().
nestml::Source read_nestml_source(const Field& model, const std::filesystem::path& folder);

}  // namespace spikemux::sim
