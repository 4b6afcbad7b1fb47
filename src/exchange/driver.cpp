#include "exchange/driver.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "exchange/group/member.hpp"
#include "spikemux/prefetch.hpp"

namespace spikemux {

using namespace std::chrono_literals;

namespace {

/// While it lives, a worker's exception ends a wait for frames, which a peer that has failed too never sends.
class WatchOnWorkers {
 public:
  WatchOnWorkers(group::Member& member, const Workers& workers) : member_(member) {
    member_.set_watched_workers(&workers);
  }
  WatchOnWorkers(const WatchOnWorkers&) = delete;
  WatchOnWorkers& operator=(const WatchOnWorkers&) = delete;
  ~WatchOnWorkers() { member_.set_watched_workers(nullptr); }

 private:
  group::Member& member_;
};

}  // namespace

/// Counts a worker as waiting while it lives, and books that time. Until the exchange begins, it waits for
/// the other workers and not for peers.
class Driver::Waiting {
 public:
  Waiting(Driver& driver, Worker worker, std::uint64_t exchange)
      : driver_(driver),
        worker_(worker),
        exchange_(exchange),
        own_(driver.workers_[worker]),
        start_(driver.router_.now()),
        relayed_before_(own_.relaying),
        phase_before_(driver.enter(worker, Trace::Kind::wait)) {
    ++driver_.waiting_workers_;
  }
  Waiting(const Waiting&) = delete;
  Waiting& operator=(const Waiting&) = delete;
  ~Waiting() {
    --driver_.waiting_workers_;
    driver_.enter(worker_, phase_before_);
    const bool has_begun = driver_.begun() >= exchange_;
    const TimePoint now = driver_.router_.now();
    const TimePoint begin =
        has_begun ? std::max(start_, driver_.begun_at_.load(std::memory_order_relaxed)) : now;
    own_.waiting_for_begin += begin - start_;
    own_.waiting += now - begin - (own_.relaying - relayed_before_);
  }

