// Lets a process's workers share the exchange that is under way. It has no thread of its own: whichever
// worker is between two pieces of work relays what has come, and one that has nothing to do waits for all.
//
// Exchanges are numbered from 1. A worker may be one ahead of the driver, from its contribution until the
// last.
#pragma once

#include <atomic>
#include <exception>
#include <mutex>
#include <vector>

#include "exchange/tables/inbox/inbox.hpp"
#include "spikemux/trace.hpp"

namespace spikemux {

class Driver {
 public:
  Driver(SpikeRouter& router, tables::Inbox& inbox, const Workers& workers, Communicator& communicator);

  /// See Inbox::prefetch_for_begin.
  void prefetch_for_begin() const;
  void prefetch_for_delivery(Worker worker) const;

  /// Forgets the exchange under way, and any failure.
  void reset();
  /// By one thread, while no worker reads the inbox.
  void begin(Interval interval, std::span<const Spike> fired, Ballot ballot);
  /// The same for a delivery without spikes, which keeps the last tally.
  void begin_empty();
  /// Ends this exchange and all later ones. Only the first failure is kept.
  void fail(std::exception_ptr failure);
  bool has_failed() const { return failed_; }
  void throw_if_failed() const;
  /// Why a worker that has slept so long for another should give up, if it should: that one has thrown, the
  /// exchange or the run has failed, or a timeout has passed.
  std::exception_ptr find_failure(Duration slept) const;

  std::uint64_t begun() const { return begun_.load(std::memory_order_acquire); }
  /// Whether all its spikes are in the inbox, or it has failed.
  bool is_over(std::uint64_t exchange) const { return completed_.load() >= exchange || failed_.load(); }
  Ballot tally() const { return tally_; }

  /// Relays what has come, unless another worker is at it. With `admit`, it also offers that to the workers.
  void poll(Worker worker, std::uint64_t exchange, bool admit);
  /// Throws if it never will.
  void await_begin(Worker worker, std::uint64_t exchange);
  /// Returns when the exchange is over, or the inbox has more for the worker.
  void await_spikes(Worker worker, std::uint64_t exchange);
  /// Whether the exchange is over, or the inbox has that part of it.
  bool has_part(std::uint64_t exchange, std::size_t part) const {
    return is_over(exchange) || (begun() >= exchange && inbox_.parts() > part);
  }
  void await_part(Worker worker, std::uint64_t exchange, std::size_t part);
  void await_end(Worker worker, std::uint64_t exchange);
  /// The same while no other worker is in the exchange, so that the time counts for all of them.
  void await_end_alone();

  /// Tells the trace, if there is one. Returns the phase that ends.
  Trace::Kind enter(Worker worker, Trace::Kind phase) {
    return trace_ != nullptr && worker == 0 ? trace_->enter(phase) : phase;
  }
  /// The time that the worker has spent in the calls above.
  Duration time_of(Worker worker) const {
    return workers_[worker].relaying + workers_[worker].waiting + workers_[worker].waiting_for_begin;
  }
  /// For peers, of the worker that waited least. The time in which another worker relayed is left out.
  Duration waiting() const;

 private:
  struct alignas(64) PerWorker {
    Duration relaying{};
    Duration waiting{};
    Duration waiting_for_begin{};
  };
  class Waiting;

  /// Runs `job` unless another worker is driving. What it throws fails the exchange.
  template <class Job>
  bool try_to_drive(Worker worker, std::uint64_t exchange, Job job);
  template <class Done>
  void block_until(Worker worker, std::uint64_t exchange, bool admit, Done done);
  void look_for_failure(Duration slept);
  void complete(std::uint64_t exchange);

  SpikeRouter& router_;
  tables::Inbox& inbox_;
  const Workers& host_workers_;
  Communicator& communicator_;
  Trace* trace_;
  std::vector<PerWorker> workers_;
  alignas(64) Duration waiting_alone_{};
  mutable std::mutex failure_mutex_;
  std::exception_ptr failure_;

  alignas(64) std::atomic<std::uint64_t> begun_ = 0;
  std::atomic<TimePoint> begun_at_;
  std::atomic<std::uint64_t> completed_ = 0;
  std::atomic<bool> failed_ = false;
  Ballot tally_;
  alignas(64) std::atomic<bool> driving_ = false;  // guards the router, and admitting to the inbox
  std::atomic<Worker> waiting_workers_ = 0;
  Gate news_;  // opens when a waiting worker should look again
};

}  // namespace spikemux
