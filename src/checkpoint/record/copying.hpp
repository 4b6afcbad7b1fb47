// Copies steps of the record from one site's leader to another's, on record_channel.
#pragma once

#include "checkpoint/record/archive.hpp"

namespace spikemux::checkpoint {

/// Each piece becomes one segment in the receiver's `series`. Gives the bytes. Throws Damage.
std::uint64_t send_pieces(const Context& context, std::span<const StoredPiece> pieces, Rank receiver,
                          Series series);
/// For a receiver that is not the sender.
void receive_pieces(const Context& context, Rank sender, Series series);

}  // namespace spikemux::checkpoint
