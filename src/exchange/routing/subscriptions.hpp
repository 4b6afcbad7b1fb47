// Which sources' spikes a process wants, and which it passes on over each link of its plan.
#pragma once

#include <span>
#include <vector>

#include "exchange/group/member.hpp"
#include "exchange/routing/filter.hpp"

namespace spikemux::routing {

struct Subscriptions {
  std::vector<SourceSet> wanted;             ///< By position: what to deliver of the blocks that come.
  std::vector<std::vector<Filter>> filters;  ///< By stage and send.
};

/// By position: the sources that a process needs for itself, or for those that it relays to.
class Needs {
 public:
  /// Keeps the references. Its filters have that `slack`.
  Needs(const group::Layout& layout, const Placement& placement, std::vector<SourceSet> wanted, double slack)
      : layout_(layout), placement_(placement), sets_(std::move(wanted)), slack_(slack) {}

  std::vector<SourceSet> of(group::Arc origins) const;
  /// Takes on a peer's needs, of which each of `origins` has a set. Returns what to pass on to it.
  Filter grant(group::Arc origins, std::span<const SourceSet> sets);
  /// Where the sender leaves out all that the rank has not `wanted`, there is nothing to check on arrival.
  void drop_redundant(Rank rank, std::vector<SourceSet>& wanted) const;
  std::uint32_t sources_at(group::Position position) const {
    return placement_.count_on(layout_.rank_at(position));
  }

 private:
  const group::Layout& layout_;
  const Placement& placement_;
  std::vector<SourceSet> sets_;
  double slack_;
};

/// Collective. `wanted` is by position, and the filters have that `slack`.
Subscriptions subscribe(group::Member& member, const group::RoutePlan& plan, const Placement& placement,
                        std::vector<SourceSet> wanted, double slack);

}  // namespace spikemux::routing
