// The stand-ins' end of the links: a transport that answers greetings, acknowledges, and brings frames.
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "exchange/group/plan.hpp"
#include "exchange/group/wire.hpp"
#include "exchange/routing/subscriptions.hpp"
#include "spikemux/stand_ins.hpp"

namespace spikemux {

class StandIns::Impl final : public Transport {
 public:
  Impl(Machines machines, Rank rank, Wishes wishes);

  using PlanOf = std::function<group::RoutePlan(Rank)>;

  /// In place of the negotiation of subscriptions, with the same outcome.
  routing::Subscriptions serve(const group::Layout& layout, const PlanOf& plan_of, const Placement& placement,
                               std::vector<routing::SourceSet> wanted, double slack);
  bool may_reach(SourceRange sources) const;
  void prepare(Interval interval, std::span<const Spike> fired, bool replaces_own);
  /// What the rank is to send. Valid until the next call.
  std::span<const Spike> in_place_of(Interval interval, std::span<const Spike> fired);
  std::size_t prepared_bytes() const { return prepared_bytes_; }
  void release(Step step) { released_step_ = step; }
  Traffic traffic() const { return traffic_; }

  Rank rank() const override { return rank_; }
  const Machines& machines() const override { return machines_; }
  const char* name() const override { return "none"; }
  void send(Rank to, std::span<const ByteView> parts) override;
  std::size_t backlog(Rank /*to*/) const override { return 0; }
  void poll(Receiver& receiver) override;
  void wait(Duration limit, bool spin) override;
  void wake() override {}

 private:
  /// What one stand-in knows of its stream of spike frames.
  struct PeerStream {
    bool is_up = false;
    bool owes_ack = false;
    group::Sequence sent = 0;
    group::Sequence received = 0;
  };

  struct Frame {
    Step last_step = 0;
    Rank from = 0;
    Bytes message;  ///< It begins with room for the header.
  };

  /// Adds those of `rank`, and of all that it passes the spikes of `origin` on to.
  void add_wishes(Rank rank, Rank origin, const PlanOf& plan_of, std::vector<SourceRange>& ranges) const;
  void bring_up(Rank peer, Receiver& receiver);
  void deliver(Rank from, group::Kind kind, Bytes& message, Receiver& receiver);

  Machines machines_;
  Rank rank_;
  Wishes wishes_;
  group::Layout layout_;
  std::optional<Placement> placement_;
  std::vector<std::pair<group::Transfer, routing::Filter>> receives_;
  routing::SourceRanges reaching_;  // they hold all sources whose spikes pass those filters
  std::map<Rank, PeerStream> links_;
  group::Header heard_;  // the rank's last, with its run, epoch and incarnation
  std::deque<Frame> frames_;
  std::map<Step, std::vector<Spike>> own_;  // by the last step of their exchange
  std::size_t prepared_bytes_ = 0;
  Step released_step_ = 0;
  Traffic traffic_;
};

}  // namespace spikemux
