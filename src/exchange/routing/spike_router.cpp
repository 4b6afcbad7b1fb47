#include "exchange/routing/spike_router.hpp"

#include <fmt/format.h>

#include "exchange/routing/frames.hpp"
#include "exchange/routing/leftovers.hpp"
#include "exchange/routing/stand_ins.hpp"

namespace spikemux {
namespace {

/// Up to here a relay would save no message worth its delay.
constexpr Rank most_direct_processes = 4;
/// Cutting a block for each link costs more than a third of its bytes does.
constexpr double relay_slack = 1.0 / 3;

bool is_direct(const group::Member& member) {
  const Routing routing = member.options().routing;
  return routing == Routing::direct ||
         (routing == Routing::automatic && member.layout().size() <= most_direct_processes);
}

group::RoutePlan make_plan(const group::Layout& layout, Rank rank, bool direct,
                           const group::RouteShape& shape) {
  return direct ? layout.direct(rank) : layout.routed(rank, shape);
}

}  // namespace

void check_interval(Interval interval) {
  if (interval.first == 0 || interval.last < interval.first || interval.last > max_step) {
    throw UsageError(fmt::format("steps {} to {} are no interval", interval.first, interval.last));
  }
}

class SpikeRouter::Impl final : group::Round::Content {
 public:
  Impl(Communicator& communicator, Placement placement, const group::RouteShape& shape)
      : communicator_(communicator),
        member_(communicator.impl().member),
        open_exchange_(communicator.impl().open_exchange),
        scheduler_(communicator.scheduler()),
        shape_(shape),
        layout_(communicator.machines(), shape.hubs.empty() ? placement.groups() : 1),
        plan_(make_plan(layout_, member_.rank(), is_direct(member_), shape)),
        frames_(layout_, member_.rank(), std::move(placement)),
        round_(member_, group::spike_stream, plan_),
        post_(member_, group::spike_stream,
              make_plan(member_.layout(), member_.rank(), member_.options().routing != Routing::routed,
                        shape)) {}

  bool is_under_way() const { return number_ != 0 && open_exchange_ == number_ && epoch_ == member_.check(); }

  void relay_during(const std::function<void()>& collective) {
    if (!is_under_way()) return collective();
    bool is_spoilt = false;
    const group::Member::FrameRelay frame_relay = {
        [&] { return is_spoilt ? std::span<const group::Transfer>() : under_way_->missing(); },
        [&] {
          try {
            relay(false);
          } catch (const Error&) {  // The collective meets those that matter.
            is_spoilt = true;
          }
        }};
    member_.set_frame_relay(&frame_relay);
    const std::unique_ptr<group::Member, void (*)(group::Member*)> unset(
        &member_, [](group::Member* member) { member->set_frame_relay(nullptr); });
    collective();
  }

  void connect() {
    if (member_.options().stand_ins != nullptr) return;  // They play one exchange, and count nothing.
    number_ = ++communicator_.impl().connects;
    open_exchange_ = 0;
    routing::drop_leftover_frames(communicator_);
  }

  void subscribe(const routing::Wish& wish) {
    subscribed_in_ = 0;
    const Epoch epoch = member_.check();
    const Placement& placement = frames_.placement();
    const double slack = is_direct(member_) ? 0 : relay_slack;
    std::vector<routing::SourceSet> wanted = wish.by_origin({0, layout_.size()}, placement, layout_);
    const auto plan_of = [&](Rank rank) { return make_plan(layout_, rank, is_direct(member_), shape_); };
    StandIns* const stand_ins = member_.options().stand_ins;
    routing::Subscriptions agreed =
        stand_ins != nullptr
            ? stand_ins->impl().serve(layout_, plan_of, placement, std::move(wanted), slack)
            : routing::subscribe(member_, layout_, plan_, placement, std::move(wanted), slack);
    frames_.want(std::move(agreed.wanted));
    filters_ = std::move(agreed.filters);
    subscribed_in_ = epoch;
  }

  void begin(Interval interval, std::span<const Spike> fired, Ballot ballot) {
    const TimePoint start = open(interval, ballot, nullptr);
    if (subscribed_in_ != epoch_) throw UsageError("spikes are exchanged before subscribing in this epoch");
    StandIns* const stand_ins = member_.options().stand_ins;
    frames_.begin(interval, stand_ins != nullptr ? stand_ins->impl().in_place_of(interval, fired) : fired);
    under_way_ = &round_;
    round_.begin(*this);
    pause(start);
  }

