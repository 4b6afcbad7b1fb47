// Moves the files of a chain apart if another list of machines, or a mending, has left them close together.
#pragma once

#include "checkpoint/recovery/part_survey.hpp"

namespace spikemux::checkpoint {

/// Collective. `links` are what mend_chain() has returned. It takes files from the machines of an earlier
/// list, so the marks must name today's. Returns the links that stay close, for lack of room. Throws Fault if
/// the list is not to blame.
std::vector<Link> spread_chain(const Context& context, const Chain& chain, std::vector<PartSurvey> links,
                               RunObserver& observer);

}  // namespace spikemux::checkpoint
