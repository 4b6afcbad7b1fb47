// Gives each part of a chain's links its second file back.
//
// Whole files are copied, in the layout in which they were written. So a lost disk costs only its own share
// of the copying, and the run replaces those links in their turn.
#pragma once

#include "checkpoint/recovery/part_survey.hpp"

namespace spikemux::checkpoint {

/// Collective. `links` are the surveys of the chain's. The files are checked and copied while `replay` runs,
/// which may use Channel::main. Each folder's leader must have seen to its mark. Returns the surveys with the
/// new places. `former_sites` is the number of sites in the run's newest mark, or 0 on a process that does
/// not have it. Throws Damage.
std::vector<PartSurvey> mend_chain(const Context& context, const Chain& chain,
                                   std::span<const PartSurvey> links, Machine former_sites,
                                   const std::function<void(const LinkFiles&)>& replay);

}  // namespace spikemux::checkpoint
