#include "footprint.hpp"

#include "process.hpp"
#include "support/local_network.hpp"

namespace spikemux::bench {
namespace {

/// Stores no synapses, but fills the buffers as an application with 8-byte deliveries would.
struct Scatterer {
  using Item = Input;

  template <class Out>
  void read(SynapseType, std::span<const RowSpike> rows, Out& out) const {
    for (const RowSpike& row : rows) {
      for (Slot slot = row.first; slot < row.first + row.count; ++slot) out.send(mix(slot) % workers, Item{});
    }
  }
  void apply(const Item&) const {}

  Worker workers;
};

void build(Exchange& exchange, const Workload& workload) {
  const auto for_each_batch = [&](const std::function<void(const Batch&)>& take) {
    exchange.workers().run([&](Worker worker) {
      for (Thread thread = worker; thread < workload.threads; thread += exchange.workers().size()) {
        workload.for_each_batch(thread, take);
      }
    });
  };
  for_each_batch([&](const Batch& batch) { exchange.count(batch.thread, batch.type, batch.sources); });
  exchange.assign_slots();
  for_each_batch([&](const Batch& batch) {
    std::vector<Slot> slots(batch.sources.size());
    exchange.place(batch.thread, batch.type, batch.sources, slots);
  });
  exchange.finish();
}

ExchangeStats run_rank(Communicator& communicator, Workload workload, const Setting& setting,
                       std::span<const std::vector<Spike>> spikes) {
  const Rank rank = communicator.rank();
  const std::unique_ptr<Workers> workers = make_thread_pool(rank == 0 ? setting.workers : 1);
  Exchange exchange(communicator, *workers, options_for(workload, setting));
  workload.seed += rank;
  build(exchange, workload);
  exchange.connect();
  for (std::uint32_t index = 0; index < spikes.size(); ++index) {
    std::vector<Spike> fired;
    std::copy_if(spikes[index].begin(), spikes[index].end(), std::back_inserter(fired),
                 [&](Spike spike) { return spike.source % workload.processes == rank; });
    exchange.exchange(Workload::interval(index), fired);
    workers->run([&](Worker worker) {
      Scatterer scatterer{workers->size()};
      exchange.deliver(worker, scatterer);
    });
  }
  exchange.close();
  return exchange.stats();
}

}  // namespace

ExchangeStats footprint(const Workload& workload, const Setting& setting) {
  std::vector<std::vector<Spike>> spikes(workload.intervals);
  for (std::uint32_t index = 0; index < spikes.size(); ++index) spikes[index] = workload.spikes(index);
  const std::unique_ptr<Scheduler> scheduler = make_system_scheduler();
  ExchangeStats result;
  test::run_ranks(test::make_machines(workload.processes, workload.processes), [&](Transport& transport) {
    Communicator communicator(transport, *scheduler, {});
    communicator.join();
    const ExchangeStats stats = run_rank(communicator, workload, setting, spikes);
    if (communicator.rank() == 0) result = stats;
    communicator.leave();
  });
  return result;
}

}  // namespace spikemux::bench
