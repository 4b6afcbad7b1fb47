// Where the text of a branch's file does not show which of the origin's sections a section stands for.
//
// pair_heirs() always finds an answer, also by a guess. Here a pair is in doubt until it is shown to be
// sure, so an edit that nobody has thought of ends in a question (journal/sure-heirs.md).
#pragma once

#include "simulator/model/document/document_difference.hpp"

namespace spikemux::sim {

/// Those of pair_heirs()'s pairs that may be wrong, with the sections that are new or gone. Any old section
/// among them may have become any new one among them, or none. Empty if all old sections are sure that
/// `matters` marks.
std::vector<SectionPair> unsure_pairs(const std::vector<SectionPair>& pairs,
                                      const std::vector<toml::table*>& before,
                                      const std::vector<toml::table*>& now, const std::vector<bool>& matters);

}  // namespace spikemux::sim
