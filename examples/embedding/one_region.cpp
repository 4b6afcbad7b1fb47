// A simulator of NEST's shape on top of spikemux. It has one long parallel region, and each thread keeps an
// array of synapses for each type, sorted by source. The exchange runs beside its deliveries, those with long
// delays wait for their deadline, and its result is the same on every layout.
//
//   OMP_NUM_THREADS=4 mpirun -n 2 ./one_region STEPS [deadline|at-once]
#include <algorithm>
#include <array>
#include <iostream>
#include <spikemux/input_sums.hpp>
#include <spikemux/mpi_transport.hpp>
#include <spikemux/openmp_workers.hpp>
#include <spikemux/sorted_dispatcher.hpp>

using namespace spikemux;

namespace {

constexpr SourceId neuron_count = 2000;
constexpr SourceId excitatory_count = 1600;
constexpr std::uint32_t inputs_per_neuron = 200;
constexpr Step min_delay = 15;  // and so the interval
constexpr Step max_delay = 45;
constexpr WeightBounds weight_bounds{.small = 0.1, .large = 3, .indegree = inputs_per_neuron};

enum Type : SynapseType { fixed, depressing, type_count };

struct Synapse {
  SourceId source = 0;
  std::uint32_t target = 0;  ///< Its index on the thread.
  Step delay = 0;
  double weight = 0;
  double resources = 1;
  Step last_spike = 0;
};

/// Leaky, with a current that decays. In mV, for steps of 0.1 ms.
struct Neuron {
  double potential = 0;
  double current = 0;

  /// Returns whether it fired.
  bool update(double input, double noise) {
    current = 0.9 * current + input;
    potential = 0.99 * potential + 0.1 * current + noise;
    const bool fires = potential >= 20;
    if (fires) potential = 0;
    return fires;
  }
};

/// In [0, 1). It depends on what is drawn, and not on who draws it or when.
double draw(std::uint64_t neuron, std::uint64_t number, std::uint64_t purpose) {
  return static_cast<double>(mix(mix(mix(neuron) + number) + purpose) >> 11) * 0x1p-53;
}

/// One thread's neurons, and the synapses that lead to them. No other thread touches either.
class Partition {
 public:
  explicit Partition(std::vector<SourceId> ids)
      : ids_(std::move(ids)), neurons_(ids_.size()), input_(ids_.size(), max_delay, weight_bounds) {
    for (std::uint32_t target = 0; target < ids_.size(); ++target) {
      for (std::uint32_t n = 0; n < inputs_per_neuron; ++n) {
        const SourceId id = ids_[target];
        const auto source = static_cast<SourceId>(draw(id, n, 1) * neuron_count);
        const auto delay = static_cast<Step>(min_delay + draw(id, n, 2) * (max_delay - min_delay + 1));
        const bool excitatory = source < excitatory_count;
        const double weight = (0.5 + draw(id, n, 3)) * (excitatory ? 0.5 : -2);
        synapses_[excitatory && n % 2 == 0 ? depressing : fixed].push_back({source, target, delay, weight});
      }
    }
    for (std::vector<Synapse>& synapses : synapses_)
      std::ranges::sort(synapses, {}, [](const Synapse& each) { return std::pair(each.source, each.delay); });
  }

  void index(SortedDispatcher& dispatcher, Worker worker, bool by_deadline) const {
    for (SynapseType type = 0; type < type_count; ++type) {
      const std::vector<Synapse>& synapses = synapses_[type];
      const SourceOf source_of = [&](Slot slot) { return synapses[slot].source; };
      const SortedDispatcher::DelayOf delay_of = [&](Slot slot) { return synapses[slot].delay; };
      dispatcher.index(worker, type, synapses.size(), source_of, by_deadline ? delay_of : nullptr);
    }
  }

  std::vector<Spike> update(Interval interval) {
    std::vector<Spike> fired;
    input_.take(interval, [&](std::span<const InputSums::Arrived> arrived) {
      for (std::uint32_t index = 0; index < neurons_.size(); ++index) {
        for (Step step = interval.first; step <= interval.last; ++step) {
          const InputSums::Arrived& sums = arrived[step - interval.first];
          const double noise = 2 * draw(ids_[index], step, 0) - 0.8;
          if (neurons_[index].update(sums.excitatory(index) + sums.inhibitory(index), noise))
            fired.push_back({step, ids_[index]});
        }
      }
    });
    return fired;
  }