  void begin_addressed(Interval interval, const std::vector<Bytes>& outgoing, Ballot ballot,
                       std::vector<Bytes>& incoming) {
    const Rank size = member_.layout().size();
    if (outgoing.size() != size) throw UsageError("an addressed exchange needs one frame for each rank");
    const TimePoint start = open(interval, ballot, &incoming);
    parcels_.clear();
    for (Rank to = 0; to < size; ++to) {
      if (!outgoing[to].empty()) parcels_.push_back({member_.rank(), to, outgoing[to]});
    }
    under_way_ = &post_.begin(parcels_, head_);
    pause(start);
  }

  void relay(bool wait) {
    if (is_complete()) return;
    if (open_exchange_ != number_)
      throw UsageError("a join(), or another Exchange's connect(), has ended this exchange");
    const TimePoint asked = wait ? now() : TimePoint();
    if (!under_way_->look(wait)) return;
    const TimePoint start = now();
    if (wait) times_.waiting += start - asked;
    under_way_->relay();
    for (std::size_t stage = 0; stage < plan_.size() && !is_complete(); ++stage) {
      if (may_spread_early(stage)) spread(stage);
    }
    pause(start);
  }

  bool is_complete() const { return under_way_->is_complete(); }
  Ballot tally() const { return head_.tally(); }
  TimePoint now() const { return scheduler_.now(); }

  void close() {
    const TimePoint start = scheduler_.now();
    communicator_.barrier(Channel::main);
    member_.set_done_step(epoch_, last_step_);
    times_.waiting += scheduler_.now() - start;
  }

  const routing::Frames& frames() const { return frames_; }
  RouterTimes times() const { return times_; }
  std::size_t table_bytes() const {
    std::size_t total = frames_.table_bytes();
    for (const std::vector<routing::Filter>& stage : filters_) {
      for (const routing::Filter& filter : stage) total += filter.bytes();
    }
    return total;
  }
  std::size_t buffer_bytes() const { return buffer_bytes_; }

 private:
  struct Cursor {
    std::size_t arcs = 0;  ///< Of frames_.arrived().
    Rank origins = 0;
    std::size_t bytes = 0;
  };

  TimePoint open(Interval interval, Ballot ballot, std::vector<Bytes>* incoming) {
    check_interval(interval);
    const Epoch epoch = member_.check();
    if (std::uint32_t none = 0; !open_exchange_.compare_exchange_strong(none, number_))
      throw UsageError("an exchange must end before another Exchange of its communicator begins one");
    if (std::exchange(epoch_, epoch) != epoch) member_.set_done_step(epoch, interval.first - 1);
    interval_ = interval;
    head_ = routing::FrameHead(interval, ballot, number_);
    incoming_ = incoming;
    read_ = {};
    spread_.assign(plan_.size(), {});
    return now();
  }

  /// Ends a stretch of work on the exchange, and with the last one the exchange.
  void pause(TimePoint start) {
    if (is_complete()) {
      if (incoming_ != nullptr) hand_out_parcels();
      end(interval_);
    }
    times_.busy += now() - start;
  }

  void hand_out_parcels() {
    incoming_->resize(member_.layout().size());
    for (Bytes& bytes : *incoming_) bytes.clear();
    for (const group::Addressed& parcel : parcels_) {
      (*incoming_)[parcel.from].assign(parcel.bytes.begin(), parcel.bytes.end());
    }
  }

  // Every process has sent its frame for `interval`, so all have received the one before.
  void end(Interval interval) {
    open_exchange_ = 0;
    member_.set_done_step(epoch_, interval.first - 1);
    last_step_ = interval.last;
    const std::size_t held_bytes =
        incoming_ != nullptr ? post_.buffer_bytes() : round_.buffer_bytes() + frames_.buffer_bytes();
    buffer_bytes_ = std::max(buffer_bytes_, held_bytes);
  }

  bool may_spread_early(std::size_t stage) const {
    const Cursor& spread = spread_[stage];
    const std::optional<Rank>& origins = plan_[stage].early_origins;
    return origins && read_.origins - spread.origins >= *origins &&
           read_.bytes - spread.bytes > shape_.most_held_bytes;
  }

  /// Sends the stage's peers what has come since the last call.
  void spread(std::size_t stage) {
    const std::span<const group::Arc> news = frames_.arrived().subspan(spread_[stage].arcs);
    const std::vector<group::Transfer>& sends = plan_[stage].sends;
    for (std::size_t i = 0; i < sends.size(); ++i) {
      const ByteView frame = frames_.write(head_, sends[i].origins, news, filters_[stage][i]);
      if (!frame.empty()) member_.send(group::spike_stream, sends[i].peer, frame);
    }
    spread_[stage] = {frames_.arrived().size(), read_.origins, read_.bytes};
  }

