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
  Negotiation(group::Member& member, const group::Layout& layout, const Placement& placement, Needs& needs)
      : member_(member), layout_(layout), placement_digest_(placement.digest()), needs_(needs) {}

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

  /// Appends the wishes for each of the stage's sends, and returns the digest of each wish as understood
  /// here.
  std::vector<Digest> listen(const group::Stage& stage, std::vector<std::vector<SourceSet>>& heard) {
    std::vector<Bytes> wishes(stage.sends.size());
    member_.receive(stream, stage.sends, wishes);
    std::vector<Digest> digests;
    for (std::size_t i = 0; i < wishes.size(); ++i) {
      const group::Arc origins = stage.sends[i].origins;
      const std::vector<SourceSet>& sets =
          heard.emplace_back(decode(stage.sends[i], std::exchange(wishes[i], {})));
      digests.push_back(checksum(encode(origins, sets)));
      needs_.add(origins, sets);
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

void Needs::add(group::Arc origins, std::span<const SourceSet> wishes) {
  for (std::uint32_t i = 0; i < origins.count; ++i) {
    const group::Position position = layout_.at(origins, i);
    sets_[position] = sets_[position].merged(wishes[i], sources_at(position));
  }
}

bool Needs::is_nearly(const SourceSet& offered, const SourceSet& wish, group::Position position) const {
  const std::uint32_t sources = sources_at(position);
  const auto wished = static_cast<double>(wish.count(sources));
  // What passes of a block that is already cut adds up from relay to relay, so it gets less slack.
  constexpr double part_if_cut = 0.3;
  return sources - wished <= slack_ * sources ||
         static_cast<double>(offered.count(sources)) - wished <= part_if_cut * slack_ * sources;
}

Filter Needs::filter_for(group::Arc origins, std::vector<SourceSet> wishes, bool has_whole_blocks) const {
  const SourceSet all = SourceSet::all();
  bool passes_all = true;
  for (std::uint32_t i = 0; i < origins.count; ++i) {
    const group::Position position = layout_.at(origins, i);
    const bool is_relayed = !has_whole_blocks && position != own_;
    // Neighbours mostly want the same runs, so whoever leaves out the rest first does so for all.
    const bool comes_cut = is_relayed && wishes[i].is_runs();
    if (is_nearly(comes_cut ? sets_[position] : all, wishes[i], position)) wishes[i] = all;
    const bool never_comes = is_relayed && sets_[position].is_none();
    passes_all = passes_all && (never_comes || wishes[i].is_all());
  }
  return passes_all ? Filter() : Filter(std::move(wishes));
}

Filter Needs::filter_of_sender(group::Arc origins) const { return filter_for(origins, of(origins), true); }

Subscriptions Needs::settle(const group::RoutePlan& plan, Wishes wishes) const {
  Subscriptions result{wanted_, std::vector<std::vector<Filter>>(plan.size())};
  for (std::size_t stage = 0; stage < plan.size(); ++stage) {
    for (std::size_t i = 0; i < plan[stage].sends.size(); ++i)
      result.filters[stage].push_back(
          filter_for(plan[stage].sends[i].origins, std::move(wishes[stage][i]), false));
  }
  // Where the sender leaves out all that this process does not want, there is nothing to check on arrival.
  std::vector<SourceSet>& wanted = result.wanted;
  for (group::Position position = 0; position < wanted.size(); ++position) {
    const bool comes_exactly =
        wanted[position].is_runs() ? slack_ == 0 : !is_nearly(SourceSet::all(), wanted[position], position);
    if (position != own_ && sets_[position] == wanted[position] && comes_exactly)
      wanted[position] = SourceSet::all();
  }
  return result;
}

Subscriptions subscribe(group::Member& member, const group::Layout& layout, const group::RoutePlan& plan,
                        const Placement& placement, std::vector<SourceSet> wanted, double slack) {
  Needs::Wishes wishes(plan.size());
  Needs needs(layout, member.rank(), placement, std::move(wanted), slack);
  Negotiation negotiation(member, layout, placement, needs);
  std::vector<std::vector<Digest>> asked(plan.size());
  std::vector<std::vector<Digest>> understood(plan.size());
  for (std::size_t i = plan.size(); i-- > 0;) {
    asked[i] = negotiation.ask(plan[i]);
    understood[i] = negotiation.listen(plan[i], wishes[i]);
  }
  for (std::size_t i = 0; i < plan.size(); ++i) negotiation.compare(plan[i], asked[i], understood[i]);
  return needs.settle(plan, std::move(wishes));
}

}  // namespace spikemux::routing
