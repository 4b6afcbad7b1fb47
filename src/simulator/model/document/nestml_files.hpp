// A section whose `model` names a NESTML file gets that file's text, so that the document needs no other
// file.
#pragma once

#include <toml++/toml.h>

#include <filesystem>

namespace spikemux::sim {

/// Turns model = "x.nestml" into model = { file = "x.nestml", text = "...", text_of = "x.nestml" }. The last
/// key shows a later change of `file`, whose text then takes the place. It passes over a file that cannot be
/// read, which read_nestml_source() refuses. The files are relative to `folder`.
void include_nestml_files(toml::table& document, const std::filesystem::path& folder);

}  // namespace spikemux::sim
