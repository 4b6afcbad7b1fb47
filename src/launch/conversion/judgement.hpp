// The one place that says which known mistakes of earlier releases have touched a stored run.
//
// A further mistake is a sim::Quirk if it lies in what a model's text means, and otherwise a check
// in judgement.cpp. With either, launch::known_mistakes goes up. See journal/one-judgement.md.
#pragma once

#include "launch/conversion/earlier_weights.hpp"
#include "launch/conversion/stored_quirks.hpp"

namespace spikemux::conversion {

/// Gives a manifest that is not yet judged its `quirks`, and adds to its `earlier_results`. It only reads
/// `folder`. Throws InputError if `text` is not the run's model.
void add_mistakes(const Path& folder, const StoredText& text, launch::Manifest& manifest);

/// Adds what another machine has found, and its user has accepted. It may see origins that this one does not.
void add_reasons_of(const launch::Manifest& other, launch::Manifest& manifest);

/// The projections of a judged branch whose gain may stand for a script's weights, although its
/// `scripts_gains` lack them. Only the first branch of a script's run has stored where it came from.
Positions doubtful_gains(const Path& folder, const launch::Manifest& manifest, const sim::Model& model);

}  // namespace spikemux::conversion
