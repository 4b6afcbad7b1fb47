// A simulator of NEST's shape on top of spikemux. Each thread keeps an array of synapses for each type,
// sorted by source. The exchange runs beside its deliveries, those with long delays wait for their deadline,
// and its result is the same on every layout. Without a folder it stays in one long parallel region. With one
// it saves checkpoints, and goes on where it was when it is started again.
//
//   OMP_NUM_THREADS=4 mpirun -n 2 ./one_region STEPS [deadline|at-once] [FOLDER]
#include <algorithm>
#include <array>
#include <iostream>
#include <spikemux/input_sums.hpp>
#include <spikemux/mpi_transport.hpp>
#include <spikemux/openmp_workers.hpp>
#include <spikemux/run.hpp>
#include <spikemux/sorted_dispatcher.hpp>

using namespace spikemux;
using Then = SortedDispatcher::Then;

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
  struct State {
    double resources = 1;
    double last_spike = 0;
  } state = {};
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
      : ids_(std::move(ids)),
        neurons_(ids_.size()),
        incoming_(ids_.size()),
        input_(ids_.size(), max_delay, weight_bounds) {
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
    // Stable, so that a neuron's synapses have one order on every layout, in which they can be saved.
    for (std::vector<Synapse>& synapses : synapses_)
      std::ranges::stable_sort(synapses, {},
                               [](const Synapse& each) { return std::pair(each.source, each.delay); });
    for (Synapse& synapse : synapses_[depressing]) incoming_[synapse.target].push_back(&synapse.state);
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

  void reset() {
    input_.restart_after(0);
    std::ranges::fill(neurons_, Neuron());
    for (Synapse& synapse : synapses_[depressing]) synapse.state = {};
  }

  void save(ItemWriter& items) {
    for (std::uint32_t index = 0; index < ids_.size(); ++index) {
      Bytes item;
      ByteWriter out(item);
      out.put(neurons_[index]);
      input_.save(index, out);
      for (const Synapse::State* state : incoming_[index]) out.put(*state);
      items.add(ids_[index], item);
    }
  }

  void load(Step step, ItemReader& items) {
    input_.restart_after(step);
    for (std::uint32_t index = 0; index < ids_.size(); ++index) {
      Bytes item;
      items.read(ids_[index], item);
      ByteReader in(item);
      neurons_[index] = in.get<Neuron>();
      input_.load(index, in);
      for (Synapse::State* state : incoming_[index]) *state = in.get<Synapse::State>();
    }
  }

  /// Of the neurons and synapses. It adds up over threads and processes.
  Digest digest() const {
    Digest sum = 0;
    for (const Neuron& neuron : neurons_) sum += checksum(bytes_of(neuron));
    for (const Synapse& synapse : synapses_[depressing]) sum += checksum(bytes_of(synapse.state));
    return sum;
  }

 private:
  static double depress(Synapse& synapse, Step step) {
    const double resources =
        std::min(1.0, synapse.state.resources + (step - synapse.state.last_spike) * 2e-4);
    synapse.state = {0.7 * resources, static_cast<double>(step)};
    return synapse.weight * resources;
  }

  std::vector<SourceId> ids_;
  std::vector<Neuron> neurons_;
  std::array<std::vector<Synapse>, type_count> synapses_;
  std::vector<std::vector<Synapse::State*>> incoming_;  // of depressing synapses, by neuron
  InputSums input_;
};

[[noreturn]] void give_up(const std::exception& error) {
  std::cerr << error.what() << '\n';
  MPI_Abort(MPI_COMM_WORLD, exit_status_of(error));
  std::abort();
}

class Application final : public Simulation {
 public:
  Application(Communicator& communicator, bool by_deadline)
      : communicator_(communicator),
        by_deadline_(by_deadline),
        exchange_(communicator, workers_,
                  {.placement = Placement::round_robin(neuron_count, communicator.size()),
                   .threads = workers_.size(),
                   .synapse_types = type_count,
                   .storage = Storage::sorted}),
        dispatcher_(exchange_, min_delay),
        partitions_(workers_.size()) {}

  /// Returns the number of spikes, their digest and totals(), over all processes.
  Totals run_in_one_region(Step steps) {
    communicator_.join();
    std::uint64_t spikes = 0;
    Digest record = 0;
#pragma omp parallel num_threads(workers_.size()) reduction(+ : spikes, record)
    try {
      const auto worker = static_cast<Worker>(omp_get_thread_num());
      build(worker);
#pragma omp barrier
      if (worker == 0) {
        exchange_.finish();
        exchange_.connect();
      }
#pragma omp barrier
      Interval interval;
      while (interval.last < steps) {  // The exchange keeps the threads in step, so this needs no barrier.
        interval = {interval.last + 1, std::min(steps, interval.last + min_delay)};
        const Then then = interval.last < steps ? Then::next_interval : Then::anything;  // such as totals()
        for (const Spike spike : simulate(worker, interval, {}, then)) ++spikes, record += digest_of(spike);
      }
    } catch (const std::exception& error) {
      give_up(error);
    }
    exchange_.close();
    const Totals own = totals();
    return all_reduce(communicator_, Channel::main, {spikes, record, own[0], own[1]}, Reduction::sum);
  }