 private:
  Driver& driver_;
  Worker worker_;
  std::uint64_t exchange_;
  PerWorker& own_;
  TimePoint start_;
  Duration relayed_before_;
  Trace::Kind phase_before_;
};

Driver::Driver(SpikeRouter& router, tables::Inbox& inbox, const Workers& workers, Communicator& communicator)
    : router_(router),
      inbox_(inbox),
      host_workers_(workers),
      communicator_(communicator),
      trace_(communicator.impl().member.options().trace),
      workers_(workers.size()) {}

void Driver::prefetch_for_begin() const {
  prefetch_to_write(&begun_);
  inbox_.prefetch_for_begin();
}

void Driver::prefetch_for_delivery(Worker worker) const {
  prefetch(&begun_);
  inbox_.prefetch_for_gather(worker);
}

void Driver::reset() {
  completed_ = begun();
  failed_ = false;
  failure_ = nullptr;
}

void Driver::begin(Interval interval, std::span<const Spike> fired, Ballot ballot) {
  const std::uint64_t exchange = begun() + 1;
  try {
    if (trace_ != nullptr) trace_->add(Trace::Kind::begin, interval.last);
    inbox_.clear();
    inbox_.begin(interval, fired, ballot);
    if (router_.is_complete()) complete(exchange);
  } catch (...) {
    fail(std::current_exception());
    throw;
  }
  begun_at_.store(router_.now(), std::memory_order_relaxed);
  begun_.store(exchange, std::memory_order_release);
  news_.advance();
}

void Driver::begin_empty() {
  inbox_.clear();
  completed_ = ++begun_;
}

void Driver::complete(std::uint64_t exchange) {
  inbox_.admit();
  tally_ = router_.tally();
  completed_.store(exchange, std::memory_order_release);
}

void Driver::fail(std::exception_ptr failure) {
  {
    const std::lock_guard lock(failure_mutex_);
    if (!failure_) failure_ = std::move(failure);
  }
  failed_ = true;
  news_.advance();
  communicator_.impl().member.interrupt_wait_for_frames();  // A peer that has failed too sends none.
}

void Driver::throw_if_failed() const {
  if (!failed_) return;
  const std::lock_guard lock(failure_mutex_);
  std::rethrow_exception(failure_);
}

std::exception_ptr Driver::find_failure(Duration slept) const try {
  throw_if_failed();
  if (std::exception_ptr error = host_workers_.failure()) return error;
  if (slept == Duration::zero()) return nullptr;
  const group::Member& member = communicator_.impl().member;
  if (member.liveness().failed) member.check();
  const CommunicatorOptions& options = member.options();
  const Duration limit = host_workers_.is_in_job() ? options.progress_timeout
                                                   : std::min(options.timeout, options.progress_timeout);
  if (slept <= limit) return nullptr;
  throw UsageError(fmt::format(
      "a worker has not come to the exchange for {:g} s: each must contribute() and deliver(), or call "
      "cancel_exchange()",
      to_seconds(limit)));
} catch (...) {
  return std::current_exception();
}

void Driver::look_for_failure(Duration slept) {
  if (std::exception_ptr failure = find_failure(slept)) fail(std::move(failure));
}

template <class Job>
bool Driver::try_to_drive(Worker worker, std::uint64_t exchange, Job job) {
  if (begun() < exchange || driving_.load() || driving_.exchange(true)) return false;
  if (!is_over(exchange)) {
    const Duration busy_before = router_.times().busy + inbox_.busy();
    try {
      job();
      if (router_.is_complete()) complete(exchange);
    } catch (...) {
      fail(std::current_exception());
    }
    workers_[worker].relaying += router_.times().busy + inbox_.busy() - busy_before;
  }
  driving_ = false;
  if (waiting_workers_ > 0) news_.advance();
  return true;
}

void Driver::poll(Worker worker, std::uint64_t exchange, bool admit) {
  if (is_over(exchange)) return;
  try_to_drive(worker, exchange, [&] {
    router_.relay(false);
    if (admit && !router_.is_complete()) inbox_.admit();
  });
  if (!is_over(exchange)) look_for_failure({});
}

template <class Done>
void Driver::block_until(Worker worker, std::uint64_t exchange, bool admit, Done done) {
  const auto drive = [&] {
    const WatchOnWorkers watch(communicator_.impl().member, host_workers_);
    while (!router_.is_complete()) {
      if (admit) inbox_.admit();
      if (done()) return;
      router_.relay(true);
      if (!router_.is_complete()) look_for_failure({});
    }
  };
  constexpr Duration nap = 50ms;
  Duration slept{};  // counted, since the clock also runs while the whole process is paused
  for (std::uint32_t seen = news_.value(); !done(); seen = news_.value()) {
    if (try_to_drive(worker, exchange, drive) || news_.wait_while(seen, nap)) continue;
    if (begun() < exchange) look_for_failure(slept += nap);
  }
}

void Driver::await_begin(Worker worker, std::uint64_t exchange) {
  if (begun() >= exchange) return;
  const Waiting waiting(*this, worker, exchange);
  block_until(worker, exchange, false, [&] { return begun() >= exchange || failed_; });
  if (begun() < exchange) throw_if_failed();
}

void Driver::await_spikes(Worker worker, std::uint64_t exchange) {
  const Waiting waiting(*this, worker, exchange);
  block_until(worker, exchange, true,
              [&] { return is_over(exchange) || (begun() >= exchange && inbox_.has_unread(worker)); });
}

void Driver::await_part(Worker worker, std::uint64_t exchange, std::size_t part) {
  if (has_part(exchange, part)) return;
  const Waiting waiting(*this, worker, exchange);
  block_until(worker, exchange, true, [&] { return has_part(exchange, part); });
}

void Driver::await_end(Worker worker, std::uint64_t exchange) {
  if (is_over(exchange)) return;
  const Waiting waiting(*this, worker, exchange);
  block_until(worker, exchange, false, [&] { return is_over(exchange); });
}

void Driver::await_end_alone() {
  PerWorker& own = workers_[0];
  const Duration waited = own.waiting;
  const Duration relayed = own.relaying;
  await_end(0, begun());
  waiting_alone_ += std::exchange(own.waiting, waited) - waited;
  own.relaying = relayed;  // No other worker waited meanwhile.
}

Duration Driver::waiting() const {
  Duration least = Duration::max();
  Duration relaying{};
  for (const PerWorker& worker : workers_) {
    least = std::min(least, worker.waiting + worker.relaying);
    relaying += worker.relaying;
  }
  return waiting_alone_ + std::max(Duration(), least - relaying);
}

}  // namespace spikemux
