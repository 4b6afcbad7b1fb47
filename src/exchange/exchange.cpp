#include "spikemux/exchange.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <optional>

#include "exchange/tables/builder.hpp"
#include "exchange/tables/check_id.hpp"
#include "exchange/tables/inbox.hpp"

namespace spikemux {
namespace {

enum class Phase { counting, placing, finished, connected };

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
  return options;
}

/// Collective.
void compare_options(const ExchangeOptions& options, Communicator& communicator) {
  const std::array<std::pair<const char*, std::uint64_t>, 5> settings{{
      {"placement", options.placement.digest()},
      {"number of threads", options.threads},
      {"number of synapse types", options.synapse_types},
      {"compression", static_cast<std::uint64_t>(options.compression)},
      {"sharing", static_cast<std::uint64_t>(options.sharing)},
  }};
  // The largest complement is the smallest value's, so one reduction gives both extremes.
  std::vector<std::uint64_t> values;
  for (const auto& setting : settings) values.insert(values.end(), {setting.second, ~setting.second});
  const std::vector<std::uint64_t> largest = all_reduce(communicator, Channel::main, values, Reduction::max);
  for (std::size_t i = 0; i < settings.size(); ++i) {
    if (largest[2 * i] == ~largest[2 * i + 1]) continue;
    throw UsageError(fmt::format("the processes differ in their {}", settings[i].first));
  }
}

struct alignas(64) Reader {
  explicit Reader(const tables::Tables& tables)
      : batcher(static_cast<SynapseType>(tables.slot_counts.size())) {}

  tables::Batcher batcher;
  std::uint64_t last_exchange = 0;  ///< The one that it delivered last.
};

}  // namespace

class Exchange::Impl {
 public:
  Impl(Communicator& its_communicator, Workers& its_workers, const ExchangeOptions& its_options)
      : communicator(its_communicator),
        workers(its_workers),
        options(checked(its_options, communicator, workers.size())),
        router(communicator, options.placement),
        builder(std::in_place, options, workers) {}

  void require(bool in_order, const char* rule) const {
    if (!in_order) throw UsageError(rule);
  }

