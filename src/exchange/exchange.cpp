// An Exchange in its intervals: sending the spikes, and handing their rows to the workers.
#include "spikemux/exchange.hpp"

#include "base/spin.hpp"
#include "exchange/exchange_impl.hpp"

namespace spikemux {

Ballot Exchange::exchange(Interval interval, std::span<const Spike> fired, Ballot ballot,
                          const std::function<bool()>& idle, const std::function<void()>& early) {
  Impl& self = *impl_;
  begin_exchange(interval, fired, ballot);
  while (idle && !progress() && idle()) continue;
  if (early && overlap_pays() && !progress()) {
    early();
    self.require(self.all_delivered(), "every worker must deliver() in `early`");
    end_exchange();
    self.driver->begin_empty();
    self.empty_exchange = self.driver->begun();
  }
  self.driver->await_end_alone();
  self.driver->throw_if_failed();
  self.is_known_empty = self.inbox->parts() == 0;
  return self.driver->tally();
}

void Exchange::begin_exchange(Interval interval, std::span<const Spike> fired, Ballot ballot) {
  Impl& self = *impl_;
  self.check_may_begin();
  self.require(self.all_delivered(), "every worker must deliver() before the next exchange()");
  self.check_spikes(interval, fired);
  self.begin(interval, fired, ballot);
}

void Exchange::contribute(Worker worker, Interval interval, std::span<const Spike> fired, Ballot ballot) {
  Impl& self = *impl_;
  self.check_may_begin();
  try {
    const std::uint64_t last = self.exchange_of(worker);
    Impl::Reader& reader = self.readers[worker];
    if (self.only_pulls) end_exchange(worker);
    self.require(self.only_pulls || reader.delivered == last,
                 "a worker must deliver() before it contributes again");
    self.check_spikes(interval, fired);
    reader.fired.assign(fired.begin(), fired.end());
    group::shrink_after_burst(reader.fired);
    reader.interval = interval;
    reader.ballot = ballot;
    reader.contributed = last + 1;
    if (++self.contributors == self.readers.size()) self.begin_with_contributions();
  } catch (...) {
    self.driver->fail(std::current_exception());
    throw;
  }
}

void Exchange::cancel_exchange(std::exception_ptr reason) {
  impl_->require(impl_->phase == Impl::Phase::connected && reason,
                 "cancel_exchange() needs a reason, and connect()");
  impl_->driver->fail(std::move(reason));
}

bool Exchange::progress(Worker worker) {
  const std::uint64_t exchange = impl_->exchange_of(worker);
  impl_->driver->poll(worker, exchange, false);
  return impl_->driver->is_over(exchange);
}

Ballot Exchange::end_exchange(Worker worker) {
  const std::uint64_t exchange = impl_->exchange_of(worker);
  impl_->driver->await_end(worker, exchange);
  impl_->driver->throw_if_failed();
  return impl_->driver->tally();
}

bool Exchange::overlap_pays() const {
  const Machines& machines = impl_->communicator.machines();
  // Within a machine frames take microseconds, so only a long interval has much waiting to fill.
  const unsigned parts = machines.count() > 1 ? 1 : 8;
  return impl_->inbox && machines.processes() > 1 && impl_->inbox->fills_parts(parts);
}

Interval Exchange::interval() const { return impl_->interval; }

bool Exchange::repeats_interval() const { return impl_->empty_exchange == impl_->driver->begun(); }

Interval Exchange::interval(Worker worker) const {
  const std::uint64_t exchange = impl_->exchange_of(worker);
  const Impl::Reader& reader = impl_->readers[worker];
  return reader.contributed == exchange ? reader.interval : impl_->interval;
}

Duration Exchange::read_rows(Worker worker, RowReader& reader) {
  begin_reading(worker);
  read_all(worker, reader, nullptr);
  return end_delivery(worker);
}

PulledSpikes Exchange::pull(Worker worker) {
  Impl& self = *impl_;
  const std::uint64_t exchange = self.exchange_of(worker);
  const Duration before = self.driver->time_of(worker);
  std::size_t& part = self.readers[worker].pulled_part_of(exchange);
  self.pulls_in_parts() ? self.driver->await_part(worker, exchange, part)
                        : self.driver->await_end(worker, exchange);
  const bool is_last =
      self.driver->is_over(exchange) && (self.subscribed.empty() || part + 1 >= self.inbox->parts());
  self.driver->throw_if_failed();
  while (!spin_until(std::chrono::milliseconds(2), [&] { return self.inbox->help_to_pull(worker, part); }))
    continue;
  return {self.inbox->pulled(is_last ? part : part++), self.subscribed, self.driver->time_of(worker) - before,
          is_last};
}

std::optional<PulledSpikes> Exchange::try_pull(Worker worker) {
  Impl& self = *impl_;
  const std::uint64_t exchange = self.exchange_of(worker);
  const std::size_t part = self.readers[worker].pulled_part_of(exchange);
  if (!progress(worker) && !(self.pulls_in_parts() && self.driver->has_part(exchange, part)))
    return std::nullopt;
  self.driver->throw_if_failed();
  return self.inbox->help_to_pull(worker, part) ? std::optional(pull(worker)) : std::nullopt;
}

bool Exchange::may_post() const {
  const Impl& self = *impl_;
  self.require(self.phase >= Impl::Phase::finished, "may_post() must come after finish()");
  return self.communicator.size() == 1 && self.tables.workers > 1 &&
         self.tables.grouping == tables::Grouping::per_worker && self.subscribed.empty();
}

void Exchange::post(Worker worker, Interval interval, std::span<const Spike> fired) {
  tables::Postings& postings = impl_->postings_for(worker);
  impl_->require(postings.has_read_all(worker),
                 "a worker must read_posted() all spikes before it posts again");
  impl_->check_spikes(interval, fired);
  postings.post(worker, interval, fired);
}

void Exchange::read_posted(Worker worker, RowReader& reader) {
  tables::Postings& postings = impl_->postings_for(worker);
  if (!postings.has_read_all(worker)) postings.read(worker, impl_->readers[worker].batcher, reader);
}

bool Exchange::await_posted(Worker worker) {
  const tables::Postings& postings = impl_->postings_for(worker);
  return !postings.has_read_all(worker) &&
         spin_before_sleep(std::chrono::microseconds(500), [&] { return postings.has_news(worker); });
}

void Exchange::read_all(Worker worker, RowReader& reader, detail::Handover* handover) {
  Impl& self = *impl_;
  do progress(worker);
  while (reader.catch_up());
  for (;;) {
    for (tables::RowBatch batch = self.next_batch(worker); !batch.rows.empty();
         batch = self.next_batch(worker))
      reader.read(batch.type, batch.rows);
    if (self.readers[worker].has_read_all) return;
    if (reader.work_ahead()) continue;
    if (handover != nullptr) {
      const auto parts = static_cast<std::uint32_t>(self.inbox->parts());
      if (self.inbox->has_unread(worker) || !handover->pause(worker, parts)) continue;
    }
    self.driver->await_spikes(worker, self.readers[worker].delivered);
  }
}

void Exchange::begin_reading(Worker worker) {
  Impl& self = *impl_;
  const std::uint64_t exchange = self.exchange_of(worker);
  self.driver->prefetch_for_delivery(worker);
  Impl::Reader& reader = self.readers[worker];
  self.require(reader.delivered != exchange, "a worker must deliver() only once after each exchange()");
  reader.delivered = exchange;
  self.driver->enter(worker, Trace::Kind::deliver);
  reader.time_before = self.driver->time_of(worker);
  reader.batcher.restart();
  reader.batch = {};
  reader.has_read_all = false;
  self.inbox->rewind(worker);
}

detail::Handover* Exchange::begin_delivery(Worker worker, bool send_anyway) {
  Impl& self = *impl_;
  begin_reading(worker);
  if (!self.handover) return nullptr;
  // Until all have contributed, a worker may still be taking the last interval's items from the lanes.
  self.driver->await_begin(worker, self.readers[worker].delivered);
  return send_anyway || !self.is_known_empty ? &*self.handover : nullptr;
}

tables::RowBatch Exchange::Impl::next_batch(Worker worker) {
  Reader& reader = readers[worker];
  const std::uint64_t exchange = reader.delivered;
  for (bool has_asked = false; reader.batch.rows.empty();) {
    const bool was_over = driver->is_over(exchange);
    if (was_over) driver->throw_if_failed();
    if (driver->begun() < exchange) return {};
    reader.batch = reader.batcher.next();
    if (!reader.batch.rows.empty()) break;
    if (inbox->gather(worker, reader.batcher)) {
      reader.batcher.sort_by_type();
    } else if (was_over || std::exchange(has_asked, true)) {
      reader.has_read_all = was_over;
      return {};
    } else {
      driver->poll(worker, exchange, true);
    }
  }
  if (driver->is_over(exchange)) return std::exchange(reader.batch, {});
  if (reader.unpolled_deliveries >= deliveries_between_polls) {
    reader.unpolled_deliveries = 0;
    driver->poll(worker, exchange, false);
  }
  return reader.take_until_poll();
}

void Exchange::cancel_if_under_way(Worker worker, std::exception_ptr reason) {
  if (!impl_->driver->is_over(impl_->readers[worker].delivered)) cancel_exchange(std::move(reason));
}

void Exchange::meet(Worker worker) { impl_->handover->meet(worker); }

Duration Exchange::end_delivery(Worker worker) {
  // Worker 0 usually begins the next exchange. Its check of these then holds nobody up.
  if (worker == 0) {
    for (const Impl::Reader& reader : impl_->readers) prefetch(&reader.delivered);
  }
  impl_->driver->enter(worker, Trace::Kind::compute);
  return impl_->driver->time_of(worker) - impl_->readers[worker].time_before;
}

void Exchange::close() {
  impl_->require(impl_->phase == Impl::Phase::connected, "close() must come once, after connect()");
  impl_->driver->await_end_alone();
  impl_->driver->throw_if_failed();
  impl_->require(impl_->all_delivered(), "every worker must deliver() before close()");
  impl_->communicator.impl().save_guard.check(this);
  impl_->phase = Impl::Phase::finished;
  const TimePoint start = impl_->router.now();
  impl_->router.close();
  impl_->stats.waiting += impl_->router.now() - start;
}

ExchangeStats Exchange::stats() const {
  const Impl& self = *impl_;
  ExchangeStats stats = self.stats;
  stats.busy = self.router.times().busy;
  stats.table_bytes = self.tables.bytes() + self.router.table_bytes();
  stats.buffer_bytes = self.router.buffer_bytes() + (self.handover ? self.handover->bytes() : 0);
  if (self.inbox) {
    stats.waiting += self.driver->waiting();
    stats.entries = self.inbox->entries();
    stats.busy += self.inbox->busy();
    stats.table_bytes += self.inbox->table_bytes();
    stats.buffer_bytes += self.inbox->buffer_bytes();
  }
  if (self.postings) {
    stats.entries += self.postings->spikes();
    stats.buffer_bytes += self.postings->bytes();
  }
  for (const Impl::Reader& reader : self.readers) {
    stats.deliveries += reader.batcher.deliveries();
    stats.buffer_bytes += reader.batcher.bytes() + reader.fired.capacity() * sizeof(Spike);
  }
  return stats;
}

}  // namespace spikemux
