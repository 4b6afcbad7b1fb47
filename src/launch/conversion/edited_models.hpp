// The models that a script has made on its way.
#pragma once

#include <functional>

#include "launch/conversion/stored_quirks.hpp"
#include "simulator/changes/edit.hpp"

namespace spikemux::conversion {

/// Visits each, since a later edit may have taken a value back. Returns the last.
sim::Model after_edits(sim::Model model, const StoredText& text,
                       const std::function<void(const sim::Model&, const sim::Edit&)>& visit);

/// Whether an edit has this word, which is quicker to tell than to apply them.
bool edits_mention(const StoredText& text, std::string_view word);

}  // namespace spikemux::conversion
