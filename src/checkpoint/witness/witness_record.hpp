// What a witness holds for a run.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "spikemux/communicator.hpp"
#include "spikemux/digest.hpp"
#include "spikemux/origin.hpp"

namespace spikemux::checkpoint {

/// The last checkpoint that may have been reported as saved.
struct NamedSave {
  Epoch epoch = 0;
  Step step = 0;
  Digest history = 0;  ///< 0 up to the run's first step, which any history may follow.

  std::pair<Epoch, Step> order() const { return {epoch, step}; }
};

/// Records that point to each other, as forged ones may, must not hold a reader for ever.
constexpr int most_moves = 10'000;

/// A pointer is a record that has moved from the first. Its `claim` is the run's id, and it may be rewritten.
struct WitnessRecord {
  std::uint64_t key = 0;
  std::uint64_t claim = 0;  ///< A random number, since two sides of a cut can count the same epochs.
  Epoch epoch = 0;
  std::vector<Digest> members = {};  ///< Of each machine's name and folder, ascending.
  std::string place = {};            ///< The same, for the user.
  bool has_ended = false;
  NamedSave saved = {};
  std::optional<WitnessName> moved_to = {};  ///< That record then speaks for the run, and this never again.

  Bytes to_bytes() const;
  /// Empty if the bytes are damaged, or another run's. Throws InputError for a later format.
  static std::optional<WitnessRecord> from_bytes(ByteView bytes, std::uint64_t key);
};

}  // namespace spikemux::checkpoint
