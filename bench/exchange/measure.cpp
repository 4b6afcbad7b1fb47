#include "measure.hpp"

#include "process.hpp"
#include "support/local_network.hpp"
#include "support/peak_memory.hpp"

namespace spikemux::bench {
namespace {

using Clock = std::chrono::steady_clock;

double median(std::vector<double> values) {
  std::sort(values.begin(), values.end());
  return values.empty() ? 0 : values[values.size() / 2];
}

/// All ranks meet here, so that the made-up ones sleep while the real one is timed.
class Meeting {
 public:
  explicit Meeting(Rank ranks) : ranks_(ranks) {}

  void wait() {
    std::unique_lock lock(mutex_);
    const std::uint64_t end = (arrived_++ / ranks_ + 1) * ranks_;
    if (arrived_ == end) all_here_.notify_all();
    all_here_.wait(lock, [&] { return arrived_ >= end; });
  }

 private:
  std::mutex mutex_;
  std::condition_variable all_here_;
  std::uint64_t arrived_ = 0;
  Rank ranks_;
};

class Trial {
 public:
  Trial(const Workload& workload, const Setting& setting)
      : workload_(workload),
        setting_(setting),
        floor_intervals_(setting.with_floor && setting.host == Host::visitor ? workload.intervals / 2 : 0),
        cores_(std::min<double>(setting.workers, allowed_cores().size())),
        meeting_(workload.processes),
        fired_(workload.processes) {}

  /// A rank without synapses.
  void run_peer(Communicator& communicator) {
    meeting_.wait();
    const std::unique_ptr<Workers> alone = make_thread_pool(1);
    Exchange exchange(communicator, *alone, options_for(workload_, peer_setting()));
    exchange.assign_slots();
    exchange.finish();
    exchange.connect();
    Dispatcher dispatcher(exchange);
    for (std::uint32_t index = 0; index < workload_.intervals + floor_intervals_; ++index) {
      meet_and_exchange(exchange, communicator.rank(), index);
      dispatcher.deliver(0, [](SynapseType, Slot, Step) {});
    }
    meeting_.wait();
    exchange.close();
  }

  Measurement run_own(Communicator& communicator) {
    const test::PeakMemory peak;
    Process process(workload_, setting_, communicator);
    double early_peak = 0;
    const BuildTimes build = result_.build = process.build([&] { early_peak = peak.added_bytes(); });
    result_.build_ns =
        core_ns(build.count + build.assign + build.place + build.finish, workload_.connections());
    const double late_peak = peak.added_bytes() - static_cast<double>(process.synapse_bytes());
    result_.setup_bytes = std::max(early_peak, late_peak);
    result_.sharing = process.exchange().sharing();
    meeting_.wait();
    process.exchange().connect();
    const bool right = time_delivery(process);
    time_floor(process);
    meeting_.wait();
    process.exchange().close();
    if (!right) throw Error("the neurons' input is wrong");
    return result_;
  }

 private:
  Setting peer_setting() const {
    Setting setting = setting_;
    if (is_sorted(setting.host)) setting.host = Host::visitor;
    return setting;
  }

  double core_ns(Duration wall, std::uint64_t items) const {
    return cores_ * static_cast<double>(wall.count()) /
           static_cast<double>(std::max<std::uint64_t>(items, 1));
  }

  void meet_and_exchange(Exchange& exchange, Rank rank, std::uint32_t index) {
    if (rank == 0) {
      spikes_ = workload_.spikes(index);
      for (std::vector<Spike>& list : fired_) list.clear();
      for (const Spike spike : spikes_) fired_[spike.source % workload_.processes].push_back(spike);
    }
    meeting_.wait();
    exchange.exchange(Workload::interval(index), fired_[rank]);
    meeting_.wait();
    // In a real run the workers are still spinning here; after the wait for made-up ranks they sleep.
    if (rank == 0 && workload_.processes > 1) std::this_thread::sleep_for(std::chrono::milliseconds(3));
    if (rank == 0) exchange.workers().run([](Worker) {});
  }

  /// Returns whether the input was right.
  bool time_delivery(Process& process) {
    LargeArray<std::uint64_t> step_factors(workload_.sources);
    std::vector<double> frames_ns;
    std::vector<double> deliver_ns;
    Digest digest = 0;
    for (std::uint32_t index = 0; index < workload_.intervals; ++index) {
      const ExchangeStats before = process.exchange().stats();
      digest += process.consume(Workload::interval(index));
      meet_and_exchange(process.exchange(), 0, index);
      const TimePoint start = Clock::now();
      process.deliver(spikes_);
      const Duration time = Clock::now() - start;
      if (setting_.host == Host::masked_rows) process.read_only();  // for the count of deliveries
      result_.stats = process.exchange().stats();
      frames_ns.push_back(
          core_ns(result_.stats.busy - before.busy, result_.stats.deliveries - before.deliveries));
      deliver_ns.push_back(core_ns(time, result_.stats.deliveries - before.deliveries));
      for (const Spike spike : spikes_) step_factors[spike.source] += step_factor(spike.step);
      result_.frames_ns = frames_ns.back();
      result_.deliver_ns = deliver_ns.back();
      if (setting_.after_interval) setting_.after_interval(result_);
    }
    result_.frames_ns = median(frames_ns);
    result_.deliver_ns = median(deliver_ns);
    if (!deliver_ns.empty()) result_.fastest_ns = std::ranges::min(deliver_ns);
    result_.deliveries = static_cast<double>(result_.stats.deliveries) / workload_.intervals;
    result_.extra_bytes = static_cast<double>(process.extra_bytes());
    process.deliver_waiting();
    const Step next = Workload::interval(workload_.intervals).first;
    return digest + process.consume({next, next + longest_delay}) == process.expected_digest(step_factors);
  }

  void time_floor(Process& process) {
    std::vector<double> floor_ns;
    for (std::uint32_t index = 0; index < floor_intervals_; ++index) {
      const std::uint64_t before = process.exchange().stats().deliveries;
      meet_and_exchange(process.exchange(), 0, workload_.intervals + index);
      const TimePoint start = Clock::now();
      process.read_only();
      const Duration time = Clock::now() - start;
      floor_ns.push_back(core_ns(time, process.exchange().stats().deliveries - before));
    }
    result_.floor_ns = median(floor_ns);
  }

  const Workload& workload_;
  const Setting& setting_;
  std::uint32_t floor_intervals_;
  double cores_;
  Meeting meeting_;
  std::vector<Spike> spikes_;
  std::vector<std::vector<Spike>> fired_;  // by rank
  Measurement result_;
};

}  // namespace

Measurement measure(const Workload& workload, const Setting& setting) {
  const std::unique_ptr<Scheduler> scheduler = make_system_scheduler();
  Trial trial(workload, setting);
  Measurement result;
  test::run_ranks(test::make_machines(workload.processes, workload.processes), [&](Transport& transport) {
    Communicator communicator(transport, *scheduler, {});
    communicator.join();
    if (communicator.rank() > 0) {
      trial.run_peer(communicator);
    } else {
      try {
        result = trial.run_own(communicator);
      } catch (const std::exception& error) {
        // The other ranks wait at the meeting, where nothing else would reach them.
        std::fprintf(stderr, "%s\n", error.what());
        std::_Exit(1);
      }
    }
    communicator.leave();
  });
  return result;
}

}  // namespace spikemux::bench
