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
  /// Keeps the references. A block is passed on whole if only a `slack` of its sender's sources would be left
  /// out.
  Needs(const group::Layout& layout, Rank rank, const Placement& placement, std::vector<SourceSet> wanted,
        double slack)
      : layout_(layout),
        own_(layout.position_of(rank)),
        placement_(placement),
        wanted_(std::move(wanted)),
        slack_(slack) {}

  /// By stage, send and origin.
  using Wishes = std::vector<std::vector<std::vector<SourceSet>>>;

  std::vector<SourceSet> of(group::Arc origins) const;
  /// Takes on a peer's `wishes`, of which each of `origins` has one.
  void add(group::Arc origins, std::span<const SourceSet> wishes);
  /// What a peer that has the whole blocks passes on to this process, once all wishes are added.
  Filter filter_of_sender(group::Arc origins) const;
  Subscriptions settle(const group::RoutePlan& plan, Wishes wishes) const;
  std::uint32_t sources_at(group::Position position) const {
    return placement_.count_on(layout_.rank_at(position));
  }

 private:
  bool is_nearly(const SourceSet& offered, const SourceSet& wish, group::Position position) const;
  Filter filter_for(group::Arc origins, std::vector<SourceSet> wishes, bool has_whole_blocks) const;

  const group::Layout& layout_;
  group::Position own_;
  const Placement& placement_;
  std::vector<SourceSet> wanted_;
  std::vector<SourceSet> sets_ = wanted_;
  double slack_;
};

/// Collective. `wanted` and `slack` are as for Needs.
Subscriptions subscribe(group::Member& member, const group::Layout& layout, const group::RoutePlan& plan,
                        const Placement& placement, std::vector<SourceSet> wanted, double slack);

}  // namespace spikemux::routing