  void receive(SynapseType type, std::span<const RowSpike> rows) {
    Synapse* synapses = synapses_[type].data();
    const auto locate = [&](Slot slot) { return synapses + slot; };
    for_each_prefetched(rows, locate, [&](const RowSpike& row) {
      input_.add(std::span(synapses + row.first, row.count), [&](Synapse& synapse) {
        const double weight = type == fixed ? synapse.weight : depress(synapse, row.step);
        return InputSums::Input{synapse.target, row.step + synapse.delay, weight};
      });
    });
  }

  /// Of the neurons and synapses. It adds up over threads and processes.
  Digest digest() const {
    Digest sum = 0;
    for (const Neuron& neuron : neurons_) sum += checksum(bytes_of(neuron));
    for (const Synapse& synapse : synapses_[depressing]) sum += checksum(bytes_of(synapse.resources));
    return sum;
  }

 private:
  static double depress(Synapse& synapse, Step step) {
    const double resources = std::min(1.0, synapse.resources + (step - synapse.last_spike) * 2e-4);
    synapse.resources = 0.7 * resources;
    synapse.last_spike = step;
    return synapse.weight * resources;
  }

  std::vector<SourceId> ids_;
  std::vector<Neuron> neurons_;
  std::array<std::vector<Synapse>, type_count> synapses_;
  InputSums input_;
};

[[noreturn]] void give_up(const std::exception& error) {
  std::cerr << error.what() << '\n';
  MPI_Abort(MPI_COMM_WORLD, 1);
  std::abort();
}

void simulate(Transport& transport, Step steps, bool by_deadline) {
  const std::unique_ptr<Scheduler> scheduler = make_system_scheduler();
  Communicator communicator(transport, *scheduler, {});
  OpenMpWorkers workers;
  const Placement placement = Placement::round_robin(neuron_count, communicator.size());
  Exchange exchange(communicator, workers,
                    {.placement = placement,
                     .threads = workers.size(),
                     .synapse_types = type_count,
                     .storage = Storage::sorted});
  SortedDispatcher dispatcher(exchange, min_delay);
  communicator.join();

  std::uint64_t spikes = 0;
  std::uint64_t waited = 0;
  Digest record = 0;
  Digest states = 0;
#pragma omp parallel num_threads(workers.size()) reduction(+ : spikes, waited, record, states)
  try {
    const auto worker = static_cast<Worker>(omp_get_thread_num());
    std::vector<SourceId> ids;
    for (std::uint32_t index = worker; index < placement.count_on(communicator.rank());
         index += workers.size())
      ids.push_back(placement.source_at(communicator.rank(), index));
    Partition own(std::move(ids));
    own.index(dispatcher, worker, by_deadline);
#pragma omp barrier
    if (worker == 0) {
      exchange.finish();
      exchange.connect();
    }
#pragma omp barrier

    Interval interval;
    const SortedDispatcher::Receive receive = [&](SynapseType type, std::span<const RowSpike> rows) {
      own.receive(type, rows);
      waited += rows.front().step < interval.first ? rows.size() : 0;
    };
    while (interval.last < steps) {  // The exchange keeps the threads in step, so this needs no barrier.
      interval = {interval.last + 1, std::min(steps, interval.last + min_delay)};
      const std::vector<Spike> fired = own.update(interval);
      exchange.contribute(worker, interval, fired);
      dispatcher.deliver(worker, receive);
      spikes += fired.size();
      for (const Spike spike : fired) record += checksum(bytes_of(spike));
    }
    dispatcher.deliver_waiting(worker, receive);
    states = own.digest();
  } catch (const std::exception& error) {
    give_up(error);
  }
  exchange.close();

  const std::vector own{spikes, record, states, waited};
  const std::vector<std::uint64_t> all = all_reduce(communicator, Channel::main, own, Reduction::sum);
  if (communicator.rank() == 0) {
    std::cout << "record: " << all[0] << " spikes, digest " << all[1] << ", states " << all[2]
              << "\nrows that waited: " << all[3] << std::endl;
  }
  communicator.leave();
}

}  // namespace

int main(int argc, char** argv) {
  const std::string way = argc == 3 ? argv[2] : "deadline";
  if (argc < 2 || argc > 3 || (way != "deadline" && way != "at-once")) {
    std::cerr << "usage: one_region STEPS [deadline|at-once]\n";
    return 2;
  }
  int provided = 0;
  MPI_Init_thread(&argc, &argv, mpi_thread_level(), &provided);
  try {
    simulate(*make_mpi_transport(MPI_COMM_WORLD), std::stoul(argv[1]), way == "deadline");
  } catch (const std::exception& error) {
    give_up(error);
  }
  MPI_Finalize();
}
