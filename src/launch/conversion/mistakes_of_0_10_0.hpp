// The wrong results of releases up to 0.10.0 that a stored run's files can show.
#pragma once

#include "launch/conversion/stored_quirks.hpp"

namespace spikemux::conversion {

struct ModelMistake {
  std::string_view reason;  ///< Stored in run.json, so it never changes, and has no semicolon.
  /// Each command calls it until the run is resumed, so it looks at the text before it loads the model.
  /// A branch takes its origin's reasons anyway.
  bool (*has_touched)(const StoredText&, const launch::Manifest&);
};

std::span<const ModelMistake> mistakes_of_0_10_0();

}  // namespace spikemux::conversion
