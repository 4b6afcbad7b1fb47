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

/// Releases up to 0.11.0 wrote texts without `text_of`, so an edited `file` does not show there. Throws
/// InputError for one that its file does not confirm, unless the document is a run's copy as it was stored.
/// It must come as its file has it.
void refuse_doubtful_texts(const toml::table& document, const std::filesystem::path& file);

}  // namespace spikemux::sim
