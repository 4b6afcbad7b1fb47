// The interval protocol: gets each spike once to every process that subscribed to its source.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "exchange/group/plan.hpp"
#include "spikemux/ballot.hpp"
#include "spikemux/communicator.hpp"
#include "spikemux/placement.hpp"

namespace spikemux {

/// Throws a UsageError unless it has steps, all from 1 to max_step.
void check_interval(Interval interval);

struct RouterTimes {
  Duration busy{};     ///< Encoding, sending, relaying and decoding.
  Duration waiting{};  ///< Blocked on peers, without the time given to idle work.
};

/// All calls but the accessors are collective, on Channel::main.
class SpikeRouter {
 public:
  /// Does a little useful work while frames are under way. Returns false when it has none left.
  using IdleWork = std::function<bool()>;
  /// Is offered the blocks that have come, while others are under way. Returns whether it has used them up.
  using EarlyWork = std::function<bool()>;

  SpikeRouter(Communicator& communicator, Placement placement, const group::Shape& shape = {});
  ~SpikeRouter();

  /// Once in every epoch, before exchange(). Bit s % 64 of wanted[s / 64] says that source s has targets
  /// here. Senders and relays learn what to pass on, and both ends of every link compare a digest of it.
  void subscribe(std::span<const std::uint64_t> wanted);

  /// `fired` holds this process's spikes of the interval, in any order. `received` is replaced by all spikes
  /// of wanted sources, its own included. Those of one source are adjacent, and their steps ascend.
  Ballot exchange(Interval interval, std::span<const Spike> fired, Ballot ballot,
                  std::vector<Spike>& received, const IdleWork& idle = {});

  /// As exchange(), but leaves the spikes in one block for each sender that has any. `early` is called only
  /// once this process has nothing left to relay, so it may take long.
  Ballot exchange_packed(Interval interval, std::span<const Spike> fired, Ballot ballot,
                         const IdleWork& idle = {}, const EarlyWork& early = {});
  /// These three are not collective. Any threads may call them at once, in `early` or until the next
  /// exchange.
  std::size_t packed_blocks() const;
  /// Unwanted spikes may be among them.
  std::size_t packed_count(std::size_t block) const;
  /// Appends the block's wanted spikes, by source and then step.
  void unpack(std::size_t block, std::vector<Spike>& spikes) const;

  /// The same interval protocol for content that differs by receiver; needs no subscription. Both vectors
  /// are indexed by rank.
  Ballot exchange_addressed(Interval interval, const std::vector<Bytes>& outgoing, Ballot ballot,
                            std::vector<Bytes>& incoming, const IdleWork& idle = {});

  /// The closing round, after which the last interval is known to be done.
  void close();

  RouterTimes times() const;
  std::size_t table_bytes() const;   ///< Subscriptions.
  std::size_t buffer_bytes() const;  ///< The most that frames have taken.

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace spikemux
