#include "exchange/harness.hpp"

#include <algorithm>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <tuple>

#include "support/local_network.hpp"

namespace spikemux::test {
namespace {

constexpr std::uint32_t unused = ~0U;

void check(bool holds, const char* promise) {
  if (!holds) throw std::logic_error(std::string("broken promise: ") + promise);
}

Placement placement_of(const Network& network, const Layout& layout) {
  if (!layout.scattered) return Placement::round_robin(network.neurons, layout.processes);
  return Placement::custom(network.neurons, layout.processes,
                           [&](SourceId id) { return mix(id) % layout.processes; });
}

Thread thread_of(const Placement& placement, const Layout& layout, SourceId neuron) {
  return placement.index_of(neuron) % layout.threads;
}

/// One rank's host program. A synapse is just the index of its connection.
class Process {
 public:
  Process(const Network& network, const Layout& layout, Communicator& communicator, Deliveries& arrived)
      : network_(network),
        layout_(layout),
        rank_(communicator.rank()),
        placement_(placement_of(network, layout)),
        workers_(make_thread_pool(layout.workers)),
        exchange_(communicator, *workers_,
                  {placement_, layout.threads, network.types, layout.compression, layout.sharing, 0, 0}),
        arrived_(arrived),
        last_step_(network.connections.size()),
        last_transmitted_(network.connections.size()) {}

  const Exchange& exchange() const { return exchange_; }

  void build() {
    for_each_batch(
        [&](Thread thread, SynapseType type, auto sources, auto) { exchange_.count(thread, type, sources); });
    exchange_.assign_slots();
    for (SynapseType type = 0; type < network_.types; ++type) {
      synapses_.emplace_back(exchange_.slot_count(type), unused);
      row_steps_.emplace_back(exchange_.row_count(type));
    }
    if (layout_.host == Host::dispatcher || layout_.host == Host::split)
      dispatcher_.emplace(exchange_, layout_.order);
    if (layout_.host == Host::own_order) own_order_.emplace(exchange_, layout_.order);
    for_each_batch([&](auto... batch) { place(batch...); });
    exchange_.finish();
  }

  void run() {
    exchange_.connect();
    Step last_step = 1;
    for (const Spike spike : network_.spikes) last_step = std::max(last_step, spike.step);
    const Step intervals = (last_step - 1) / network_.interval_steps + 1;
    const auto deliver_all = [&] { workers_->run([&](Worker worker) { deliver(worker); }); };
    for (Step k = 0, way = layout_.threads + rank_; k < intervals; ++k, ++way) {  // all ways go together
      if (way % 4 == 0) {
        const Step end = std::min(k + 3, intervals);
        workers_->run([&](Worker worker) { exchange_in_one_region(worker, k, end); });
        k = end - 1;
      } else if (way % 4 == 1) {
        exchange_.begin_exchange(interval(k), fired(k));
        deliver_all();
        check(exchange_.progress(), "a delivery ends its exchange");
      } else {
        exchange_.exchange(interval(k), fired(k), {}, {},
                           way % 4 == 2 ? std::function(deliver_all) : nullptr);
        deliver_all();
      }
    }
    exchange_.close();
  }

  /// Checks that the rows cover every slot once, and returns their digest.
  Digest check_rows() const {
    Digest digest = rank_;
    const bool shared = exchange_.sharing() == Sharing::by_source;
    for (SynapseType type = 0; type < network_.types; ++type) {
      std::set<std::uint32_t> ids;
      Slot covered = 0;
      for (Worker worker = 0; worker < (shared ? 1 : layout_.workers); ++worker) {
        const Slot worker_first = covered;
        SourceId previous = 0;
        Slot end = covered;
        exchange_.for_each_row(worker, type, [&](const Row& row) {
          check(row.source >= std::exchange(previous, row.source), "rows come by ascending source");
          check(row.id < exchange_.row_count(type) && ids.insert(row.id).second, "row ids are distinct");
          check(row.first >= worker_first, "a worker's slots are contiguous");
          if (layout_.host != Host::own_order)
            check_slots(type, row, shared ? std::nullopt : std::optional(worker));
          covered += row.count;
          end = std::max(end, row.first + row.count);
          for (const std::uint64_t value : {row.first, Slot{row.count}, Slot{row.id}, Slot{row.source}}) {
            digest = mix(digest ^ value);
          }
        });
        check(end == covered, "a worker's slots are contiguous");
      }
      check(covered == exchange_.slot_count(type), "the rows cover all slots");
      check(exchange_.row_count(type) <= 2 * ids.size(), "row ids are nearly dense");
    }
    return digest;
  }

 private:
  struct Visitor {
    using Item = Delivery;

    template <class Out>
    void read(SynapseType type, std::span<const RowSpike> rows, Out& out) {
      for (const RowSpike& row : rows) {
        // Unguarded, so that the race detector sees it if two workers read one row.
        check(std::exchange(process.row_steps_[type].at(row.id), row.step) <= row.step,
              "a row's steps ascend");
        check(row.count > 0, "no row is empty");
        for (Slot slot = row.first; slot < row.first + row.count; ++slot) {
          const std::uint32_t connection = process.synapses_[type].at(slot);
          check(process.network_.connections[connection].source == row.source, "a row names its source");
          out.send(process.worker_of(connection), {row.step, connection});
        }
      }
    }

