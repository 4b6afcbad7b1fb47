// A small simulator of its own on top of spikemux: Izhikevich neurons, depressing synapses, double-precision
// sums, OpenMP and MPI. Its record is the same on every layout. Started again, it goes on where it was.
//
//   OMP_NUM_THREADS=4 mpirun -n 2 ./izhikevich FOLDER STEPS [auto|on|off]
#include <array>
#include <iostream>
#include <map>
#include <optional>
#include <spikemux/dispatcher.hpp>
#include <spikemux/mpi_transport.hpp>
#include <spikemux/openmp_workers.hpp>
#include <spikemux/run.hpp>
#include <utility>

using namespace spikemux;

namespace {

constexpr SourceId neuron_count = 2000;
constexpr SourceId excitatory_count = 1600;
constexpr std::uint32_t inputs_per_neuron = 150;
constexpr double step_ms = 0.5;
constexpr Step min_delay = 3;  // and so the interval
constexpr Step ring_steps = 32;

struct SynapseModel {
  double use;  ///< The share of its resources that a spike takes from a synapse.
  double recovery_per_step;
};
constexpr SynapseModel fixed{0, 0};
constexpr SynapseModel depressing{0.3, 0.002};
constexpr SynapseModel depressing_copy{depressing.use, 0.02};
constexpr std::array<SynapseModel, 3> models{fixed, depressing, depressing_copy};

struct Synapse {
  double weight = 0;
  std::uint32_t target = 0;  ///< Its index in this process.
  Step delay = 0;
  struct State {
    double resources = 1;
    double last_step = 0;
  } state = {};
};

struct Neuron {
  double v = -65;
  double u = -13;
  std::array<double, ring_steps> input = {};
};

/// In [0, 1). It depends on what is drawn, and not on who draws it or when.
double draw(std::uint64_t neuron, std::uint64_t number, std::uint64_t purpose) {
  return static_cast<double>(mix(mix(mix(neuron) + number) + purpose) >> 11) * 0x1p-53;
}

class Application final : public Simulation {
 public:
  Application(Communicator& communicator, const Placement& placement, Compression compression)
      : placement_(placement),
        rank_(communicator.rank()),
        exchange_(communicator, workers_, {placement, workers_.size(), models.size(), compression}),
        neurons_(placement.count_on(rank_)),
        incoming_(neurons_.size()) {
    for_each_connection([&](Thread thread, SynapseType type, SourceId source, const Synapse&) {
      exchange_.count(thread, type, {&source, 1});
    });
    exchange_.assign_slots();
    dispatcher_.emplace(exchange_, Order::canonical);
    for (SynapseType type = 0; type < models.size(); ++type) {
      synapses_[type].resize(exchange_.slot_count(type));
      dispatcher_->prefetch_from(type, synapses_[type].data());
    }
    for_each_connection([&](Thread thread, SynapseType type, SourceId source, const Synapse& synapse) {
      Slot slot = 0;
      dispatcher_->place(thread, type, {&source, 1}, {&slot, 1});
      incoming_[synapse.target].push_back(&(synapses_[type][slot] = synapse));
    });
    exchange_.finish();
  }

  Digest connect() override {
    exchange_.connect();
    return mix(neuron_count) + inputs_per_neuron;  // a real application digests its whole model
  }

  void reset() override {
    for_each_neuron([&](Thread, std::uint32_t index, SourceId) {
      neurons_[index] = {};
      for (Synapse* synapse : incoming_[index]) synapse->state = {};
    });
    loaded_digest_ = 0;
  }

  // Slots differ between layouts, so synapses are stored in the order in which they were drawn.
  void save(ItemWriter& items) override {
    for_each_neuron([&](Thread, std::uint32_t index, SourceId id) {
      Bytes item;
      ByteWriter out(item);
      out.put(neurons_[index]);
      for (const Synapse* synapse : incoming_[index]) out.put(synapse->state);
      items.add(id, item);
    });
  }

  void load(Step, ItemReader& items) override {
    for_each_neuron([&](Thread, std::uint32_t index, SourceId id) {
      Bytes item;
      items.read(id, item);
      ByteReader in(item);
      neurons_[index] = in.get<Neuron>();
      for (Synapse* synapse : incoming_[index]) synapse->state = in.get<Synapse::State>();
    });
    loaded_digest_ = state_digest();
  }

  Ballot advance(Interval interval, Ballot ballot, std::vector<Spike>& record) override {
    std::vector<Spike> fired;
#pragma omp parallel for num_threads(workers_.size())
    for (std::size_t index = 0; index < neurons_.size(); ++index) {
      const SourceId id = placement_.source_at(rank_, index);
      for (Step step = interval.first; step <= interval.last; ++step) {
        if (!update(neurons_[index], id, step)) continue;
#pragma omp critical
        fired.push_back({step, id});
      }
    }
    record.insert(record.end(), fired.begin(), fired.end());
    const Ballot tally = exchange_.exchange(interval, fired, ballot);
    workers_.run([&](Worker worker) {
      dispatcher_->deliver(worker, [&](SynapseType type, Slot slot, Step step) {
        transmit(models[type], synapses_[type][slot], step);
      });
    });
    return tally;
  }