  void send(std::size_t stage) override {
    if (plan_[stage].early_origins) return spread(stage);
    const std::vector<group::Transfer>& sends = plan_[stage].sends;
    const std::vector<routing::Filter>& filters = filters_[stage];
    ByteView frame;
    for (std::size_t i = 0; i < sends.size(); ++i) {
      const bool as_before = i > 0 && filters[i].passes_all() && filters[i - 1].passes_all() &&
                             sends[i].origins == sends[i - 1].origins;
      if (!as_before) frame = frames_.write(head_, sends[i].origins, {&sends[i].origins, 1}, filters[i]);
      member_.send(group::spike_stream, sends[i].peer, frame);
    }
  }

  std::uint32_t read(const group::Transfer& transfer, ByteView frame) override {
    const std::uint32_t origins = frames_.read(transfer, frame, head_);
    read_.origins += origins;
    read_.bytes += frame.size();
    return origins;
  }

  Communicator& communicator_;
  group::Member& member_;
  std::atomic<std::uint32_t>& open_exchange_;
  Scheduler& scheduler_;
  group::RouteShape shape_;
  group::Layout layout_;
  group::RoutePlan plan_;
  routing::Frames frames_;
  group::Round round_;
  group::ParcelPost post_;
  std::vector<std::vector<routing::Filter>> filters_;  // by stage and send
  Epoch subscribed_in_ = 0;
  std::uint32_t number_ = 0;  // from connect()
  std::vector<group::Addressed> parcels_;
  Epoch epoch_ = 0;
  Step last_step_ = 0;
  RouterTimes times_;
  std::size_t buffer_bytes_ = 0;

  // The state of the exchange under way.
  group::Round* under_way_ = &round_;
  Interval interval_;
  Cursor read_;
  std::vector<Cursor> spread_;  // by stage
  routing::FrameHead head_{{}, {}};
  std::vector<Bytes>* incoming_ = nullptr;  // if it is addressed
};

SpikeRouter::SpikeRouter(Communicator& communicator, Placement placement, const group::RouteShape& shape)
    : impl_(std::make_unique<Impl>(communicator, std::move(placement), shape)) {}

SpikeRouter::~SpikeRouter() = default;

bool SpikeRouter::is_under_way() const { return impl_->is_under_way(); }
void SpikeRouter::relay_during(const std::function<void()>& collective) { impl_->relay_during(collective); }
void SpikeRouter::connect() { impl_->connect(); }
void SpikeRouter::subscribe(const routing::Wish& wish) { impl_->subscribe(wish); }

void SpikeRouter::begin(Interval interval, std::span<const Spike> fired, Ballot ballot) {
  impl_->begin(interval, fired, ballot);
}

void SpikeRouter::begin_addressed(Interval interval, const std::vector<Bytes>& outgoing, Ballot ballot,
                                  std::vector<Bytes>& incoming) {
  impl_->begin_addressed(interval, outgoing, ballot, incoming);
}

void SpikeRouter::relay(bool wait) { impl_->relay(wait); }
bool SpikeRouter::is_complete() const { return impl_->is_complete(); }
Ballot SpikeRouter::tally() const { return impl_->tally(); }

Ballot SpikeRouter::complete() {
  while (!is_complete()) relay(true);
  return tally();
}

Ballot SpikeRouter::exchange(Interval interval, std::span<const Spike> fired, Ballot ballot,
                             std::vector<Spike>& received) {
  begin(interval, fired, ballot);
  complete();
  group::shrink_after_burst(received);
  received.clear();
  unpack(0, packed_blocks(), received);
  return tally();
}

std::size_t SpikeRouter::packed_blocks() const { return impl_->frames().packed_blocks(); }
std::size_t SpikeRouter::packed_count(std::size_t block) const { return impl_->frames().packed_count(block); }
Rank SpikeRouter::packed_origin(std::size_t block) const { return impl_->frames().packed_origin(block); }
void SpikeRouter::unpack(std::size_t block, std::vector<Spike>& spikes) const {
  impl_->frames().unpack_block(block, spikes);
}

void SpikeRouter::unpack(std::size_t first, std::size_t end, std::vector<Spike>& spikes) const {
  impl_->frames().prefetch_blocks(first, end);  // They are in the cache of the worker that relayed.
  for (std::size_t block = first; block < end; ++block) unpack(block, spikes);
}

Ballot SpikeRouter::exchange_addressed(Interval interval, const std::vector<Bytes>& outgoing, Ballot ballot,
                                       std::vector<Bytes>& incoming) {
  begin_addressed(interval, outgoing, ballot, incoming);
  return complete();
}

void SpikeRouter::close() { impl_->close(); }
TimePoint SpikeRouter::now() const { return impl_->now(); }
RouterTimes SpikeRouter::times() const { return impl_->times(); }
std::size_t SpikeRouter::table_bytes() const { return impl_->table_bytes(); }
std::size_t SpikeRouter::buffer_bytes() const { return impl_->buffer_bytes(); }

}  // namespace spikemux
