// Gives each part of a chain's links its second file back.
//
// Whole files are copied, in the layout in which they were written. So a lost disk costs only its own share
// of the copying, and the run replaces those links in their turn.
#pragma once

#include "checkpoint/recovery/part_transfer.hpp"
#include "checkpoint/recovery/side_jobs.hpp"

namespace spikemux::checkpoint {

struct MendedChain {
  std::vector<PartSurvey> links;  ///< With the new places.
  std::vector<Places> pairs;      ///< By link, or empty. A part that has reached these needs no other site.
};

/// Collective. `links` are the surveys of the chain's. The `jobs` check and copy the files while `replay` and
/// then `meanwhile` run, which may use Channel::main. It joins all `jobs`. Each folder's leader must have
/// seen to its mark. `former_sites` is the number of sites in the run's newest mark, or 0 on a process that
/// does not have it. Throws Damage.
MendedChain mend_chain(const Context& context, SideJobs& jobs, const Chain& chain,
                       std::span<const PartSurvey> links, Machine former_sites,
                       const std::function<void(const LinkFiles&)>& replay,
                       const std::function<void()>& meanwhile);

}  // namespace spikemux::checkpoint
