// Frames that carry their length, against fixed buffers that are resized and sent again when they overflow.
#include <fmt/format.h>

#include "exchange/routing/spike_router.hpp"
#include "processes.hpp"

namespace spikemux::bench {
namespace {

using Clock = std::chrono::steady_clock;

/// Every process sends every other a buffer of one agreed size. If anyone's spikes do not fit, all grow it
/// and exchange again; when it is mostly empty, all shrink it. `padded` false sends only the part in use.
class PlainBuffers {
 public:
  PlainBuffers(SpikeRouter& router, Rank processes, bool padded)
      : router_(router), padded_(padded), outgoing_(processes) {}

  void exchange(Interval interval, const std::vector<Spike>& fired, std::vector<Spike>& received) {
    std::size_t needed = round(interval, fired);
    if (padded_ && needed > capacity_) {
      capacity_ = needed * 3 / 2;
      ++resend_rounds_;
      needed = round(interval, fired);
    }
    if (needed < capacity_ / 5) capacity_ = needed * 11 / 10;
    received.clear();
    for (const Bytes& frame : incoming_) {
      const std::vector<Spike> spikes = ByteReader(frame).array<Spike>();
      received.insert(received.end(), spikes.begin(), spikes.end());
    }
  }

  unsigned resend_rounds() const { return resend_rounds_; }

 private:
  /// Returns the most spikes that any process had.
  std::size_t round(Interval interval, std::span<const Spike> fired) {
    for (Bytes& frame : outgoing_) {
      frame.clear();
      ByteWriter(frame).array(padded_ ? fired.first(std::min(fired.size(), capacity_)) : fired);
      if (padded_) frame.resize(sizeof(Spike) * (capacity_ + 1));
    }
    const Ballot most{0, ~static_cast<std::uint32_t>(fired.size())};
    return ~router_.exchange_addressed(interval, outgoing_, most, incoming_).least;
  }

  SpikeRouter& router_;
  bool padded_;
  std::size_t capacity_ = 0;
  unsigned resend_rounds_ = 0;
  std::vector<Bytes> outgoing_;
  std::vector<Bytes> incoming_;
};

enum class Design { fixed_buffer, plain_frames, packed_frames };

struct Pattern {
  const char* name;
  bool (*bursts)(Rank rank, Step k);
};

constexpr Step intervals = 201;
constexpr std::array patterns{
    Pattern{"single", [](Rank, Step k) { return k == 100; }},
    Pattern{"rhythmic", [](Rank, Step k) { return k % 10 == 9; }},
    Pattern{"one process", [](Rank rank, Step k) { return rank == 0 && k % 10 == 9; }}};

void fire_all(const Setup& setup, Rank rank, Step k, std::vector<Spike>& fired) {
  fired.clear();
  for (std::uint32_t index = 0; index < setup.sources; ++index) {
    fired.push_back({setup.interval(k).first, index * setup.processes + rank});
  }
}

void run(const Setup& setup, const Pattern& pattern, Design design, Communicator& communicator) {
  SpikeRouter router(communicator, setup.placement());
  router.subscribe({setup.all_sources()});
  PlainBuffers plain(router, setup.processes, design == Design::fixed_buffer);
  std::vector<Spike> fired;
  std::vector<Spike> received;
  std::vector<Duration> times;
  Audit audit;
  const std::uint64_t bytes_before = communicator.traffic().bytes_sent;
  for (Step k = 0; k < intervals; ++k) {
    setup.fire(communicator.rank(), k, fired);
    if (pattern.bursts(communicator.rank(), k)) fire_all(setup, communicator.rank(), k, fired);
    const TimePoint start = Clock::now();
    if (design == Design::packed_frames) {
      router.exchange(setup.interval(k), fired, {}, received);
    } else {
      plain.exchange(setup.interval(k), fired, received);
    }
    times.push_back(Clock::now() - start);
    audit.add(fired, received);
  }
  router.close();
  audit.check(communicator);

  const std::string summary = summarize(communicator, times);
  const std::uint64_t bytes = communicator.traffic().bytes_sent - bytes_before;
  const std::uint64_t all_bytes = all_reduce(communicator, Channel::main, {bytes}, Reduction::sum)[0];
  constexpr std::array names{"fixed buffer", "plain frames", "packed frames"};
  if (communicator.rank() != 0) return;
  fmt::print("{:12}{:14}{:3} resend rounds, {:7.1f} MB, {}\n", pattern.name, names[static_cast<int>(design)],
             plain.resend_rounds(), all_bytes * 1e-6, summary);
}

}  // namespace
}  // namespace spikemux::bench

int main(int argc, char** argv) {
  using namespace spikemux;
  using bench::Design;
  bench::Setup setup;
  CLI::App app("Compares ways to exchange bursts, over 201 intervals");
  setup.add_options(app);
  app.remove_option(app.get_option("--intervals"));
  CLI11_PARSE(app, argc, argv);
  return bench::run_processes(setup, [&](Communicator& group) {
    for (const bench::Pattern& pattern : bench::patterns) {
      for (const Design design : {Design::fixed_buffer, Design::plain_frames, Design::packed_frames}) {
        bench::run(setup, pattern, design, group);
      }
    }
  });
}
