#include "exchange/routing/stand_ins.hpp"

#include <fmt/format.h>

#include "exchange/routing/frames.hpp"
#include "exchange/routing/spike_router.hpp"

namespace spikemux {
namespace {

constexpr group::Incarnation stand_in_incarnation = 1;

}  // namespace

StandIns::Impl::Impl(Machines machines, Rank rank, Wishes wishes)
    : machines_(std::move(machines)), rank_(rank), wishes_(std::move(wishes)), layout_(machines_) {
  if (rank >= machines_.processes())
    throw UsageError(fmt::format("there is no rank {} among {} processes", rank, machines_.processes()));
}

routing::Subscriptions StandIns::Impl::serve(const group::Layout& layout, const PlanOf& plan_of,
                                             const Placement& placement,
                                             std::vector<routing::SourceSet> wanted, double slack) {
  layout_ = layout;
  placement_ = placement;
  const group::RoutePlan plan = plan_of(rank_);
  routing::Needs needs(layout, rank_, placement, std::move(wanted), slack);
  routing::Needs::Wishes wishes;
  for (const group::Stage& stage : plan) {
    wishes.emplace_back();
    for (const auto [peer, origins] : stage.sends) {
      links_.try_emplace(peer);
      std::vector<SourceRange> ranges;
      add_wishes(peer, layout.rank_at(origins.first), plan_of, ranges);
      ranges = routing::union_of(std::move(ranges));
      if (!ranges.empty() && ranges.back().end > placement.sources())
        throw UsageError(
            fmt::format("a stand-in wishes for sources beyond the last of {}", placement.sources()));
      wishes.back().push_back(routing::Wish{.ranges = ranges}.by_origin(origins, placement, layout));
      needs.add(origins, wishes.back().back());
    }
  }
  receives_.clear();
  std::vector<SourceRange> reaching;
  for (const group::Stage& stage : plan) {
    for (const group::Transfer& transfer : stage.receives) {
      links_.try_emplace(transfer.peer);
      receives_.emplace_back(transfer, needs.filter_of_sender(transfer.origins));
      receives_.back().second.for_each(
          0, transfer.origins.count, [&](std::uint32_t i, const routing::SourceSet&) {
            const Rank origin = layout.rank_at(layout.at(transfer.origins, i));
            if (const std::uint32_t count = placement.count_on(origin); count > 0)
              reaching.push_back(
                  {placement.source_at(origin, 0), placement.source_at(origin, count - 1) + 1});
          });
    }
  }
  reaching_ = routing::union_of(std::move(reaching));
  frames_.clear();
  own_.clear();
  prepared_bytes_ = released_step_ = 0;
  return needs.settle(plan, std::move(wishes));
}

// A transfer's origins stay together on all further ones, so one of them stands for all.
void StandIns::Impl::add_wishes(Rank rank, Rank origin, const PlanOf& plan_of,
                                std::vector<SourceRange>& ranges) const {
  if (!wishes_) return ranges.push_back({0, static_cast<SourceId>(placement_->sources())});
  std::ranges::copy(wishes_(rank), std::back_inserter(ranges));
  for (const group::Stage& stage : plan_of(rank)) {
    for (const group::Transfer& transfer : stage.sends) {
      if (layout_.contains(transfer.origins, origin)) add_wishes(transfer.peer, origin, plan_of, ranges);
    }
  }
}

bool StandIns::Impl::may_reach(SourceRange sources) const {
  const auto next = std::ranges::upper_bound(reaching_, sources.first, {}, &SourceRange::end);
  return next != reaching_.end() && next->first < sources.end;
}

void StandIns::Impl::prepare(Interval interval, std::span<const Spike> fired, bool replaces_own) {
  if (!placement_) throw UsageError("stand-ins need connect() first, and do not go with Compression::off");
  check_interval(interval);
  const routing::KeyCoder coder(interval);
  std::vector<std::vector<routing::Key>> keys(layout_.size());  // by rank
  for (const Spike spike : fired) {
    if (spike.source >= placement_->sources() || spike.step < interval.first || spike.step > interval.last) {
      throw UsageError(fmt::format("source {} cannot fire at step {} of the interval {} to {}", spike.source,
                                   spike.step, interval.first, interval.last));
    }
    keys[placement_->rank_of(spike.source)].push_back(
        coder.key(placement_->index_of(spike.source), spike.step));
  }

  if (replaces_own) {
    std::ranges::copy_if(fired, std::back_inserter(own_[interval.last]),
                         [&](Spike spike) { return placement_->rank_of(spike.source) == rank_; });
  }

  std::vector<routing::Key> scratch;
  Bytes block;
  routing::BlockFilter block_filter;
  for (const auto& [transfer, filter] : receives_) {
    Bytes message(group::header_bytes);
    ByteWriter writer(message);
    routing::FrameHead(interval, {}).write(writer);
    routing::ArcWriter blocks(message, 0, transfer.origins.count);
    filter.for_each(0, transfer.origins.count,
                    [&, origins = transfer.origins](std::uint32_t i, const routing::SourceSet& set) {
                      const Rank origin = layout_.rank_at(layout_.at(origins, i));
                      const std::uint32_t sources = placement_->count_on(origin);
                      routing::sort_keys(keys[origin], coder.limit(sources), scratch);
                      routing::write_block(keys[origin], coder.limit(sources), block);
                      blocks.add(i, block_filter.select(block, coder, sources, set));
                    });
    blocks.finish();
    prepared_bytes_ += message.size();
    frames_.push_back({interval.last, transfer.peer, std::move(message)});
  }
}

std::span<const Spike> StandIns::Impl::in_place_of(Interval interval, std::span<const Spike> fired) {
  own_.erase(own_.begin(), own_.lower_bound(interval.last));
  const auto found = own_.find(interval.last);
  return found != own_.end() ? found->second : fired;
}

void StandIns::Impl::send(Rank to, std::span<const ByteView> parts) {
  std::memcpy(static_cast<void*>(&heard_), parts.front().data(), group::header_bytes);
  if (heard_.kind > group::Kind::last_fragment || heard_.stream != group::spike_stream) return;
  PeerStream& link = links_.at(to);
  link.received = heard_.sequence + 1;
  link.owes_ack = true;
}

void StandIns::Impl::poll(Receiver& receiver) {
  for (auto& [peer, link] : links_) {
    if (!std::exchange(link.is_up, true)) bring_up(peer, receiver);
    if (!std::exchange(link.owes_ack, false)) continue;
    Bytes ack(group::header_bytes);
    deliver(peer, group::Kind::ack, ack, receiver);
  }
  for (; !frames_.empty() && frames_.front().last_step <= released_step_; frames_.pop_front()) {
    Frame& frame = frames_.front();
    deliver(frame.from, group::Kind::last_fragment, frame.message, receiver);
    ++links_.at(frame.from).sent;
    ++traffic_.messages_sent;
    traffic_.bytes_sent += frame.message.size();
    prepared_bytes_ -= frame.message.size();
  }
}

void StandIns::Impl::wait(Duration /*limit*/, bool /*spin*/) {
  throw UsageError("the rank waits for a message that its stand-ins were not given");
}

void StandIns::Impl::bring_up(Rank peer, Receiver& receiver) {
  receiver.on_link(peer);  // The rank greets, which tells its epoch and incarnation.
  Bytes hello(group::header_bytes);
  ByteWriter(hello).put(group::Hello{.joined = heard_.epoch, .holds = heard_.from});
  deliver(peer, group::Kind::hello, hello, receiver);
}

void StandIns::Impl::deliver(Rank from, group::Kind kind, Bytes& message, Receiver& receiver) {
  const PeerStream& link = links_.at(from);
  group::Header header{.run = heard_.run,
                       .epoch = heard_.epoch,
                       .from = stand_in_incarnation,
                       .to = heard_.from,
                       .sequence = link.sent,
                       .expected = link.received,
                       .kind = kind,
                       .stream = group::spike_stream};
  std::ranges::copy(group::seal(header, ByteView(message).subspan(group::header_bytes), from, rank_),
                    message.begin());
  receiver.on_message(from, message);
}

StandIns::StandIns(Machines machines, Rank rank, Wishes wishes)
    : impl_(std::make_unique<Impl>(std::move(machines), rank, std::move(wishes))) {}
StandIns::~StandIns() = default;

Transport& StandIns::transport() { return *impl_; }
bool StandIns::may_reach(SourceRange sources) const { return impl_->may_reach(sources); }
void StandIns::prepare(Interval interval, std::span<const Spike> fired, bool replaces_own) {
  impl_->prepare(interval, fired, replaces_own);
}
std::size_t StandIns::prepared_bytes() const { return impl_->prepared_bytes(); }
void StandIns::release(Step step) { impl_->release(step); }
Traffic StandIns::traffic() const { return impl_->traffic(); }

}  // namespace spikemux
