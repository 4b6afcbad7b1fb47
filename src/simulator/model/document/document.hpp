// A model file as a TOML document, before anything in it is checked.
#pragma once

#include "simulator/model/document/model_file.hpp"
#include "simulator/model/values/fields.hpp"

namespace spikemux::sim {

toml::table load_document(const std::filesystem::path& file, const ModelOverrides& overrides);
/// `file` names the text in messages.
toml::table parse_document(std::string_view text, const std::filesystem::path& file,
                           const ModelOverrides& overrides);
/// Of `overrides`, only those count that change no document.
Model read_model(const toml::table& root, const std::filesystem::path& file, const ModelOverrides& overrides,
                 std::span<const Projection> surveyed = {});
/// Throws DiskError. Nothing is synced.
/// For a user's model that loads, before a run begins with it. See refuse_doubtful_texts().
void check_nestml_texts(const std::filesystem::path& file);

void write_document(const toml::table& document, const std::filesystem::path& file);

/// Only the neurons and the stimuli. Empty if a quirk says that no twin's delay counts for another.
std::optional<Model> read_twins(const toml::table& root, Quirks quirks);

}  // namespace spikemux::sim
