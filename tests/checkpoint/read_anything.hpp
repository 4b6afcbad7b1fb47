// Feeds arbitrary bytes to the readers of stored files.
#pragma once

#include <optional>

#include "checkpoint/files/names.hpp"

namespace spikemux::test {

/// All that the file holds, or nothing if a reader refused it.
std::optional<Bytes> read_as_part(ByteView file);
std::optional<Bytes> read_as_segment(ByteView file, checkpoint::SegmentId id);

/// Tries the bytes as a name and as each kind of file, also with the checksums put right so that they reach
/// the parsers. Returns how many of these ways accepted them. Aborts if spikes come out of order.
int read_anything(ByteView input);

}  // namespace spikemux::test
