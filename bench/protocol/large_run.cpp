// Plays faults on a run of thousands of processes in virtual time, on the fault simulation's network, and
// prints how long the processes take to agree, and what it costs in links and messages.
#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>

#include "protocol/workload.hpp"
#include "simulation/network.hpp"
#include "support/local_network.hpp"

namespace spikemux::simulation {
namespace {

using namespace std::chrono_literals;

struct Costs {
  std::uint64_t messages = 0;
  std::set<std::pair<Rank, Rank>> links;
};

class CountingTransport final : public Transport {
 public:
  CountingTransport(Transport& inner, Costs& costs) : inner_(inner), costs_(costs) {}
  Rank rank() const override { return inner_.rank(); }
  const Machines& machines() const override { return inner_.machines(); }
  std::size_t backlog(Rank to) const override { return inner_.backlog(to); }
  void poll(Receiver& receiver) override { inner_.poll(receiver); }
  void wait(Duration limit, bool spin) override { inner_.wait(limit, spin); }
  void wake() override { inner_.wake(); }
  void send(Rank to, std::span<const ByteView> parts) override {
    ++costs_.messages;
    if (machines().of(to) != machines().of(rank())) costs_.links.emplace(rank(), to);
    inner_.send(to, parts);
  }

 private:
  Transport& inner_;
  Costs& costs_;
};

struct Process : Actor {
  const Communicator* communicator = nullptr;
  Epoch exchanged_in = 0;
};

class LargeRun {
 public:
  LargeRun(Machines machines, std::uint64_t seed)
      : machines_(std::move(machines)),
        timeline_(seed, stacks_, Detail::none),
        current_(machines_.processes()) {
    timeline_.start(director_, [this] { direct(); });
    timeline_.run();
  }

 private:
  void direct() {
    for (Rank rank = 0; rank < current_.size(); ++rank) start(rank, mix(machines_.of(rank)) % 8000 * 1ms);
    report("start, spread over 8 s", [&] { return all_exchange_after(0); });
    const auto ranks = machines_.ranks_on(machines_.count() / 3);
    pause("a pause of one process", {ranks.back()});
    pause("a pause of a machine's leader", {ranks.front()});
    pause("a pause of a whole machine", {ranks.begin(), ranks.end()});

    const Epoch epoch = current_[0]->exchanged_in;
    for (const Rank rank : ranks) {
      current_[rank]->is_dead = true;
      network_.detach(*current_[rank], true);
      start(rank, 0s);
    }
    report("a restart of a machine", [&] { return all_exchange_after(epoch); });
    timeline_.finish();
  }

  void pause(const char* what, const std::vector<Rank>& ranks) {
    for (const Rank rank : ranks) ++current_[rank]->pauses;
    report(what, [&] {
      const Step done_step = current_[0]->communicator->liveness().done_step;
      return std::all_of(current_.begin(), current_.end(), [&](const Process* process) {
        const Liveness seen = process->communicator->liveness();
        return !process->is_running() || (seen.waiting_for == ranks && seen.done_step == done_step);
      });
    });
    for (const Rank rank : ranks) timeline_.after(0s, [this, rank] { timeline_.unpause(*current_[rank]); });
    timeline_.sleep(500ms);
  }

  bool all_exchange_after(Epoch epoch) const {
    return std::all_of(current_.begin(), current_.end(),
                       [&](Process* one) { return one->exchanged_in > epoch; });
  }

  void report(const char* what, const std::function<bool()>& is_settled) {
    const Duration start = timeline_.now();
    const std::uint64_t messages = costs_.messages;
    while (!is_settled() && timeline_.now() < start + 30s) timeline_.sleep(10ms);
    std::vector<unsigned> links(machines_.count());
    for (const auto& link : costs_.links) ++links[machines_.of(link.first)];
    fmt::print("{:32}{} after {:5.2f} s, {:4} messages a machine, at most {} links from one\n", what,
               is_settled() ? "settled" : "UNSETTLED", to_seconds(timeline_.now() - start),
               (costs_.messages - messages) / machines_.count(),
               *std::max_element(links.begin(), links.end()));
  }

  void start(Rank rank, Duration delay) {
    Process& process = *(current_[rank] = &processes_.emplace_back());
    timeline_.start(process, [this, rank, delay, &process] {
      timeline_.sleep(delay);
      CountingTransport transport(network_.attach(process, machines_.of(rank), machines_, rank, [] {}),
                                  costs_);
      const auto scheduler = make_scheduler(timeline_, process);
      Communicator communicator(transport, *scheduler, {});
      process.communicator = &communicator;
      SpikeRouter router(communicator, work_.placement);
      while (true) run_epoch(process, communicator, router);
    });
  }

  void run_epoch(Process& process, Communicator& communicator, SpikeRouter& router) {
    try {
      const Epoch epoch = communicator.join();
      router.subscribe(work_.wanted(communicator.rank()));
      for (Step k = 0; work_.exchange(router, communicator.rank(), k); ++k) {
        process.exchanged_in = epoch;
        timeline_.sleep(100ms);
      }
      throw Error("the wrong spikes came");
    } catch (const EpochEnded&) {
    }
  }

  Machines machines_;
  test::Workload work_{Placement::round_robin(machines_.processes(), machines_.processes()), 15, 20};
  StackPool stacks_;
  Timeline timeline_;
  Network network_{timeline_};
  Costs costs_;
  Actor director_;
  std::deque<Process> processes_;
  std::vector<Process*> current_;
};

}  // namespace
}  // namespace spikemux::simulation

int main(int argc, char** argv) {
  using namespace spikemux;
  Rank processes = 1024;
  Machine machines = 256;
  std::uint64_t seed = 1;
  CLI::App app("Times agreement after faults in a large simulated run");
  app.add_option("--processes", processes)->capture_default_str();
  app.add_option("--machines", machines)->check(CLI::Range(3, 65536))->capture_default_str();
  app.add_option("--seed", seed, "Decides the network's delays")->capture_default_str();
  CLI11_PARSE(app, argc, argv);
  const simulation::LargeRun run(test::make_machines(processes, machines), seed);
}
