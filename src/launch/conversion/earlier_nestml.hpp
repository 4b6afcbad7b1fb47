// What releases 0.9.0 and 0.10.0 made of models in NESTML, where that differs from today.
#pragma once

#include "launch/conversion/stored_quirks.hpp"

namespace spikemux::conversion {

bool has_text_that_is_refused(const StoredText& text, const launch::Manifest& manifest);
bool has_misread_text(const StoredText& text, const launch::Manifest& manifest);
bool may_have_missed_bounds(const StoredText& text, const launch::Manifest& manifest);
bool may_have_lost_large_draws(const StoredText& text, const launch::Manifest& manifest);
bool clips_on_receive(const StoredText& text, const launch::Manifest& manifest);
bool has_noise_of_another_stream(const StoredText& text, const launch::Manifest& manifest);
bool has_noise_of_two_seeds(const StoredText& text, const launch::Manifest& manifest);
bool has_padded_arrays(const StoredText& text, const launch::Manifest& manifest);

/// Today's digest of the run's model, if it differs from the stored one only by the padding of its arrays.
std::optional<Digest> digest_without_padding(const StoredText& text, const launch::Manifest& manifest);

}  // namespace spikemux::conversion
