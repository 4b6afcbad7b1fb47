// The interval protocol: gets each spike once to every process that subscribed to its source.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "exchange/group/plan.hpp"
#include "exchange/routing/filter.hpp"
#include "spikemux/ballot.hpp"
#include "spikemux/communicator.hpp"
#include "spikemux/placement.hpp"

namespace spikemux {

/// Throws a UsageError unless it has steps, all from 1 to max_step.
void check_interval(Interval interval);

struct RouterTimes {
  Duration busy{};     ///< Encoding, sending, relaying and decoding.
  Duration waiting{};  ///< Blocked on peers.
};

/// An exchange is begun, and then relayed until it is complete. It is collective on Channel::main, which
/// serves nothing else meanwhile. Calls may come from any thread, but one at a time.
class SpikeRouter {
 public:
  SpikeRouter(Communicator& communicator, Placement placement, const group::RouteShape& shape = {});
  ~SpikeRouter();

  /// Whether the communicator's open exchange is this router's.
  bool is_under_way() const;
  /// Runs a collective of the main channel, and meanwhile goes on relaying the exchange that is under way. A
  /// peer may need those frames before it can come to that collective.
  void relay_during(const std::function<void()>& collective);
  /// Collective. Ends every exchange that is under way on the communicator, and sets this router's frames
  /// apart from all others'.
  void connect();
  /// Once in every epoch, before begin(). Senders and relays learn what to pass on, and both ends of every
  /// link compare a digest of it.
  void subscribe(const routing::Wish& wish);

  /// `fired` holds this process's spikes of the interval, in any order. The caller has checked that.
  void begin(Interval interval, std::span<const Spike> fired, Ballot ballot);
  /// The same interval protocol for content that differs by receiver; needs no subscription. Both vectors are
  /// indexed by rank. `outgoing` must last until the exchange is complete, which fills `incoming`.
  void begin_addressed(Interval interval, const std::vector<Bytes>& outgoing, Ballot ballot,
                       std::vector<Bytes>& incoming);
  /// Takes the frames that have come, and sends those that had to wait for them. With `wait`, it first blocks
  /// until there is one.
  void relay(bool wait);
  bool is_complete() const;
  /// Relays until the exchange is complete. Returns the tally.
  Ballot complete();
  Ballot tally() const;

  /// Spikes come in one block for each wanted sender that has any, this process included.
  std::size_t packed_blocks() const;
  /// Any threads may call these three at any time, for blocks that have been counted. Unwanted spikes may be
  /// among the count.
  std::size_t packed_count(std::size_t block) const;
  Rank packed_origin(std::size_t block) const;
  /// Appends the block's wanted spikes, by source and then step.
  void unpack(std::size_t block, std::vector<Spike>& spikes) const;
  /// The same for the blocks from `first` up to `end`.
  void unpack(std::size_t first, std::size_t end, std::vector<Spike>& spikes) const;

  /// A whole exchange. `received` is replaced by the wanted spikes of all blocks.
  Ballot exchange(Interval interval, std::span<const Spike> fired, Ballot ballot,
                  std::vector<Spike>& received);
  Ballot exchange_addressed(Interval interval, const std::vector<Bytes>& outgoing, Ballot ballot,
                            std::vector<Bytes>& incoming);

  /// The closing round, after which the last interval is known to be done.
  void close();

  TimePoint now() const;  ///< On the clock of times(). For any thread.
  RouterTimes times() const;
  std::size_t table_bytes() const;   ///< Subscriptions.
  std::size_t buffer_bytes() const;  ///< The most that frames have taken.

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace spikemux
