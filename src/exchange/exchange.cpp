#include "spikemux/exchange.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <optional>

#include "base/spin.hpp"
#include "exchange/driver.hpp"
#include "exchange/group/buffers.hpp"
#include "exchange/group/member.hpp"
#include "exchange/tables/check_id.hpp"
#include "exchange/tables/inbox/inbox.hpp"
#include "exchange/tables/inbox/postings.hpp"
#include "exchange/tables/setup/builder.hpp"
#include "spikemux/digest.hpp"
#include "spikemux/hubs.hpp"

namespace spikemux {
namespace {

/// While frames are under way, a worker relays after about so many deliveries.
constexpr std::uint64_t deliveries_between_polls = 16384;

enum class Phase { counting, indexing, placing, finished, connected };

const ExchangeOptions& checked(const ExchangeOptions& options, const Communicator& communicator,
                               Worker workers) {
  if (options.threads == 0 || options.threads > max_threads) {
    throw UsageError(fmt::format("a process has 1 to {} threads, not {}", max_threads, options.threads));
  }
  if (workers == 0 || workers > max_threads) {
    throw UsageError(fmt::format("a process has 1 to {} workers, not {}", max_threads, workers));
  }
  if (options.synapse_types > max_synapse_types) {
    throw UsageError(
        fmt::format("{} synapse types are more than {}", options.synapse_types, max_synapse_types));
  }
  if (options.placement.processes() != communicator.size()) {
    throw UsageError(fmt::format("the placement is for {} processes, but the communicator has {}",
                                 options.placement.processes(), communicator.size()));
  }
  if (options.storage == Storage::sorted &&
      (options.threads != workers || options.compression == Compression::off ||
       options.sharing == Sharing::by_source)) {
    throw UsageError(
        "Storage::sorted needs one thread for each worker, and goes with neither Compression::off nor "
        "Sharing::by_source");
  }
  check_hubs(options.hubs, communicator.machines().count());
  return options;
}

group::RouteShape shape_for(const ExchangeOptions& options) {
  group::RouteShape shape{.hubs = options.hubs};
  if (options.fewest_early_deliveries == 0) shape.most_held_bytes = 0;
  return shape;
}

/// Collective.
void compare_options(const ExchangeOptions& options, Communicator& communicator) {
  const std::array<std::pair<const char*, std::uint64_t>, 6> settings{{
      {"placement", options.placement.digest()},
      {"number of threads", options.threads},
      {"number of synapse types", options.synapse_types},
      {"compression", static_cast<std::uint64_t>(options.compression)},
      {"sharing", static_cast<std::uint64_t>(options.sharing)},
      {"hubs", checksum(std::as_bytes(std::span(options.hubs)))},
  }};
  // The largest complement is the smallest value's, so one reduction gives both extremes.
  std::vector<std::uint64_t> values;
  for (const auto& setting : settings) {
    values.push_back(setting.second);
    values.push_back(~setting.second);
  }
  const std::vector<std::uint64_t> largest = all_reduce(communicator, Channel::main, values, Reduction::max);
  for (std::size_t i = 0; i < settings.size(); ++i) {
    if (largest[2 * i] == ~largest[2 * i + 1]) continue;
    throw UsageError(fmt::format("the processes differ in their {}", settings[i].first));
  }
}

/// One worker's share of the exchange. Exchanges are numbered as in the driver.
struct alignas(page_bytes) Reader {
  explicit Reader(const tables::Tables& tables)
      : batcher(static_cast<SynapseType>(tables.slot_counts.size())) {}

  /// The first rows of `batch`, up to the next poll.
  tables::RowBatch take_until_poll() {
    std::size_t rows = 0;
    while (rows < batch.rows.size() && unpolled_deliveries < deliveries_between_polls) {
      unpolled_deliveries += batch.rows[rows++].count;
    }
    return {batch.type, std::exchange(batch.rows, batch.rows.subspan(rows)).first(rows)};
  }

