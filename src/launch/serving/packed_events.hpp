// The events of an advance as answers.log has them: about 2 bytes for a spike, where the script gets up
// to 24.
#pragma once

#include "spikemux/bytes.hpp"
#include "spikemux/types.hpp"

namespace spikemux::launch {

/// Of a body that Outbound::gather_events() has made.
void pack_events(ByteView events, ByteWriter& out);
/// Spikes and summaries come back by step and neuron. Their order differs between layouts anyway.
Bytes unpack_events(ByteReader in);
inline Step last_step_of_packed(ByteReader in) { return static_cast<Step>(in.varint()); }

}  // namespace spikemux::launch