    void prefetch(const Delivery& delivery) const {
      check(delivery.step > 0, "only real items are prefetched");
    }
    void apply(const Delivery& delivery) { process.receive(worker, delivery); }

    Process& process;
    Worker worker;
  };

  Interval interval(Step k) const {
    return {k * network_.interval_steps + 1, (k + 1) * network_.interval_steps};
  }

  std::vector<Spike> fired(Step k) const {
    std::vector<Spike> spikes;
    std::ranges::copy_if(network_.spikes, std::back_inserter(spikes), [&](Spike spike) {
      return (spike.step - 1) / network_.interval_steps == k && placement_.rank_of(spike.source) == rank_;
    });
    return spikes;
  }

  void exchange_in_one_region(Worker worker, Step first, Step end) {
    for (Step k = first; k < end; ++k) {
      std::vector<Spike> own = fired(k);
      std::erase_if(own, [&](Spike spike) { return spike.source % layout_.workers != worker; });
      exchange_.contribute(worker, interval(k), own);
      deliver(worker);
      exchange_.end_exchange(worker);
    }
  }

  Thread target_thread(std::uint32_t connection) const {
    return thread_of(placement_, layout_, network_.connections[connection].target);
  }
  Worker worker_of(std::uint32_t connection) const { return target_thread(connection) % layout_.workers; }

  template <class Take>
  void for_each_batch(Take&& take) {
    std::vector<std::map<std::pair<SynapseType, Thread>, std::vector<std::uint32_t>>> groups(layout_.workers);
    for (std::uint32_t i = 0; i < network_.connections.size(); ++i) {
      const Connection& connection = network_.connections[i];
      if (placement_.rank_of(connection.target) != rank_) continue;
      groups[worker_of(i)][{connection.type, target_thread(i)}].push_back(i);
    }
    workers_->run([&](Worker worker) {
      for (const auto& group : groups[worker]) {
        for (std::span<const std::uint32_t> rest = group.second; !rest.empty();) {
          const std::span<const std::uint32_t> batch = rest.first(std::min(rest.size(), layout_.batch));
          std::vector<SourceId> sources;
          for (const std::uint32_t i : batch) sources.push_back(network_.connections[i].source);
          take(group.first.second, group.first.first, std::span<const SourceId>(sources), batch);
          rest = rest.subspan(batch.size());
        }
      }
    });
  }

  void place(Thread thread, SynapseType type, std::span<const SourceId> sources,
             std::span<const std::uint32_t> connections) {
    if (own_order_) return own_order_->place(thread, type, sources, connections);
    std::vector<Slot> slots(sources.size());
    dispatcher_ ? dispatcher_->place(thread, type, sources, slots)
                : exchange_.place(thread, type, sources, slots);
    for (std::size_t i = 0; i < slots.size(); ++i) {
      check(std::exchange(synapses_[type].at(slots[i]), connections[i]) == unused,
            "a slot is given out once");
    }
  }

  void check_slots(SynapseType type, const Row& row, std::optional<Worker> owner) const {
    std::map<Thread, std::uint32_t> previous;
    for (Slot slot = row.first; slot < row.first + row.count; ++slot) {
      const std::uint32_t connection = synapses_[type].at(slot);
      check(network_.connections.at(connection).source == row.source, "a row holds its source's synapses");
      check(!owner || owner == worker_of(connection), "a worker's rows hold its own synapses");
      check(std::exchange(previous[target_thread(connection)], connection) <= connection,
            "a thread's connections get ascending slots");
    }
  }

  void deliver(Worker worker) {
    if (own_order_) {
      own_order_->deliver(
          worker,
          [&](SynapseType type, std::uint32_t connection, Step step) {
            check(network_.connections.at(connection).type == type, "a handle comes with its type");
            receive(worker, {step, connection});
          },
          [&](SynapseType, std::uint32_t connection) { return &network_.connections.at(connection); });
    } else if (layout_.host == Host::split) {
      dispatcher_->deliver_split(
          worker,
          [&](SynapseType type, Slot slot, Step step) {
            const std::uint32_t connection = synapses_[type].at(slot);
            // Unguarded, so that the race detector sees it if two workers change one synapse.
            check(std::exchange(last_transmitted_[connection], step) <= step,
                  "a synapse transmits in step order");
            return Delivery{step, connection};
          },
          [&](Delivery delivery) { receive(worker, delivery); });
    } else if (dispatcher_) {
      dispatcher_->deliver(worker, [&](SynapseType type, Slot slot, Step step) {
        receive(worker, {step, synapses_[type].at(slot)});
      });
    } else {
      Visitor visitor{*this, worker};
      exchange_.deliver(worker, visitor);
    }
  }

