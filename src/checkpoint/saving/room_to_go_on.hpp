// Once a quota refuses weights, the run goes back to its last save and stores no more of them. So no weights
// are saved unless the room for that is held. journal/refused-writes.md has the reasons for the sizes.
#pragma once

#include "checkpoint/epoch/held_room.hpp"

namespace spikemux::checkpoint {

/// Of a save that stores some replayable state.
struct StoredWeights {
  std::uint64_t replayable_bytes = 0;  ///< All of this process's.
  bool is_first_whole = false;         ///< The run's own checkpoint before it is not whole.
};

/// Each process holds its own share, until the epoch ends.
class RoomToGoOn {
 public:
  explicit RoomToGoOn(const Context& context) : context_(context), margin_(context, 0), wholes_(context, 1) {}

  /// Before any file of a checkpoint gets its name, since a recovery would go on from a complete one.
  /// `record_bytes` is what this process has recorded since the checkpoint before.
  void hold(const std::optional<StoredWeights>& weights, std::uint64_t part_bytes, bool is_brief,
            std::uint64_t record_bytes);
  /// Once all processes have stored their files.
  void on_stored(bool ends_run);

 private:
  const Context& context_;
  HeldRoom margin_;
  HeldRoom wholes_;
};

}  // namespace spikemux::checkpoint