  tables::Batcher batcher;
  tables::RowBatch batch;  ///< What is left of the batcher's last.
  std::uint64_t unpolled_deliveries = 0;
  bool has_read_all = false;
  Duration time_before{};         ///< The driver's for this worker, when its delivery began.
  std::uint64_t contributed = 0;  ///< The exchange to which it did last.
  /// The thread that begins an exchange reads from here on, so this is apart from what delivering keeps
  /// writing.
  alignas(64) std::uint64_t delivered = 0;
  std::vector<Spike> fired;  ///< Its contribution.
  Interval interval;
  Ballot ballot;
};

}  // namespace

class Exchange::Impl {
 public:
  Impl(Communicator& its_communicator, Workers& its_workers, const ExchangeOptions& its_options)
      : communicator(its_communicator),
        workers(its_workers),
        options(checked(its_options, communicator, workers.size())),
        router(communicator, options.placement, shape_for(options)) {
    if (options.storage == Storage::by_slot) {
      builder.emplace(options, workers);
    } else {
      tables.workers = workers.size();
      tables.sorted.emplace(options, workers.size());
      phase = Phase::indexing;
    }
    std::erase_if(communicator.impl().given_up, [](const auto& each) { return each.expired(); });
    communicator.impl().given_up.push_back(given_up);
  }

  void require(bool in_order, const char* rule) const {
    if (!in_order) throw UsageError(rule);
  }

  void require_slots() const {
    require(options.storage == Storage::by_slot,
            "with Storage::sorted the application says where its synapses lie");
  }

  void check_type(SynapseType type) const {
    require(phase >= Phase::placing, "slots and rows are known only after assign_slots()");
    tables::check_id("synapse type", type, options.synapse_types);
  }

  void check_worker(Worker worker) const { tables::check_id("worker", worker, tables.workers); }

  void check_spikes(Interval interval, std::span<const Spike> fired) const {
    check_interval(interval);
    const Rank rank = communicator.rank();
    for (const Spike spike : fired) {
      if (spike.source >= options.placement.sources() || options.placement.rank_of(spike.source) != rank) {
        throw UsageError(
            fmt::format("source {} fired on rank {}, but does not live there", spike.source, rank));
      }
      if (spike.step < interval.first || spike.step > interval.last) {
        throw UsageError(fmt::format("source {} fired at step {}, outside the interval {} to {}",
                                     spike.source, spike.step, interval.first, interval.last));
      }
    }
  }

  void check_may_begin() const {
    require(phase == Phase::connected, "exchange() must come between connect() and close()");
    require(joins == communicator.impl().joins, "connect() must come again after each join()");
    driver->throw_if_failed();
  }

  bool all_delivered() const {
    const std::uint64_t last = driver->begun();
    return only_pulls ||
           std::ranges::all_of(readers, [&](const Reader& reader) { return reader.delivered == last; });
  }

  bool is_connected() const { return phase == Phase::connected && joins == communicator.impl().joins; }

  /// Whether the application has just forgotten the last exchange. If only some workers have left it out,
  /// they threw.
  bool is_forgotten() const {
    return is_connected() && !only_pulls && !driver->has_failed() &&
           std::ranges::none_of(readers,
                                [&](const Reader& reader) { return reader.delivered >= driver->begun(); });
  }

  /// A connect() ends the interval of any Exchange on the communicator, so it must pass on that one's frames.
  SpikeRouter& router_to_relay() {
    for (const auto& each : communicator.impl().given_up) {
      const auto alive = each.lock();
      if (SpikeRouter* const its_router = alive ? (*alive)() : nullptr) return *its_router;
    }
    return router;
  }

  /// The one that the worker is in, which the others may not have begun yet.
  std::uint64_t exchange_of(Worker worker) const {
    require(phase >= Phase::finished, "deliver() must come after exchange()");
    check_worker(worker);
    return std::max(readers[worker].contributed, driver->begun());
  }

  void begin(Interval its_interval, std::span<const Spike> fired, Ballot ballot) {
    driver->prefetch_for_begin();
    require(driver->is_over(driver->begun()), "an exchange must end before the next begins");
    interval = its_interval;
    is_known_empty = false;
    driver->begin(interval, fired, ballot);
  }

  void begin_with_contributions() {
    contributors.store(0, std::memory_order_relaxed);
    all_fired.clear();
    Ballot ballot;
    // Each list is in another core's cache. Asking for all first lets the waits overlap.
    for (const Reader& reader : readers) prefetch(reader.fired.data());
    for (const Reader& reader : readers) {
      require(reader.interval == readers[0].interval, "all workers must contribute() to the same interval");
      all_fired.insert(all_fired.end(), reader.fired.begin(), reader.fired.end());
      ballot.merge(reader.ballot);
    }
    group::shrink_after_burst(all_fired);
    begin(readers[0].interval, all_fired, ballot);
  }

  tables::Postings& postings_for(Worker worker) const {
    require(postings != nullptr, "spikes are posted only after connect(), and if may_post()");
    check_worker(worker);
    return *postings;
  }

