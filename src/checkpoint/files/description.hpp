// What a sealed file says of itself: a part that its kind fixes, and then tagged fields.
#pragma once

#include "checkpoint/files/chain.hpp"
#include "checkpoint/files/record_facts.hpp"
#include "checkpoint/files/whereabouts.hpp"
#include "spikemux/origin.hpp"

namespace spikemux::checkpoint {

struct Description {
  Bytes fixed;
  StoredRun run = {};            ///< Its digest is in `fixed`, where every version of the format has it.
  Chain chain = {};              ///< Of a part.
  Whereabouts whereabouts = {};  ///< Of a mark.
  std::optional<RecordFacts> record = {};  ///< Likewise.
};

Bytes encode_description(ByteView fixed, const StoredRun& run, const Chain& chain = {},
                         const Whereabouts& whereabouts = {});
void add_field(Bytes& description, const RecordFacts& facts);
/// Makes releases up to 0.9.0 refuse a part, since they would take the simulator's brief items for damaged.
void mark_as_brief(Bytes& description);
/// Throws FormatError, or InputError if `file` has a field that must not be skipped and is not known.
Description decode_description(ByteView bytes, const Path& file);

}  // namespace spikemux::checkpoint