  /// The same result. Here the dispatcher knows of each checkpoint and of the end, and leaves nothing
  /// waiting.
  Totals run_with_checkpoints(Step steps, const Path& folder) {
    workers_.run([&](Worker worker) { build(worker); });
    exchange_.finish();
    RunObserver silent;
    const RunResult result = run(
        *this, communicator_, *make_system_disk(),
        {folder, exchange_.options().placement, min_delay, steps, {CheckpointPolicy::When::periodic, 600}},
        silent);
    Totals all{result.recorded_spikes, result.record_digest};
    all.insert(all.end(), result.totals.begin(), result.totals.end());
    all.resize(4);
    return all;
  }

  Digest connect() override {
    exchange_.connect();
    return mix(neuron_count) + inputs_per_neuron;  // a real application digests its whole model
  }

  void reset() override {
    workers_.run([&](Worker worker) { partitions_[worker]->reset(); });
    loaded_digest_ = waited_ = 0;
  }

  void load(Step step, ItemReader& items) override {
    workers_.run([&](Worker worker) { partitions_[worker]->load(step, items); });
    loaded_digest_ = state_digest();
    waited_ = 0;
  }

  void save(ItemWriter& items) override {
    workers_.run([&](Worker worker) { partitions_[worker]->save(items); });
  }

  Ballot advance(Interval interval, Ballot ballot, std::vector<Spike>& record) override {
    workers_.run([&](Worker worker) {
      const std::vector<Spike> fired = simulate(worker, interval, ballot, Then::next_interval);
#pragma omp critical
      record.insert(record.end(), fired.begin(), fired.end());
    });
    return exchange_.end_exchange();
  }

  void close() override { exchange_.close(); }

  // Totals add up over processes and resumes, so the run's first is the digest of all final states.
  Totals totals() const override { return {state_digest() - loaded_digest_, waited_}; }

 private:
  void build(Worker worker) {
    const Placement& placement = exchange_.options().placement;
    const Rank rank = communicator_.rank();
    std::vector<SourceId> ids;
    for (std::uint32_t index = worker; index < placement.count_on(rank); index += workers_.size())
      ids.push_back(placement.source_at(rank, index));
    partitions_[worker] = std::make_unique<Partition>(std::move(ids));
    partitions_[worker]->index(dispatcher_, worker, by_deadline_);
  }

  /// One worker's part of an interval. Returns its spikes.
  std::vector<Spike> simulate(Worker worker, Interval interval, Ballot ballot, Then then) {
    std::vector<Spike> fired = partitions_[worker]->update(interval);
    exchange_.contribute(worker, interval, fired, ballot);
    dispatcher_.deliver(worker, receiver(worker, interval), then);
    return fired;
  }

  SortedDispatcher::Receive receiver(Worker worker, Interval interval) {
    return [this, worker, first = interval.first](SynapseType type, std::span<const RowSpike> rows) {
      partitions_[worker]->receive(type, rows);
      if (rows.front().step < first) waited_ += rows.size();
    };
  }

  Digest state_digest() const {
    Digest sum = 0;
    for (const std::unique_ptr<Partition>& partition : partitions_) sum += partition->digest();
    return sum;
  }

  Communicator& communicator_;
  bool by_deadline_;
  OpenMpWorkers workers_;
  Exchange exchange_;
  SortedDispatcher dispatcher_;
  std::vector<std::unique_ptr<Partition>> partitions_;  // by worker
  Digest loaded_digest_ = 0;
  std::atomic<std::uint64_t> waited_ = 0;  // rows that were delivered in a later interval than their spike's
};

void simulate(Transport& transport, Step steps, bool by_deadline, const Path& folder) {
  const std::unique_ptr<Scheduler> scheduler = make_system_scheduler();
  Communicator communicator(transport, *scheduler, {});
  Application application(communicator, by_deadline);
  const Totals all =
      folder.empty() ? application.run_in_one_region(steps) : application.run_with_checkpoints(steps, folder);
  if (communicator.rank() == 0) {
    std::cout << "record: " << all[0] << " spikes, digest " << all[1] << ", states " << all[2]
              << "\nrows that waited: " << all[3] << std::endl;
  }
  communicator.leave();
}

}  // namespace

int main(int argc, char** argv) {
  const std::string way = argc >= 3 ? argv[2] : "deadline";
  if (argc < 2 || argc > 4 || (way != "deadline" && way != "at-once")) {
    std::cerr << "usage: one_region STEPS [deadline|at-once] [FOLDER]\n";
    return 2;
  }
  int provided = 0;
  MPI_Init_thread(&argc, &argv, mpi_thread_level(), &provided);
  try {
    simulate(*make_mpi_transport(MPI_COMM_WORLD), std::stoul(argv[1]), way == "deadline",
             argc == 4 ? argv[3] : "");
  } catch (const std::exception& error) {
    give_up(error);
  }
  MPI_Finalize();
}
