// Times the exchange with no simulation around it, on one machine or several, and checks what arrives.
#include <fmt/format.h>

#include <atomic>
#include <future>

#include "exchange/routing/spike_router.hpp"
#include "processes.hpp"

namespace spikemux::bench {
namespace {

using Clock = std::chrono::steady_clock;

struct Variant {
  group::RouteShape shape;
  bool acknowledgement_round = false;
  std::uint32_t plain_entries = 0;
  bool bulk = false;
  unsigned compute_us = 0;
  Step warm_up = 20;
};

/// Sends every spike to every process as `copies` plain 8-byte entries, as if to so many threads.
class PlainEntries {
 public:
  PlainEntries(Rank processes, std::uint32_t copies) : copies_(copies), outgoing_(processes) {}

  void exchange(SpikeRouter& router, Interval interval, const std::vector<Spike>& fired,
                std::vector<Spike>& received) {
    for (Bytes& frame : outgoing_) {
      frame.clear();
      for (std::uint32_t i = 0; i < copies_; ++i) ByteWriter(frame).array(fired);
    }
    router.exchange_addressed(interval, outgoing_, {}, incoming_);
    received.clear();
    for (const Bytes& frame : incoming_) {
      const std::vector<Spike> first_copy = ByteReader(frame).array<Spike>();
      received.insert(received.end(), first_copy.begin(), first_copy.end());
    }
  }

 private:
  std::uint32_t copies_;
  std::vector<Bytes> outgoing_;
  std::vector<Bytes> incoming_;
};

/// Passes data round the ring of processes on the checkpoint channel until `done`. Returns its MB/s.
double copy_in_bulk(Communicator& communicator, const std::atomic<bool>& done) {
  const Rank size = communicator.size();
  const Bytes piece(8 << 20);
  const TimePoint start = Clock::now();
  double bytes = 0;
  while (all_reduce(communicator, Channel::checkpoint, {done ? 1U : 0U}, Reduction::max)[0] == 0) {
    communicator.send(Channel::checkpoint, (communicator.rank() + 1) % size, piece);
    bytes += communicator.receive(Channel::checkpoint, (communicator.rank() + size - 1) % size).size();
  }
  return bytes * 1e-6 / to_seconds(Clock::now() - start);
}

void report(Communicator& communicator, const std::vector<Duration>& times, Duration busy, Step intervals) {
  const std::string summary = summarize(communicator, times);
  const Traffic traffic = communicator.traffic();
  const auto sums = all_reduce(
      communicator, Channel::main,
      {traffic.messages_sent, traffic.bytes_sent, static_cast<std::uint64_t>(busy.count())}, Reduction::sum);
  const double each = 1.0 / communicator.size() / intervals;
  if (communicator.rank() != 0) return;
  fmt::print("{}; per process and interval: {:.1f} messages, {:.0f} bytes, {:.1f} us busy; checked\n",
             summary, sums[0] * each, sums[1] * each, sums[2] * each * 1e-3);
}

void run(const Setup& setup, const Variant& variant, Communicator& communicator) {
  SpikeRouter router(communicator, setup.placement(), variant.shape);
  router.subscribe({setup.all_sources()});
  PlainEntries plain(setup.processes, variant.plain_entries);
  std::vector<Spike> fired;
  std::vector<Spike> received;
  std::vector<Duration> times;
  Audit audit;
  std::atomic<bool> done = false;
  std::future<double> bulk;
  if (variant.bulk) bulk = std::async(std::launch::async, [&] { return copy_in_bulk(communicator, done); });
  const Step intervals = variant.warm_up + setup.intervals;
  for (Step k = 0; k < intervals; ++k) {
    setup.fire(communicator.rank(), k, fired);
    TimePoint start = Clock::now();
    for (const TimePoint end = start + std::chrono::microseconds(variant.compute_us); start < end;) {
      start = Clock::now();
    }
    if (variant.plain_entries > 0) {
      plain.exchange(router, setup.interval(k), fired, received);
    } else {
      router.exchange(setup.interval(k), fired, {}, received);
    }
    if (variant.acknowledgement_round) router.close();
    if (k >= variant.warm_up) times.push_back(Clock::now() - start);
    audit.add(fired, received);
  }
  done = true;
  const double bulk_rate = bulk.valid() ? bulk.get() : 0;
  if (variant.bulk && communicator.rank() == 0) fmt::print("beside {:.0f} MB/s of bulk data: ", bulk_rate);
  router.close();
  audit.check(communicator);
  report(communicator, times, router.times().busy, intervals);
}

}  // namespace
}  // namespace spikemux::bench

int main(int argc, char** argv) {
  using namespace spikemux;
  bench::Setup setup;
  bench::Variant variant;
  CLI::App app("Times the bare spike exchange");
  setup.add_options(app);
  app.add_option("--radix", variant.shape.radix)->check(CLI::Range(2, 65536));
  app.add_option("--most-in-two-stages", variant.shape.most_in_two_stages, "Machines; 0 keeps to --radix");
  app.add_option("--fan-in", variant.shape.fan_in)->check(CLI::Range(1, 65536));
  app.add_option("--most-unpooled", variant.shape.most_unpooled, "More on one machine go by way of a leader");
  app.add_flag("--ack-round", variant.acknowledgement_round,
               "Acknowledge each interval in a round of its own");
  app.add_option("--plain-entries", variant.plain_entries,
                 "Send so many 8-byte entries per spike and process instead (28 is like --compression off)");
  app.add_flag("--bulk", variant.bulk, "Copy data between the processes meanwhile, as checkpoints do");
  app.add_option("--compute-us", variant.compute_us, "Busy time between exchanges");
  app.add_option("--warm-up", variant.warm_up, "Intervals that are not timed");
  CLI11_PARSE(app, argc, argv);
  return bench::run_processes(setup, [&](Communicator& group) { bench::run(setup, variant, group); });
}