  void close() override { exchange_.close(); }

  // Totals add up over processes and resumes, so the run's is the digest of all final states.
  Totals totals() const override { return {state_digest() - loaded_digest_}; }

 private:
  Digest state_digest() const {
    Digest sum = 0;
    for (const Neuron& neuron : neurons_) sum += checksum(bytes_of(neuron));
    return sum;
  }

  /// Returns whether the neuron fired.
  static bool update(Neuron& neuron, SourceId id, Step step) {
    const bool excitatory = id < excitatory_count;
    const double noise = 20 * draw(id, step, 0) - 7;
    neuron.v += step_ms * (0.04 * neuron.v * neuron.v + 5 * neuron.v + 140 - neuron.u + noise) +
                std::exchange(neuron.input[step % ring_steps], 0);
    const bool fires = neuron.v >= 30;
    if (fires) neuron.v = -65;
    neuron.u += step_ms * (excitatory ? 0.02 : 0.1) * (0.2 * neuron.v - neuron.u) +
                (fires ? (excitatory ? 8 : 2) : 0);
    return fires;
  }

  void transmit(const SynapseModel& model, Synapse& synapse, Step step) {
    Synapse::State& state = synapse.state;
    const double resources =
        std::min(1.0, state.resources + (step - state.last_step) * model.recovery_per_step);
    neurons_[synapse.target].input[(step + synapse.delay) % ring_steps] += synapse.weight * resources;
    state = {resources * (1 - model.use), static_cast<double>(step)};
  }

  void for_each_neuron(const std::function<void(Thread, std::uint32_t, SourceId)>& visit) {
    workers_.run([&](Worker worker) {
      for (std::uint32_t index = worker; index < neurons_.size(); index += workers_.size()) {
        visit(worker, index, placement_.source_at(rank_, index));
      }
    });
  }

  /// One at a time, for brevity. Batches of a few thousand are several times faster.
  void for_each_connection(const std::function<void(Thread, SynapseType, SourceId, const Synapse&)>& visit) {
    for_each_neuron([&](Thread thread, std::uint32_t index, SourceId id) {
      for (std::uint32_t n = 0; n < inputs_per_neuron; ++n) {
        const auto source = static_cast<SourceId>(draw(id, n, 1) * neuron_count);
        const auto delay = static_cast<Step>(min_delay + draw(id, n, 2) * 20);
        const bool excitatory = source < excitatory_count;
        visit(thread, excitatory ? 1 + n % 2 : 0, source,
              {draw(id, n, 3) * (excitatory ? 3 : -8), index, delay});
      }
    });
  }

  Placement placement_;
  Rank rank_;
  OpenMpWorkers workers_;
  Exchange exchange_;
  std::optional<Dispatcher> dispatcher_;
  std::vector<Neuron> neurons_;
  std::array<std::vector<Synapse>, models.size()> synapses_;  // by type, then slot
  std::vector<std::vector<Synapse*>> incoming_;               // by neuron
  Digest loaded_digest_ = 0;
};

struct Progress final : RunObserver {
  void on_saved(Step step) override { std::cout << "saved step " << step << std::endl; }
};

void simulate(Transport& transport, const Path& folder, Step steps, Compression compression) {
  const std::unique_ptr<Scheduler> scheduler = make_system_scheduler();
  Communicator communicator(transport, *scheduler, {});
  // Blocks of 100 neurons take turns: any placement will do.
  const Rank processes = communicator.size();
  const Placement placement =
      Placement::custom(neuron_count, processes, [&](SourceId id) { return id / 100 % processes; });
  Application application(communicator, placement, compression);

  Progress progress;
  RunObserver silent;
  const RunOptions options{folder, placement, min_delay, steps, {CheckpointPolicy::When::periodic, 300}};
  const RunResult result = run(application, communicator, *make_system_disk(), options,
                               communicator.rank() == 0 ? progress : silent);
  if (communicator.rank() == 0) {
    const Digest states = result.totals.empty() ? 0 : result.totals[0];
    std::cout << "began after step " << result.first_step << "\nrecord: " << result.recorded_spikes
              << " spikes, digest " << result.record_digest << ", states " << states << std::endl;
  }
  communicator.leave();
}

}  // namespace

int main(int argc, char** argv) {
  const std::map<std::string, Compression> compressions{
      {"auto", Compression::automatic}, {"on", Compression::on}, {"off", Compression::off}};
  if (argc < 3 || argc > 4 || (argc == 4 && !compressions.contains(argv[3]))) {
    std::cerr << "usage: izhikevich FOLDER STEPS [auto|on|off]\n";
    return 2;
  }
  int provided = 0;
  MPI_Init_thread(&argc, &argv, mpi_thread_level(), &provided);
  try {
    simulate(*make_mpi_transport(MPI_COMM_WORLD), argv[1], std::stoul(argv[2]),
             compressions.at(argc == 4 ? argv[3] : "auto"));
  } catch (const std::exception& error) {
    std::cerr << error.what() << '\n';
    MPI_Abort(MPI_COMM_WORLD, exit_status_of(error));
  }
  MPI_Finalize();
}
