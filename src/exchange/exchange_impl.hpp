// The state of an Exchange, which exchange_setup.cpp builds and exchange.cpp takes through the intervals.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <optional>

#include "exchange/driver.hpp"
#include "exchange/group/buffers.hpp"
#include "exchange/group/member.hpp"
#include "exchange/tables/check_id.hpp"
#include "exchange/tables/inbox/inbox.hpp"
#include "exchange/tables/inbox/postings.hpp"
#include "exchange/tables/setup/builder.hpp"
#include "spikemux/exchange.hpp"

namespace spikemux {

class Exchange::Impl {
 public:
  /// While frames are under way, a worker relays after about so many deliveries.
  static constexpr std::uint64_t deliveries_between_polls = 16384;

  enum class Phase { counting, indexing, placing, finished, connected };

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

    /// The one that its next pull() gives.
    std::size_t& pulled_part_of(std::uint64_t exchange) {
      if (std::exchange(pulled, exchange) != exchange) pulled_part = 0;
      return pulled_part;
    }

    tables::Batcher batcher;
    tables::RowBatch batch;  ///< What is left of the batcher's last.
    std::uint64_t unpolled_deliveries = 0;
    bool has_read_all = false;
    Duration time_before{};         ///< The driver's for this worker, when its delivery began.
    std::uint64_t contributed = 0;  ///< The exchange to which it did last.
    std::uint64_t pulled = 0;       ///< The same for pull().
    std::size_t pulled_part = 0;
    /// The thread that begins an exchange reads from here on, so this is apart from what delivering keeps
    /// writing.
    alignas(64) std::uint64_t delivered = 0;
    std::vector<Spike> fired;  ///< Its contribution.
    Interval interval;
    Ballot ballot;
  };

  Impl(Communicator& its_communicator, Workers& its_workers, const ExchangeOptions& its_options);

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

  bool pulls_in_parts() const { return options.pulls_in_parts && !subscribed.empty(); }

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

}  // namespace spikemux
