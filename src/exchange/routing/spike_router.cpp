#include "exchange/routing/spike_router.hpp"

#include <fmt/format.h>

#include "exchange/routing/frames.hpp"

namespace spikemux {
namespace {

/// Up to here a relay would save no message worth its delay.
constexpr Rank most_direct_processes = 4;
/// Repacking a block for each link costs more than a tenth of its bytes does.
constexpr double relay_whole_share = 0.9;

bool is_direct(const group::Member& member) {
  const Routing routing = member.options().routing;
  return routing == Routing::direct ||
         (routing == Routing::automatic && member.layout().size() <= most_direct_processes);
}

group::Plan make_plan(const group::Member& member, bool direct, const group::Shape& shape) {
  return direct ? member.layout().direct(member.rank()) : member.layout().routed(member.rank(), shape);
}

}  // namespace

void check_interval(Interval interval) {
  if (interval.first == 0 || interval.last < interval.first || interval.last > max_step) {
    throw UsageError(fmt::format("steps {} to {} are no interval", interval.first, interval.last));
  }
}

class SpikeRouter::Impl {
 public:
  Impl(Communicator& communicator, Placement placement, const group::Shape& shape)
      : communicator_(communicator),
        member_(communicator.impl().member),
        scheduler_(communicator.scheduler()),
        plan_(make_plan(member_, is_direct(member_), shape)),
        addressed_plan_(make_plan(member_, member_.options().routing != Routing::routed, shape)),
        frames_(member_.layout(), member_.rank(), std::move(placement)),
        post_(member_, group::spike_lane, addressed_plan_),
        while_waiting_([this] { return work_while_waiting(); }) {
    for (const group::Stage& stage : plan_) inbox_.emplace_back(stage.receives.size());
  }

  void subscribe(std::span<const std::uint64_t> wanted) {
    subscribed_in_ = 0;
    const Epoch epoch = member_.check();
    subscriptions_ = routing::subscribe(member_, plan_, frames_.placement(), wanted,
                                        is_direct(member_) ? 1 : relay_whole_share);
    subscribed_in_ = epoch;
  }

  Ballot exchange(Interval interval, std::span<const Spike> fired, Ballot ballot, const IdleWork& idle,
                  const EarlyWork& early) {
    begin(interval, idle);
    if (subscribed_in_ != epoch_) throw UsageError("spikes are exchanged before subscribing in this epoch");

    frames_.begin(interval, fired);
    routing::FrameHead head(interval, ballot);
    std::size_t held_bytes = 0;
    for (std::size_t i = 0; i < plan_.size(); ++i) {
      send(plan_[i], subscriptions_.filters[i], head);
      if (early && i + 1 == plan_.size()) {
        receive_one_by_one(plan_[i].receives, inbox_[i], head, early);
      } else {
        receive(plan_[i].receives, inbox_[i], head);
      }
      for (const Bytes& frame : inbox_[i]) held_bytes += frame.capacity();
    }
    end(interval, held_bytes + frames_.buffer_bytes());
    return head.tally();
  }

  Ballot exchange_addressed(Interval interval, const std::vector<Bytes>& outgoing, Ballot ballot,
                            std::vector<Bytes>& incoming, const IdleWork& idle) {
    const Rank size = member_.layout().size();
    if (outgoing.size() != size) throw UsageError("an addressed exchange needs one frame for each rank");
    begin(interval, idle);
    parcels_.clear();
    for (Rank to = 0; to < size; ++to) {
      if (!outgoing[to].empty()) parcels_.push_back({member_.rank(), to, outgoing[to]});
    }
    routing::FrameHead head(interval, ballot);
    post_.deliver(parcels_, head, while_waiting_);
    stop_waiting();

    incoming.resize(size);
    for (Bytes& bytes : incoming) bytes.clear();
    for (const group::Addressed& parcel : parcels_) {
      incoming[parcel.from].assign(parcel.bytes.begin(), parcel.bytes.end());
    }
    end(interval, post_.buffer_bytes());
    return head.tally();
  }

  void close() {
    const TimePoint start = scheduler_.now();
    communicator_.barrier(Channel::main);
    member_.set_done_step(epoch_, last_step_);
    times_.waiting += scheduler_.now() - start;
  }

  const routing::Frames& frames() const { return frames_; }
  void unpack(std::size_t block, std::vector<Spike>& spikes) const {
    frames_.unpack_block(block, subscriptions_.wanted, spikes);
  }
  RouterTimes times() const { return times_; }
  std::size_t table_bytes() const { return subscriptions_.bytes(); }
  std::size_t buffer_bytes() const { return buffer_bytes_; }

 private:
  void begin(Interval interval, const IdleWork& idle) {
    check_interval(interval);
    const Epoch epoch = member_.check();
    if (std::exchange(epoch_, epoch) != epoch) member_.set_done_step(epoch, interval.first - 1);
    idle_ = idle ? &idle : nullptr;
    early_ = nullptr;
    waiting_ = false;
    mark_ = scheduler_.now();
  }

  // Every process has sent its frame for `interval`, so all have received the one before.
  void end(Interval interval, std::size_t held_bytes) {
    member_.set_done_step(epoch_, interval.first - 1);
    last_step_ = interval.last;
    buffer_bytes_ = std::max(buffer_bytes_, held_bytes);
    times_.busy += lap();
  }

