// An Exchange before its first interval: checking the options, building the tables, and connecting.
#include <array>

#include "exchange/exchange_impl.hpp"
#include "spikemux/digest.hpp"
#include "spikemux/hubs.hpp"

namespace spikemux {
namespace {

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
      {"number of synapse types", options.synapse_types},
      {"compression", static_cast<std::uint64_t>(options.compression)},
      // Otherwise a process's threads are its own affair.
      {"number of threads", options.compression == Compression::off ? options.threads : 0},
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

}  // namespace

Exchange::Impl::Impl(Communicator& its_communicator, Workers& its_workers, const ExchangeOptions& its_options)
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

Exchange::Exchange(Communicator& communicator, Workers& workers, const ExchangeOptions& options)
    : impl_(std::make_unique<Impl>(communicator, workers, options)) {}

Exchange::~Exchange() = default;

void Exchange::count(Thread thread, SynapseType type, std::span<const SourceId> sources) {
  impl_->require_slots();
  impl_->require(impl_->phase == Impl::Phase::counting, "count() must come before assign_slots()");
  impl_->builder->count(thread, type, sources);
}

void Exchange::assign_slots() {
  impl_->require_slots();
  impl_->require(impl_->phase == Impl::Phase::counting, "assign_slots() may be called only once");
  impl_->tables = impl_->builder->assign_slots(impl_->stats);
  impl_->phase = Impl::Phase::placing;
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
  impl_->require(impl_->phase != Impl::Phase::counting, "the sharing is known only after assign_slots()");
  return impl_->tables.grouping == tables::Grouping::per_process ? Sharing::by_source : Sharing::by_target;
}

const ExchangeOptions& Exchange::options() const { return impl_->options; }

Workers& Exchange::workers() const { return impl_->workers; }

Communicator& Exchange::communicator() const { return impl_->communicator; }

void Exchange::place(Thread thread, SynapseType type, std::span<const SourceId> sources,
                     std::span<Slot> slots) {
  impl_->require(impl_->phase == Impl::Phase::placing,
                 "place() must come between assign_slots() and finish()");
  impl_->require(impl_->builder.has_value(), "place() cannot follow skip_placing()");
  impl_->builder->place(impl_->tables, thread, type, sources, slots);
}

void Exchange::skip_placing() {
  impl_->require(impl_->phase == Impl::Phase::placing,
                 "skip_placing() must come between assign_slots() and finish()");
  impl_->builder.reset();
}

void Exchange::index(Worker worker, SynapseType type, Slot synapses, const SourceOf& source_of) {
  impl_->require(impl_->phase == Impl::Phase::indexing,
                 "index() needs Storage::sorted, and comes before finish()");
  impl_->tables.sorted->add(worker, type, synapses, source_of);
}

void Exchange::subscribe(std::span<const SourceRange> ranges) {
  Impl& self = *impl_;
  self.require(self.phase < Impl::Phase::finished, "subscribe() must come before finish()");
  self.require(self.options.compression != Compression::off, "subscribe() does not go with Compression::off");
  for (const SourceRange range : ranges) {
    if (range.first <= range.end && range.end <= self.options.placement.sources()) continue;
    throw UsageError(fmt::format("{} up to {} is no range among {} sources", range.first, range.end,
                                 self.options.placement.sources()));
  }
  self.subscribed.insert(self.subscribed.end(), ranges.begin(), ranges.end());
}

void Exchange::finish() {
  Impl& self = *impl_;
  if (self.phase == Impl::Phase::indexing) {
    self.tables.count_sorted(self.options.synapse_types);
  } else {
    self.require(self.phase == Impl::Phase::placing, "finish() must come once, after assign_slots()");
    if (self.builder) self.builder->check_placed(self.tables);
    self.builder.reset();
  }
  self.subscribed = routing::union_of(std::move(self.subscribed));
  self.only_pulls = self.tables.slots() == 0;
  self.inbox =
      self.options.compression == Compression::off
          ? make_addressed_inbox(self.tables, self.router, self.options.placement, self.communicator)
          : make_compressed_inbox(self.tables, self.router, self.options, self.workers, self.subscribed);
  const Worker workers = self.tables.workers;
  self.readers.reserve(workers);
  for (Worker worker = 0; worker < workers; ++worker) self.readers.emplace_back(self.tables);
  self.driver.emplace(self.router, *self.inbox, self.workers, self.communicator);
  self.phase = Impl::Phase::finished;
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
  self.require(self.phase >= Impl::Phase::finished, "connect() must come after finish()");
  self.require(!self.is_forgotten(),
               "every worker must deliver() before connect(), unless cancel_exchange() or join() gave the "
               "interval up");
  self.phase = Impl::Phase::finished;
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
  for (Impl::Reader& reader : self.readers) reader.contributed = reader.delivered = self.driver->begun();
  self.phase = Impl::Phase::connected;
}

}  // namespace spikemux
