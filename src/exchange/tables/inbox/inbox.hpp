// What travels between processes, and how a worker finds its part in what arrived.
#pragma once

#include <memory>

#include "exchange/routing/source_ranges.hpp"
#include "exchange/routing/spike_router.hpp"
#include "exchange/tables/delivery/batcher.hpp"
#include "exchange/tables/lookup/tables.hpp"

namespace spikemux::tables {

/// Spikes are admitted in parts, by one thread at a time, while the workers read the parts before.
class Inbox {
 public:
  virtual ~Inbox() = default;
  /// Collective.
  virtual void connect() = 0;
  /// Drops the last interval's spikes.
  virtual void clear() = 0;
  /// Begins the router's exchange.
  virtual void begin(Interval interval, std::span<const Spike> fired, Ballot ballot) = 0;
  /// Offers the workers what the router has brought since the last call, if that is enough or the rest.
  virtual void admit() = 0;
  /// How many were admitted. None is empty.
  virtual std::size_t parts() const = 0;
  /// Whether intervals like the last complete one have enough spikes for so many parts.
  virtual bool fills_parts(unsigned parts) const = 0;

  /// With one step an interval, much of it goes into cache lines passing between the thread that begins the
  /// exchange and the workers. These two ask for all of those lines at once, instead of one after the other.
  virtual void prefetch_for_begin() const {}
  virtual void prefetch_for_gather(Worker /*worker*/) const {}

  /// Makes the next gather() of this worker its first of the interval.
  virtual void rewind(Worker worker) = 0;
  virtual bool has_unread(Worker worker) const = 0;
  /// Restarts `batcher` with this worker's next rows. False if none are left of those admitted.
  virtual bool gather(Worker worker, Batcher& batcher) = 0;
  /// Does the unpacking of an admitted part that needs no wait. Returns whether all is done.
  virtual bool help_to_pull(Worker /*worker*/, std::size_t /*part*/) { return true; }
  /// From then on. Null if there is no such part, or no subscription.
  virtual const PulledSpikes::Index* pulled(std::size_t /*part*/) const { return nullptr; }

  /// Of all intervals that were delivered.
  virtual std::uint64_t entries() const = 0;
  /// The sender's own.
  virtual std::size_t table_bytes() const = 0;
  virtual std::size_t buffer_bytes() const = 0;
  /// The time that begin() and admit() took outside the router.
  Duration busy() const { return busy_; }

 protected:
  template <class Work>
  void timed(Work&& work) {
    const TimePoint start = std::chrono::steady_clock::now();
    work();
    busy_ += std::chrono::steady_clock::now() - start;
  }

 private:
  alignas(64) Duration busy_{};  // It changes in every interval, and the workers read the lines around it.
};

/// One entry for each spike and process. It names the source.
std::unique_ptr<Inbox> make_compressed_inbox(const Tables& tables, SpikeRouter& router,
                                             const ExchangeOptions& options, Workers& workers,
                                             const routing::SourceRanges& subscribed);

/// One entry for each spike, thread and type. It names the row, which the sender looks up in a table.
std::unique_ptr<Inbox> make_addressed_inbox(const Tables& tables, SpikeRouter& router,
                                            const Placement& placement, Communicator& communicator);

}  // namespace spikemux::tables
