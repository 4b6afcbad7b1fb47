#include "exchange/routing/subscriptions.hpp"

#include <fmt/format.h>

#include <utility>

namespace spikemux::routing {
namespace {

constexpr group::StreamId stream = group::collective_stream(Channel::main);

/// Wishes travel against the plan, and each relay adds those of the processes beyond it to its own. Then
/// digests travel with the plan.
class Negotiation {
 public:
  Negotiation(group::Member& member, const Placement& placement, Needs& needs)
      : member_(member), layout_(member.layout()), placement_digest_(placement.digest()), needs_(needs) {}

  /// Returns the digest of each wish sent.
  std::vector<Digest> ask(const group::Stage& stage) {
    std::vector<Digest> digests;
    for (const group::Transfer& transfer : stage.receives) {
      const Bytes wish = encode(transfer.origins, needs_.of(transfer.origins));
      member_.send(stream, transfer.peer, wish);
      digests.push_back(checksum(wish));
    }
    return digests;
  }

  /// Appends a filter for each of the stage's sends, and returns the digest of each wish as understood here.
  std::vector<Digest> listen(const group::Stage& stage, std::vector<Filter>& filters) {
    std::vector<Bytes> wishes(stage.sends.size());
    member_.receive(stream, stage.sends, wishes);
    std::vector<Digest> digests;
    for (std::size_t i = 0; i < wishes.size(); ++i) {
      const group::Arc origins = stage.sends[i].origins;
      const std::vector<SourceSet> sets = decode(stage.sends[i], std::exchange(wishes[i], {}));
      digests.push_back(checksum(encode(origins, sets)));
      filters.push_back(needs_.grant(origins, sets));
    }
    return digests;
  }

  void compare(const group::Stage& stage, const std::vector<Digest>& asked,
               const std::vector<Digest>& understood) {
    for (std::size_t i = 0; i < understood.size(); ++i) {
      member_.send(stream, stage.sends[i].peer, bytes_of(understood[i]));
    }
    std::vector<Bytes> replies(asked.size());
    member_.receive(stream, stage.receives, replies);
    for (std::size_t i = 0; i < asked.size(); ++i) {
      if (ByteReader(replies[i]).get<Digest>() == asked[i]) continue;
      throw Error(
          fmt::format("ranks {} and {} disagree on a subscription", member_.rank(), stage.receives[i].peer));
    }
  }

 private:
  Bytes encode(group::Arc origins, std::span<const SourceSet> sets) const {
    Bytes wish;
    ByteWriter writer(wish);
    writer.put(placement_digest_);
    writer.put(origins);
    for (const SourceSet& set : sets) set.write(writer);
    return wish;
  }

  std::vector<SourceSet> decode(const group::Transfer& transfer, const Bytes& wish) const {
    ByteReader reader(wish);
    if (reader.get<Digest>() != placement_digest_ || reader.get<group::Arc>() != transfer.origins) {
      throw UsageError(
          fmt::format("ranks {} and {} place their sources differently", member_.rank(), transfer.peer));
    }
    std::vector<SourceSet> sets;
    sets.reserve(transfer.origins.count);
    for (std::uint32_t i = 0; i < transfer.origins.count; ++i) {
      sets.push_back(SourceSet::read(reader, needs_.sources_at(layout_.at(transfer.origins, i))));
    }
    return sets;
  }

  group::Member& member_;
  const group::Layout& layout_;
  Digest placement_digest_;
  Needs& needs_;
};

}  // namespace

std::vector<SourceSet> Needs::of(group::Arc origins) const {
  std::vector<SourceSet> sets(origins.count);
  for (std::uint32_t i = 0; i < origins.count; ++i) sets[i] = sets_[layout_.at(origins, i)];
  return sets;
}

Filter Needs::grant(group::Arc origins, std::span<const SourceSet> sets) {
  std::vector<SourceSet> passed(origins.count);
  for (std::uint32_t i = 0; i < origins.count; ++i) {
    const group::Position position = layout_.at(origins, i);
    sets_[position] = sets_[position].merged(sets[i], sources_at(position));
    passed[i] = sets[i].widened(slack_, sources_at(position));
  }
  return Filter(std::move(passed));
}

void Needs::drop_redundant(Rank rank, std::vector<SourceSet>& wanted) const {
  for (group::Position position = 0; position < wanted.size(); ++position) {
    if (position != layout_.position_of(rank) &&
        sets_[position].widened(slack_, sources_at(position)) == wanted[position]) {
      wanted[position] = SourceSet::all();
    }
  }
}

Subscriptions subscribe(group::Member& member, const group::RoutePlan& plan, const Placement& placement,
                        std::vector<SourceSet> wanted, double slack) {
  Subscriptions result{std::move(wanted), {}};
  result.filters.resize(plan.size());
  Needs needs(member.layout(), placement, result.wanted, slack);
  Negotiation negotiation(member, placement, needs);
  std::vector<std::vector<Digest>> asked(plan.size());
  std::vector<std::vector<Digest>> understood(plan.size());
  for (std::size_t i = plan.size(); i-- > 0;) {
    asked[i] = negotiation.ask(plan[i]);
    understood[i] = negotiation.listen(plan[i], result.filters[i]);
  }
  for (std::size_t i = 0; i < plan.size(); ++i) negotiation.compare(plan[i], asked[i], understood[i]);
  needs.drop_redundant(member.rank(), result.wanted);
  return result;
}

}  // namespace spikemux::routing
