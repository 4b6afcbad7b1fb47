#include "exchange/routing/subscriptions.hpp"

#include <fmt/format.h>

#include <utility>

#include "exchange/routing/stand_ins.hpp"

namespace spikemux::routing {
namespace {

constexpr group::StreamId stream = group::collective_stream(Channel::main);

std::vector<SourceSet> split_by_origin(std::span<const std::uint64_t> wanted, const Placement& placement,
                                       const group::Layout& layout) {
  std::vector<SourceSet> sets;
  sets.reserve(layout.size());
  for (group::Position position = 0; position < layout.size(); ++position) {
    const Rank rank = layout.rank_at(position);
    const std::uint32_t sources = placement.count_on(rank);
    SourceSet::Words bits = SourceSet::empty_bitmap(sources);
    for (std::uint32_t index = 0; index < sources; ++index) {
      const SourceId source = placement.source_at(rank, index);
      bits[index / SourceSet::word_bits] |= (wanted[source / 64] >> source % 64 & 1)
                                            << index % SourceSet::word_bits;
    }
    sets.emplace_back(std::move(bits), sources);
  }
  return sets;
}

/// Wishes travel against the plan, and each relay adds those of the processes beyond it to its own. Then
/// digests travel with the plan.
class Negotiation {
 public:
  Negotiation(group::Member& member, const Placement& placement, std::vector<SourceSet> wanted,
              double whole_share)
      : member_(member),
        layout_(member.layout()),
        placement_(placement),
        placement_digest_(placement.digest()),
        needed_(std::move(wanted)),
        whole_share_(whole_share) {}

  /// Returns the digest of each wish sent.
  std::vector<Digest> ask(const group::Stage& stage) {
    std::vector<Digest> digests;
    for (const group::Transfer& transfer : stage.receives) {
      const Bytes wish = encode(transfer.origins, [&](std::uint32_t i) -> const SourceSet& {
        return needed_[layout_.at(transfer.origins, i)];
      });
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
      Filter filter = decode(stage.sends[i], std::exchange(wishes[i], {}));
      digests.push_back(
          checksum(encode(origins, [&](std::uint32_t j) -> const SourceSet& { return filter[j]; })));
      filters.push_back(grant(origins, std::move(filter)));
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

  /// Where the sender leaves out all that this process does not want, there is nothing to check on arrival.
  void drop_redundant(std::vector<SourceSet>& wanted) const {
    for (group::Position position = 0; position < wanted.size(); ++position) {
      const bool is_own = position == layout_.position_of(member_.rank());
      if (!is_own && needed_[position] == wanted[position] &&
          !wanted[position].covers(whole_share_, sources_at(position))) {
        wanted[position] = SourceSet::all();
      }
    }
  }

 private:
  std::uint32_t sources_at(group::Position position) const {
    return placement_.count_on(layout_.rank_at(position));
  }

  template <class SetAt>
  Bytes encode(group::Arc origins, SetAt set_at) const {
    Bytes wish;
    ByteWriter writer(wish);
    writer.put(placement_digest_);
    writer.put(origins);
    for (std::uint32_t i = 0; i < origins.count; ++i) set_at(i).write(writer);
    return wish;
  }

  Filter decode(const group::Transfer& transfer, const Bytes& wish) const {
    ByteReader reader(wish);
    if (reader.get<Digest>() != placement_digest_ || reader.get<group::Arc>() != transfer.origins) {
      throw UsageError(
          fmt::format("ranks {} and {} place their sources differently", member_.rank(), transfer.peer));
    }
    Filter filter;
    filter.reserve(transfer.origins.count);
    for (std::uint32_t i = 0; i < transfer.origins.count; ++i) {
      filter.push_back(SourceSet::read(reader, sources_at(layout_.at(transfer.origins, i))));
    }
    return filter;
  }

  Filter grant(group::Arc origins, Filter filter) {
    for (std::uint32_t i = 0; i < origins.count; ++i) {
      const group::Position position = layout_.at(origins, i);
      needed_[position] = needed_[position].merged(filter[i], sources_at(position));
      if (filter[i].covers(whole_share_, sources_at(position))) filter[i] = SourceSet::all();
    }
    if (std::all_of(filter.begin(), filter.end(), [](const SourceSet& set) { return set.is_all(); }))
      return {};
    return filter;
  }

  group::Member& member_;
  const group::Layout& layout_;
  const Placement& placement_;
  Digest placement_digest_;
  std::vector<SourceSet> needed_;  // here or beyond, by position
  double whole_share_;
};

}  // namespace

std::size_t Subscriptions::bytes() const {
  std::size_t total = 0;
  const auto add = [&](const std::vector<SourceSet>& sets) {
    for (const SourceSet& set : sets) total += set.bytes();
  };
  add(wanted);
  for (const std::vector<Filter>& stage : filters) std::for_each(stage.begin(), stage.end(), add);
  return total;
}

Subscriptions subscribe(group::Member& member, const group::RoutePlan& plan, const Placement& placement,
                        std::span<const std::uint64_t> wanted, double whole_share) {
  if (wanted.size() * 64 < placement.sources()) {
    throw UsageError(fmt::format("a subscription needs a bit for each of {} sources", placement.sources()));
  }
  Subscriptions result{split_by_origin(wanted, placement, member.layout()), {}};
  result.filters.resize(plan.size());
  if (StandIns* const stand_ins = member.options().stand_ins) {
    stand_ins->impl().serve(plan, placement);
    for (std::size_t i = 0; i < plan.size(); ++i) result.filters[i].resize(plan[i].sends.size());
    return result;
  }
  Negotiation negotiation(member, placement, result.wanted, whole_share);
  std::vector<std::vector<Digest>> asked(plan.size());
  std::vector<std::vector<Digest>> understood(plan.size());
  for (std::size_t i = plan.size(); i-- > 0;) {
    asked[i] = negotiation.ask(plan[i]);
    understood[i] = negotiation.listen(plan[i], result.filters[i]);
  }
  for (std::size_t i = 0; i < plan.size(); ++i) negotiation.compare(plan[i], asked[i], understood[i]);
  negotiation.drop_redundant(result.wanted);
  return result;
}

}  // namespace spikemux::routing