  void send(const group::Stage& stage, const std::vector<routing::Filter>& filters,
            const routing::FrameHead& head) {
    ByteView frame;
    for (std::size_t i = 0; i < stage.sends.size(); ++i) {
      const group::Transfer& transfer = stage.sends[i];
      const bool as_before = i > 0 && filters[i].empty() && filters[i - 1].empty() &&
                             transfer.origins == stage.sends[i - 1].origins;
      if (!as_before) frame = frames_.write(head, transfer.origins, filters[i]);
      member_.send(group::spike_lane, transfer.peer, frame);
    }
  }

  void receive(std::span<const group::Transfer> from, std::span<Bytes> inbox, routing::FrameHead& head) {
    if (from.empty()) return;
    member_.receive(group::spike_lane, from, inbox, while_waiting_);
    stop_waiting();
    for (std::size_t i = 0; i < from.size(); ++i) frames_.read(from[i], inbox[i], head);
  }

  void receive_one_by_one(std::span<const group::Transfer> from, std::span<Bytes> inbox,
                          routing::FrameHead& head, const EarlyWork& early) {
    missing_.assign(from.begin(), from.end());
    for (std::span missing(missing_); !missing.empty();) {
      early_ = &early;
      const std::size_t arrived = member_.await_some(group::spike_lane, missing, while_waiting_);
      receive(missing.first(arrived), inbox.last(missing.size()), head);
      missing = missing.subspan(arrived);
    }
  }

  bool work_while_waiting() {
    times_.busy += lap();
    if (const EarlyWork* early = std::exchange(early_, nullptr)) {
      if (frames_.packed_blocks() > 0 && (*early)()) frames_.forget_packed();
      lap();
      return true;
    }
    if (idle_) {
      if (!(*idle_)()) idle_ = nullptr;
      lap();
    }
    waiting_ = idle_ == nullptr;
    return !waiting_;
  }

  void stop_waiting() {
    if (std::exchange(waiting_, false)) times_.waiting += lap();
  }

  Duration lap() {
    const TimePoint now = scheduler_.now();
    return now - std::exchange(mark_, now);
  }

  Communicator& communicator_;
  group::Member& member_;
  Scheduler& scheduler_;
  group::Plan plan_;
  group::Plan addressed_plan_;
  routing::Frames frames_;
  group::ParcelPost post_;
  routing::Subscriptions subscriptions_;
  Epoch subscribed_in_ = 0;
  std::vector<std::vector<Bytes>> inbox_;  // by stage and receive
  std::vector<group::Addressed> parcels_;
  Epoch epoch_ = 0;
  Step last_step_ = 0;
  RouterTimes times_;
  std::size_t buffer_bytes_ = 0;

  // Of the exchange under way.
  IdleWork while_waiting_;
  const IdleWork* idle_ = nullptr;
  const EarlyWork* early_ = nullptr;  // until it has been offered what has come
  std::vector<group::Transfer> missing_;
  TimePoint mark_;
  bool waiting_ = false;
};

SpikeRouter::SpikeRouter(Communicator& communicator, Placement placement, const group::Shape& shape)
    : impl_(std::make_unique<Impl>(communicator, std::move(placement), shape)) {}

SpikeRouter::~SpikeRouter() = default;

void SpikeRouter::subscribe(std::span<const std::uint64_t> wanted) { impl_->subscribe(wanted); }

Ballot SpikeRouter::exchange(Interval interval, std::span<const Spike> fired, Ballot ballot,
                             std::vector<Spike>& received, const IdleWork& idle) {
  group::shrink_after_burst(received);
  received.clear();
  const EarlyWork unpack_all = [this, &received] {
    for (std::size_t block = 0; block < packed_blocks(); ++block) unpack(block, received);
    return true;
  };
  const Ballot tally = impl_->exchange(interval, fired, ballot, idle, unpack_all);
  unpack_all();
  return tally;
}

Ballot SpikeRouter::exchange_packed(Interval interval, std::span<const Spike> fired, Ballot ballot,
                                    const IdleWork& idle, const EarlyWork& early) {
  return impl_->exchange(interval, fired, ballot, idle, early);
}

std::size_t SpikeRouter::packed_blocks() const { return impl_->frames().packed_blocks(); }
std::size_t SpikeRouter::packed_count(std::size_t block) const { return impl_->frames().packed_count(block); }
void SpikeRouter::unpack(std::size_t block, std::vector<Spike>& spikes) const {
  impl_->unpack(block, spikes);
}

Ballot SpikeRouter::exchange_addressed(Interval interval, const std::vector<Bytes>& outgoing, Ballot ballot,
                                       std::vector<Bytes>& incoming, const IdleWork& idle) {
  return impl_->exchange_addressed(interval, outgoing, ballot, incoming, idle);
}

void SpikeRouter::close() { impl_->close(); }
RouterTimes SpikeRouter::times() const { return impl_->times(); }
std::size_t SpikeRouter::table_bytes() const { return impl_->table_bytes(); }
std::size_t SpikeRouter::buffer_bytes() const { return impl_->buffer_bytes(); }

}  // namespace spikemux
