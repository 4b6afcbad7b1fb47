// Gives a state that stays for good the copies back that a lost disk has taken: a branch's first checkpoint,
// or what a kept step needs. Storing it anew would take its room a second time.
#pragma once

#include "checkpoint/recovery/part_transfer.hpp"

namespace spikemux::checkpoint {

struct MissingCopies {
  Places before;
  Places after;  ///< Without the sites that the new ones make needless.
  std::vector<Transfer> transfers;
};

/// On several sites. Afterwards each part outlasts each rack, and has as many files as the `usual` layout
/// gives one. Nothing if no sites would do.
std::optional<MissingCopies> plan_missing_copies(const Context& context, const PartSurvey& parts,
                                                 const CopyLayout& usual);

/// Collective, on several sites. The whole checkpoint `id` stays in its layout. False if a part has too many
/// files in one rack, or if a disk refuses a file. It removes nothing. Throws Damage.
bool add_missing_copies(const Context& context, const CheckpointId& id, PartSurvey parts);

/// Collective. What the transfers bring to this disk. Throws Damage.
std::uint64_t arriving_bytes(const Context& context, const PartSurvey& parts,
                             std::span<const Transfer> transfers);

/// Collective. The files must leave as much room as they take. Throws Damage.
bool have_room(const Context& context, const PartSurvey& parts, std::span<const Transfer> transfers);

}  // namespace spikemux::checkpoint
