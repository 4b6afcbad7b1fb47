#include "exchange/routing/stand_ins.hpp"

#include <fmt/format.h>

#include "exchange/routing/frames.hpp"
#include "exchange/routing/spike_router.hpp"

namespace spikemux {
namespace {

constexpr group::Incarnation stand_in_incarnation = 1;

}  // namespace

StandIns::Impl::Impl(Machines machines, Rank rank)
    : machines_(std::move(machines)), rank_(rank), layout_(machines_) {
  if (rank >= machines_.processes())
    throw UsageError(fmt::format("there is no rank {} among {} processes", rank, machines_.processes()));
}

void StandIns::Impl::serve(const group::RoutePlan& plan, const Placement& placement) {
  placement_ = placement;
  receives_.clear();
  for (const group::Stage& stage : plan) {
    receives_.insert(receives_.end(), stage.receives.begin(), stage.receives.end());
    for (const group::Transfer& transfer : stage.sends) links_.try_emplace(transfer.peer);
    for (const group::Transfer& transfer : stage.receives) links_.try_emplace(transfer.peer);
  }
  frames_.clear();
  prepared_bytes_ = released_step_ = 0;
}

void StandIns::Impl::prepare(Interval interval, std::span<const Spike> fired) {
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

  std::vector<routing::Key> scratch;
  Bytes block;
  for (const group::Transfer& transfer : receives_) {
    Bytes message(group::header_bytes);
    ByteWriter writer(message);
    routing::FrameHead(interval, {}).write(writer);
    writer.varint(0);
    writer.varint(transfer.origins.count);
    for (std::uint32_t i = 0; i < transfer.origins.count; ++i) {
      const Rank origin = layout_.rank_at(layout_.at(transfer.origins, i));
      const routing::Key limit = coder.limit(placement_->count_on(origin));
      routing::sort_keys(keys[origin], limit, scratch);
      routing::write_block(keys[origin], limit, block);
      writer.array(block);
    }
    prepared_bytes_ += message.size();
    frames_.push_back({interval.last, transfer.peer, std::move(message)});
  }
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

StandIns::StandIns(Machines machines, Rank rank) : impl_(std::make_unique<Impl>(std::move(machines), rank)) {}
StandIns::~StandIns() = default;

Transport& StandIns::transport() { return *impl_; }
void StandIns::prepare(Interval interval, std::span<const Spike> fired) { impl_->prepare(interval, fired); }
std::size_t StandIns::prepared_bytes() const { return impl_->prepared_bytes(); }
void StandIns::release(Step step) { impl_->release(step); }
Traffic StandIns::traffic() const { return impl_->traffic(); }

}  // namespace spikemux
