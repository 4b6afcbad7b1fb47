// What a run.json of formats 1 to 4 says about releases.
#pragma once

#include "launch/conversion/release.hpp"
#include "launch/folder/files/manifest.hpp"

namespace spikemux::conversion {

struct EarlierManifest {
  /// Throws FormatError.
  explicit EarlierManifest(std::string_view text);

  /// What the run's first release mixed into the digest of its files: see Manifest::salt.
  std::uint64_t salt() const;

  int format = 0;
  /// The one that began the run or its first origin, and whose rules all later ones kept for it. Only the
  /// model's digest tells 0.2.1 from 0.4.0.
  Release edition = Release::v0_4;
  Release begun_by = Release::v0_4;  ///< In a branch, it may be later than `edition`.
};

}  // namespace spikemux::conversion
