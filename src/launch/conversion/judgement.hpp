// The one place that says which known mistakes of earlier releases have touched a stored run.
//
// A further mistake is a sim::Quirk if it lies in what a model's text means, and otherwise a check
// in judgement.cpp. With either, launch::known_mistakes goes up. See journal/one-judgement.md.
#pragma once

#include "launch/conversion/stored_quirks.hpp"

namespace spikemux::conversion {

/// False if run.json alone shows that there is nothing to add.
bool needs_judgement(const launch::Manifest& manifest);

/// Gives a manifest that needs it its `quirks`, and adds to its `earlier_results`. It only reads `folder`.
/// Throws InputError if `text` is not the run's model.
void add_mistakes(const Path& folder, const StoredText& text, launch::Manifest& manifest);

/// Adds what another machine has found, and its user has accepted. It may see origins that this one does not.
void add_reasons_of(const launch::Manifest& other, launch::Manifest& manifest);

}  // namespace spikemux::conversion
