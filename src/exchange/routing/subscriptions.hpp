// Which sources' spikes a process wants, and which it passes on over each link of its plan.
#pragma once

#include <span>
#include <vector>

#include "exchange/group/member.hpp"
#include "exchange/routing/source_set.hpp"
#include "spikemux/placement.hpp"

namespace spikemux::routing {

/// One set for each origin of a transfer, or no sets if all is passed on.
using Filter = std::vector<SourceSet>;

struct Subscriptions {
  std::vector<SourceSet> wanted;             ///< By position: what to deliver of the blocks that come.
  std::vector<std::vector<Filter>> filters;  ///< By stage and send.
  std::size_t bytes() const;
};

/// Collective. Where at least `whole_share` of an origin's sources are wanted, its block is passed on whole.
Subscriptions subscribe(group::Member& member, const group::RoutePlan& plan, const Placement& placement,
                        std::span<const std::uint64_t> wanted, double whole_share);

}  // namespace spikemux::routing