  void check_type(SynapseType type) const {
    require(phase != Phase::counting, "slots and rows are known only after assign_slots()");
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

  bool all_delivered() const {
    return std::all_of(readers.begin(), readers.end(),
                       [&](const Reader& reader) { return reader.last_exchange == exchanges; });
  }

  void open_delivery() {
    if (handover) handover->prepare();
    ++exchanges;
  }

  Communicator& communicator;
  Workers& workers;
  const ExchangeOptions options;
  SpikeRouter router;
  Phase phase = Phase::counting;
  std::optional<tables::Builder> builder;
  tables::Tables tables;
  std::unique_ptr<tables::Inbox> inbox;
  std::optional<detail::Handover> handover;
  std::vector<Reader> readers;  // by worker
  std::uint64_t exchanges = 0;
  Interval interval;
  bool in_parts = false;
  ExchangeStats stats;
};

Exchange::Exchange(Communicator& communicator, Workers& workers, const ExchangeOptions& options)
    : impl_(std::make_unique<Impl>(communicator, workers, options)) {}

Exchange::~Exchange() = default;

void Exchange::count(Thread thread, SynapseType type, std::span<const SourceId> sources) {
  impl_->require(impl_->phase == Phase::counting, "count() must come before assign_slots()");
  impl_->builder->count(thread, type, sources);
}

void Exchange::assign_slots() {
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

void Exchange::place(Thread thread, SynapseType type, std::span<const SourceId> sources,
                     std::span<Slot> slots) {
  impl_->require(impl_->phase == Phase::placing, "place() must come between assign_slots() and finish()");
  impl_->builder->place(impl_->tables, thread, type, sources, slots);
}

void Exchange::finish() {
  Impl& self = *impl_;
  self.require(self.phase == Phase::placing, "finish() must come once, after assign_slots()");
  self.builder->check_placed(self.tables);
  self.builder.reset();
  self.inbox = self.options.compression == Compression::off
                   ? make_addressed_inbox(self.tables, self.router, self.options.placement, self.communicator)
                   : make_compressed_inbox(self.tables, self.router, self.options, self.workers);
  const Worker workers = self.tables.workers;
  if (self.tables.hands_over()) self.handover.emplace(workers, self.tables.slots());
  self.readers.reserve(workers);
  for (Worker worker = 0; worker < workers; ++worker) self.readers.emplace_back(self.tables);
  self.phase = Phase::finished;
}

void Exchange::for_each_row(Worker worker, SynapseType type,
                            const std::function<void(const Row&)>& visit) const {
  impl_->check_type(type);
  impl_->check_worker(worker);
  impl_->tables.for_each_row(worker, type, visit);
}

void Exchange::connect() {
  Impl& self = *impl_;
  self.require(self.phase >= Phase::finished, "connect() must come after finish()");
  self.phase = Phase::finished;
  compare_options(self.options, self.communicator);
  self.inbox->connect();
  for (Reader& reader : self.readers) reader.last_exchange = self.exchanges;
  self.phase = Phase::connected;
}

Ballot Exchange::exchange(Interval interval, std::span<const Spike> fired, Ballot ballot,
                          const std::function<bool()>& idle, const std::function<void()>& early) {
  Impl& self = *impl_;
  self.require(self.phase == Phase::connected, "exchange() must come between connect() and close()");
  self.require(self.all_delivered(), "every worker must deliver() before the next exchange()");
  self.check_spikes(interval, fired);
  self.interval = interval;
  self.in_parts = static_cast<bool>(early);
  const std::function<void()> deliver_part = [&self, &early] {
    self.open_delivery();
    early();
    self.require(self.all_delivered(), "every worker must deliver() in each call of `early`");
  };
  const Ballot tally = self.inbox->exchange(interval, fired, ballot, idle, early ? deliver_part : nullptr);
  self.open_delivery();
  return tally;
}

Interval Exchange::interval() const { return impl_->interval; }

bool Exchange::in_parts() const { return impl_->in_parts; }

detail::Handover* Exchange::begin_delivery(Worker worker) {
  Impl& self = *impl_;
  self.require(self.phase >= Phase::finished, "deliver() must come after exchange()");
  self.check_worker(worker);
  Reader& reader = self.readers[worker];
  self.require(reader.last_exchange != self.exchanges,
               "a worker must deliver() only once after each exchange()");
  reader.last_exchange = self.exchanges;
  self.inbox->rewind(worker);
  reader.batcher.restart();
  return self.handover && !self.inbox->empty() ? &*self.handover : nullptr;
}

detail::RowBatch Exchange::next_batch(Worker worker) {
  Reader& reader = impl_->readers[worker];
  for (;;) {
    const detail::RowBatch batch = reader.batcher.next();
    if (!batch.rows.empty() || !impl_->inbox->gather(worker, reader.batcher)) return batch;
    reader.batcher.sort_by_type();
  }
}

void Exchange::close() {
  impl_->require(impl_->phase == Phase::connected, "close() must come once, after connect()");
  impl_->phase = Phase::finished;
  impl_->router.close();
}

ExchangeStats Exchange::stats() const {
  const Impl& self = *impl_;
  ExchangeStats stats = self.stats;
  const RouterTimes times = self.router.times();
  stats.busy = times.busy;
  stats.waiting = times.waiting;
  stats.table_bytes = self.tables.bytes() + self.router.table_bytes();
  stats.buffer_bytes = self.router.buffer_bytes() + (self.handover ? self.handover->bytes() : 0);
  if (self.inbox) {
    stats.entries = self.inbox->entries();
    stats.busy += self.inbox->busy();
    stats.table_bytes += self.inbox->table_bytes();
    stats.buffer_bytes += self.inbox->buffer_bytes();
  }
  for (const Reader& reader : self.readers) {
    stats.deliveries += reader.batcher.deliveries();
    stats.buffer_bytes += reader.batcher.bytes();
  }
  return stats;
}

}  // namespace spikemux
