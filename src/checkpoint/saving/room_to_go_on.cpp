#include "checkpoint/saving/room_to_go_on.hpp"

#include <algorithm>

namespace spikemux::checkpoint {

void RoomToGoOn::hold(const std::optional<StoredWeights>& weights, std::uint64_t part_bytes, bool is_brief,
                      std::uint64_t record_bytes) {
  if (!weights) return;
  const std::uint64_t replayable = weights->replayable_bytes;
  const bool is_alone = context_.sites.count() == 1;
  const std::uint64_t brief_bytes = is_brief ? part_bytes : part_bytes - std::min(part_bytes, replayable);
  // Three brief checkpoints with their copies, and twice the record's growth until the next save.
  const std::uint64_t margin = 3 * (is_alone ? 1 : 2) * brief_bytes + 2 * 2 * record_bytes;
  // A single disk copies a whole checkpoint only once a brief one builds on it, while it keeps two of them.
  // That is the room of three, which each later whole one shows by being written.
  const std::uint64_t wholes = is_alone && weights->is_first_whole ? 2 * part_bytes : 0;

  // Where the room is known to be tight, the choice of forms has seen to it, and needs all of it.
  const std::uint64_t ample = 6 * std::max(replayable, part_bytes) + 2 * margin;
  if (context_.disk.free_bytes(context_.folder) / context_.sites.ranks_on(context_.site()).size() < ample)
    return margin_.release();
  margin_.take(margin);
  wholes_.take(wholes);
}

void RoomToGoOn::on_stored(bool ends_run) {
  wholes_.release();
  if (!ends_run) return;
  wholes_.end();
  margin_.end();
}

}  // namespace spikemux::checkpoint