  void receive(Worker worker, Delivery delivery) {
    check(worker == worker_of(delivery.connection), "the owner gets the delivery");
    check(std::exchange(last_step_[delivery.connection], delivery.step) <= delivery.step,
          "a synapse's steps ascend");
    arrived_[network_.connections[delivery.connection].target].push_back(delivery);
  }

  const Network& network_;
  const Layout& layout_;
  Rank rank_;
  Placement placement_;
  std::unique_ptr<Workers> workers_;
  Exchange exchange_;
  std::optional<Dispatcher> dispatcher_;
  std::optional<OwnOrderDispatcher<>> own_order_;
  Deliveries& arrived_;
  std::vector<std::vector<std::uint32_t>> synapses_;  // by type, then slot
  std::vector<std::vector<Step>> row_steps_;          // by type, then row id
  std::vector<Step> last_step_;                       // by connection
  std::vector<Step> last_transmitted_;                // by connection
};

}  // namespace

std::ostream& operator<<(std::ostream& out, const Layout& layout) {
  return out << layout.processes << "x" << layout.threads << " on " << layout.workers
             << " workers, compression " << static_cast<int>(layout.compression) << ", sharing "
             << static_cast<int>(layout.sharing) << ", host " << static_cast<int>(layout.host) << ", order "
             << static_cast<int>(layout.order) << ", scattered " << layout.scattered << ", batches of "
             << layout.batch;
}

std::vector<Layout> every_setting(Layout base) {
  std::vector<Layout> layouts;
  for (const Compression compression : {Compression::automatic, Compression::on, Compression::off}) {
    for (const Sharing sharing : {Sharing::by_target, Sharing::by_source}) {
      base.compression = compression;
      base.sharing = sharing;
      if (compression != Compression::off || sharing == Sharing::by_target) layouts.push_back(base);
    }
  }
  return layouts;
}

Deliveries Outcome::sorted() const {
  Deliveries result = arrived;
  for (std::vector<Delivery>& deliveries : result) std::sort(deliveries.begin(), deliveries.end());
  return result;
}

std::uint64_t Outcome::total(std::uint64_t ExchangeStats::*field) const {
  std::uint64_t sum = 0;
  for (const ExchangeStats& each : stats) sum += each.*field;
  return sum;
}

void with_communicators(Rank processes, const std::function<void(Communicator&)>& body) {
  const std::unique_ptr<Scheduler> scheduler = make_system_scheduler();
  run_ranks(make_machines(processes), [&](Transport& transport) {
    Communicator communicator(transport, *scheduler, {});
    communicator.join();
    try {
      body(communicator);
    } catch (const PeerAborted&) {
      return;  // the rank that aborted reports why
    } catch (const std::exception& error) {
      communicator.abort(1, error.what());
      throw;
    }
    communicator.leave();
  });
}

Outcome simulate(const Network& network, const Layout& layout) {
  Outcome outcome{Deliveries(network.neurons), std::vector<ExchangeStats>(layout.processes),
                  std::vector<Sharing>(layout.processes)};
  std::atomic<Digest> digest{0};
  with_communicators(layout.processes, [&](Communicator& communicator) {
    Process process(network, layout, communicator, outcome.arrived);
    process.build();
    digest += process.check_rows();
    process.run();
    outcome.stats[communicator.rank()] = process.exchange().stats();
    outcome.sharings[communicator.rank()] = process.exchange().sharing();
  });
  outcome.table_digest = digest;
  return outcome;
}

Deliveries expected_deliveries(const Network& network) {
  std::multimap<SourceId, Step> steps;
  for (const Spike spike : network.spikes) steps.emplace(spike.source, spike.step);
  Outcome outcome{Deliveries(network.neurons), {}, {}};
  for (std::uint32_t i = 0; i < network.connections.size(); ++i) {
    const auto range = steps.equal_range(network.connections[i].source);
    for (auto spike = range.first; spike != range.second; ++spike) {
      outcome.arrived[network.connections[i].target].push_back({spike->second, i});
    }
  }
  return outcome.sorted();
}

Deliveries expected_canonical_deliveries(const Network& network) {
  const auto key = [&](const Delivery& delivery) {
    const Connection& connection = network.connections[delivery.connection];
    return std::tuple(delivery.step, connection.source, connection.type, delivery.connection);
  };
  Deliveries result = expected_deliveries(network);
  for (std::vector<Delivery>& deliveries : result) {
    std::sort(deliveries.begin(), deliveries.end(),
              [&](const auto& a, const auto& b) { return key(a) < key(b); });
  }
  return result;
}

std::uint64_t expected_entries(const Network& network, const Layout& layout) {
  const Placement placement = placement_of(network, layout);
  const bool off = layout.compression == Compression::off;
  std::map<SourceId, std::set<std::tuple<Rank, Thread, SynapseType>>> addresses;
  for (const Connection& each : network.connections) {
    addresses[each.source].emplace(placement.rank_of(each.target),
                                   off ? thread_of(placement, layout, each.target) : 0, off ? each.type : 0);
  }
  std::uint64_t entries = 0;
  for (const Spike spike : network.spikes) entries += addresses[spike.source].size();
  return entries;
}

}  // namespace spikemux::test
