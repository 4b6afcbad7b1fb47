// A part that passes a tight disk needs three files, and any two of them may lie in one rack. So may a part's
// usual place and a substitute. That looks just like what a changed list leaves, with which a run goes on.
// These notes tell the two apart.
#pragma once

#include "checkpoint/recovery/part_survey.hpp"

namespace spikemux::checkpoint {

/// For a site's leader. Durable on return.
void note_as_apart(const Context& context, const Link& link, std::span<const Rank> parts);

/// Collective. Throws Fault on all processes if a part is close, though it has a note for this many sites.
void require_noted_parts_apart(const Context& context, const Chain& chain, std::span<const PartSurvey> links);

}  // namespace spikemux::checkpoint
