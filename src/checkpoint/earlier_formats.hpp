// What sets versions 1 to 4 of the stored formats apart. Each function gives what version 5 would have
// stored, and has to infer what those did not.
#pragma once

#include "checkpoint/epoch/mark.hpp"
#include "checkpoint/files/item_index.hpp"
#include "checkpoint/recovery/recovery.hpp"

namespace spikemux::checkpoint::earlier {

inline constexpr std::uint32_t last_version = 4;

/// Their descriptions have no tagged fields.
inline Description description(Bytes bytes) { return {std::move(bytes), {.is_named = false}}; }

std::vector<ItemEntry> read_index_of_version_one(ByteReader& input);

/// `input` has passed the mark's name. `segments` are those beside it.
MarkContent read_mark(const SealedFile& file, ByteReader& input, const Mark& mark,
                      std::span<const SegmentId> segments);
/// For a mark that has only its name: one of version 1, and likewise a damaged one.
MarkContent content_of_bare_mark(const Mark& mark, std::span<const SegmentId> segments);

/// A branch's first step was only mixed into the digest of its files. Gives `origin` with the step, at most
/// `highest`, that makes `stored` of `model`.
std::optional<Origin> origin_in_digest(Digest stored, Digest model, Origin origin, Step highest);

/// Counts had no digest of the samples. On all processes if any lacks it, once the mark lists the record.
void take_sample_digests_from_record(const Context& context, StartingPoint& start);

/// Up to 0.6.0, a mark named only the pairs of sites that an eviction had made neighbours. This reads one.
void read_neighbours(ByteReader& input, Whereabouts& whereabouts);

}  // namespace spikemux::checkpoint::earlier