  /// Without rows if there are none at present.
  tables::RowBatch next_batch(Worker worker);

  Communicator& communicator;
  Workers& workers;
  const ExchangeOptions options;
  SpikeRouter router;
  Phase phase = Phase::counting;
  std::optional<tables::Builder> builder;
  tables::Tables tables;
  routing::SourceRanges subscribed;  // in any order until finish()
  bool only_pulls = false;           // so that deliver() is not due
  std::unique_ptr<tables::Inbox> inbox;
  std::optional<detail::Handover> handover;
  std::unique_ptr<tables::Postings> postings;
  std::vector<Reader> readers;  // by worker
  std::optional<Driver> driver;
  ExchangeStats stats;
  std::uint64_t joins = 0;  // the communicator's, at connect()
  const std::shared_ptr<SaveGuard::Check> save_check = communicator.impl().save_guard.add(this, [this] {
    require(!is_connected() || all_delivered(), "every worker must deliver() before the state is saved");
  });
  const std::shared_ptr<std::function<SpikeRouter*()>> given_up =
      std::make_shared<std::function<SpikeRouter*()>>(
          [this] { return router.is_under_way() && !is_forgotten() ? &router : nullptr; });

  alignas(64) Interval interval;
  bool is_known_empty = false;       // to all workers alike, before they deliver
  std::uint64_t empty_exchange = 0;  // the last that followed an early delivery
  std::vector<Spike> all_fired;
  alignas(64) std::atomic<Worker> contributors = 0;
};

Exchange::Exchange(Communicator& communicator, Workers& workers, const ExchangeOptions& options)
    : impl_(std::make_unique<Impl>(communicator, workers, options)) {}

Exchange::~Exchange() = default;

void Exchange::count(Thread thread, SynapseType type, std::span<const SourceId> sources) {
  impl_->require_slots();
  impl_->require(impl_->phase == Phase::counting, "count() must come before assign_slots()");
  impl_->builder->count(thread, type, sources);
}

void Exchange::assign_slots() {
  impl_->require_slots();
  impl_->require(impl_->phase == Phase::counting, "assign_slots() may be called only once");
  impl_->tables = impl_->builder->assign_slots(impl_->stats);
  impl_->phase = Phase::placing;
}

Slot Exchange::slot_count(SynapseType type) const {
  impl_->check_type(type);
  return impl_->tables.slot_counts[type];
}

std::uint32_t Exchange::row_count(SynapseType type) const {
  impl_->check_type(type);
  return impl_->tables.row_counts[type];
}

Sharing Exchange::sharing() const {
  impl_->require(impl_->phase != Phase::counting, "the sharing is known only after assign_slots()");
  return impl_->tables.grouping == tables::Grouping::per_process ? Sharing::by_source : Sharing::by_target;
}

const ExchangeOptions& Exchange::options() const { return impl_->options; }

Workers& Exchange::workers() const { return impl_->workers; }

Communicator& Exchange::communicator() const { return impl_->communicator; }

void Exchange::place(Thread thread, SynapseType type, std::span<const SourceId> sources,
                     std::span<Slot> slots) {
  impl_->require(impl_->phase == Phase::placing, "place() must come between assign_slots() and finish()");
  impl_->require(impl_->builder.has_value(), "place() cannot follow skip_placing()");
  impl_->builder->place(impl_->tables, thread, type, sources, slots);
}

void Exchange::skip_placing() {
  impl_->require(impl_->phase == Phase::placing,
                 "skip_placing() must come between assign_slots() and finish()");
  impl_->builder.reset();
}

void Exchange::index(Worker worker, SynapseType type, Slot synapses, const SourceOf& source_of) {
  impl_->require(impl_->phase == Phase::indexing, "index() needs Storage::sorted, and comes before finish()");
  impl_->tables.sorted->add(worker, type, synapses, source_of);
}

void Exchange::subscribe(std::span<const SourceRange> ranges) {
  Impl& self = *impl_;
  self.require(self.phase < Phase::finished, "subscribe() must come before finish()");
  self.require(self.options.compression != Compression::off, "subscribe() does not go with Compression::off");
  for (const SourceRange range : ranges) {
    if (range.first <= range.end && range.end <= self.options.placement.sources()) continue;
    throw UsageError(fmt::format("{} up to {} is no range among {} sources", range.first, range.end,
                                 self.options.placement.sources()));
  }
  self.subscribed.insert(self.subscribed.end(), ranges.begin(), ranges.end());
  self.only_pulls = true;
}

void Exchange::finish() {
  Impl& self = *impl_;
  if (self.phase == Phase::indexing) {
    self.tables.count_sorted(self.options.synapse_types);
  } else {
    self.require(self.phase == Phase::placing, "finish() must come once, after assign_slots()");
    if (self.builder) self.builder->check_placed(self.tables);
    self.builder.reset();
  }
  self.subscribed = routing::union_of(std::move(self.subscribed));
  if (self.tables.slots() > 0) self.only_pulls = false;
  self.inbox =
      self.options.compression == Compression::off
          ? make_addressed_inbox(self.tables, self.router, self.options.placement, self.communicator)
          : make_compressed_inbox(self.tables, self.router, self.options, self.workers, self.subscribed);
  const Worker workers = self.tables.workers;
  self.readers.reserve(workers);
  for (Worker worker = 0; worker < workers; ++worker) self.readers.emplace_back(self.tables);
  self.driver.emplace(self.router, *self.inbox, self.workers, self.communicator);
  self.phase = Phase::finished;
}

void Exchange::for_each_row(Worker worker, SynapseType type,
                            const std::function<void(const Row&)>& visit) const {
  impl_->require_slots();
  impl_->check_type(type);
  impl_->check_worker(worker);
  impl_->tables.for_each_row(worker, type, visit);
}

void Exchange::connect() {
  Impl& self = *impl_;
  self.require(self.phase >= Phase::finished, "connect() must come after finish()");
  self.require(!self.is_forgotten(),
               "every worker must deliver() before connect(), unless cancel_exchange() or join() gave the "
               "interval up");
  self.phase = Phase::finished;
  self.router_to_relay().relay_during([&] { compare_options(self.options, self.communicator); });
  self.router.connect();
  self.inbox->connect();
  self.driver->reset();
  if (self.tables.hands_over()) {  // anew, since a failure may have left its workers in different rounds
    self.handover.emplace(self.tables.workers, self.tables.slots(),
                          [&self](Duration slept) { return self.driver->find_failure(slept); });
  }
  if (may_post())
    self.postings = std::make_unique<tables::Postings>(self.tables, self.options.placement.sources());
  self.contributors = 0;
  self.joins = self.communicator.impl().joins;
  for (Reader& reader : self.readers) reader.contributed = reader.delivered = self.driver->begun();
  self.phase = Phase::connected;
}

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
    Reader& reader = self.readers[worker];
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
  impl_->require(impl_->phase == Phase::connected && reason,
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
  const Reader& reader = impl_->readers[worker];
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
  self.driver->await_end(worker, exchange);
  self.driver->throw_if_failed();
  while (!spin_until(std::chrono::milliseconds(2), [&] { return self.inbox->help_to_pull(worker); }))
    continue;
  return {self.inbox->pulled(), self.subscribed, self.driver->time_of(worker) - before};
}

std::optional<PulledSpikes> Exchange::try_pull(Worker worker) {
  if (!progress(worker)) return std::nullopt;
  impl_->driver->throw_if_failed();
  return impl_->inbox->help_to_pull(worker) ? std::optional(pull(worker)) : std::nullopt;
}

bool Exchange::may_post() const {
  const Impl& self = *impl_;
  self.require(self.phase >= Phase::finished, "may_post() must come after finish()");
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
  Reader& reader = self.readers[worker];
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

void Exchange::meet(Worker worker) { impl_->handover->meet(worker); }

Duration Exchange::end_delivery(Worker worker) {
  // Worker 0 usually begins the next exchange. Its check of these then holds nobody up.
  if (worker == 0) {
    for (const Reader& reader : impl_->readers) prefetch(&reader.delivered);
  }
  impl_->driver->enter(worker, Trace::Kind::compute);
  return impl_->driver->time_of(worker) - impl_->readers[worker].time_before;
}

void Exchange::close() {
  impl_->require(impl_->phase == Phase::connected, "close() must come once, after connect()");
  impl_->driver->await_end_alone();
  impl_->driver->throw_if_failed();
  impl_->require(impl_->all_delivered(), "every worker must deliver() before close()");
  impl_->communicator.impl().save_guard.check(this);
  impl_->phase = Phase::finished;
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
  for (const Reader& reader : self.readers) {
    stats.deliveries += reader.batcher.deliveries();
    stats.buffer_bytes += reader.batcher.bytes() + reader.fired.capacity() * sizeof(Spike);
  }
  return stats;
}

}  // namespace spikemux
