// The time and bytes that an entry takes in a block. Arguments: a sender's sources, steps and spikes.
#include <benchmark/benchmark.h>

#include "exchange/routing/frames.hpp"

namespace spikemux::routing {
namespace {

constexpr Rank processes = 256;

/// A process of a run of 256, and made-up spikes of all of them.
class Senders {
 public:
  explicit Senders(const benchmark::State& state)
      : interval_{1, static_cast<Step>(state.range(1))},
        placement_(Placement::round_robin(state.range(0) * processes, processes)),
        layout_(Machines::in_blocks({"here"}, processes)),
        fired_(processes) {
    for (Rank rank = 0; rank < processes; ++rank) {
      for (std::int64_t i = 0; i < state.range(2); ++i) {
        const std::uint64_t draw = mix(std::uint64_t{rank} << 32 | i);
        const SourceId source = placement_.source_at(rank, (draw >> 32) % state.range(0));
        fired_[rank].push_back({1 + static_cast<Step>(draw) % interval_.steps(), source});
      }
    }
  }

  Interval interval() const { return interval_; }
  Frames frames(Rank rank) const { return {layout_, rank, placement_}; }
  const std::vector<Spike>& fired(Rank rank) const { return fired_[rank]; }

  Bytes frame_from(Rank rank) const {
    Frames sender = frames(rank);
    sender.begin(interval_, fired_[rank]);
    const ByteView frame = sender.write({interval_, {}}, {rank, 1}, sender.arrived(), {});
    return {frame.begin(), frame.end()};
  }

 private:
  Interval interval_;
  Placement placement_;
  group::Layout layout_;
  std::vector<std::vector<Spike>> fired_;
};

benchmark::Counter time_for_each(std::size_t entries) {
  return {static_cast<double>(entries),
          benchmark::Counter::kIsIterationInvariantRate | benchmark::Counter::kInvert};
}

void pack(benchmark::State& state) {
  const Senders senders(state);
  std::vector<Frames> frames;
  for (Rank rank = 0; rank < processes; ++rank) frames.push_back(senders.frames(rank));
  while (state.KeepRunning()) {
    for (Rank rank = 0; rank < processes; ++rank) frames[rank].begin(senders.interval(), senders.fired(rank));
  }
  state.counters["per_entry"] = time_for_each(processes * state.range(2));
}

void unpack(benchmark::State& state) {
  const Senders senders(state);
  std::vector<Bytes> inbox;
  std::size_t block_bytes = 0;
  Digest expected = 0;
  for (Rank rank = 1; rank < processes; ++rank) {
    inbox.push_back(senders.frame_from(rank));
    block_bytes += inbox.back().size() - sizeof(Interval) - sizeof(Ballot);
    for (const Spike spike : senders.fired(rank)) expected += digest_of(spike);
  }
  Frames frames = senders.frames(0);
  std::vector<Spike> received;
  while (state.KeepRunning()) {
    FrameHead head(senders.interval(), {});
    frames.begin(senders.interval(), {});
    for (Rank rank = 1; rank < processes; ++rank) frames.read({rank, {rank, 1}}, inbox[rank - 1], head);
    received.clear();
    for (std::size_t block = 0; block < frames.packed_blocks(); ++block) frames.unpack_block(block, received);
  }
  for (const Spike spike : received) expected -= digest_of(spike);
  if (expected != 0) state.SkipWithError("the spikes changed");
  state.counters["per_entry"] = time_for_each(received.size());
  state.counters["bytes_per_entry"] = static_cast<double>(block_bytes) / received.size();
}

void sizes(benchmark::internal::Benchmark* benchmark) {
  benchmark->Args({15'625, 15, 117})
      ->Args({15'625, 1, 15'625})
      ->Args({2'400, 1, 1})
      ->Args({15'625, 10'000, 20'000});
}

BENCHMARK(pack)->Apply(sizes);
BENCHMARK(unpack)->Apply(sizes);

}  // namespace
}  // namespace spikemux::routing
