#include "launch/serving/packed_events.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "launch/serving/spike_summaries.hpp"
#include "spikemux/sample.hpp"

namespace spikemux::launch {
namespace {

struct Events {
  std::vector<Spike> spikes;
  std::vector<Sample> samples;
  std::vector<SpikeSummary> summaries;

  Bytes body() const {
    Bytes bytes;
    ByteWriter out(bytes);
    out.put(std::array<std::uint64_t, 4>{max_step, 1ULL << 40, spikes.size(), summaries.size()});
    out.raw(std::as_bytes(std::span(spikes)));
    out.raw(std::as_bytes(std::span(samples)));
    out.raw(std::as_bytes(std::span(summaries)));
    return bytes;
  }
};

/// Returns the packed size.
std::size_t expect_all_back(Events events) {
  Bytes packed;
  ByteWriter out(packed);
  pack_events(events.body(), out);
  std::ranges::sort(events.spikes);
  std::ranges::stable_sort(events.summaries, {},
                           [](const SpikeSummary& each) { return std::pair(each.last_step, each.neuron); });
  EXPECT_EQ(unpack_events(ByteReader(packed)), events.body());
  return packed.size();
}

TEST(PackedEvents, LoseNothing) {
  std::mt19937_64 random(64);
  // Few values, so that they meet, and the extreme ones.
  const auto number = [&] { return static_cast<std::uint32_t>(random() % 5 - 1); };
  for (int round = 0; round < 2000; ++round) {
    Events events;
    for (auto left = random() % 12; left > 0; --left) events.spikes.push_back({number(), number()});
    for (auto left = random() % 4; left > 0; --left)
      events.samples.push_back({number(), number(), number(), number(), static_cast<double>(random()) / -3});
    for (auto left = random() % 12; left > 0; --left)
      events.summaries.push_back({number(), number(), random() % 4 - 1});
    expect_all_back(events);
  }
}

TEST(PackedEvents, TakeAboutTwoBytesForASpikeAndItsSummary) {
  std::mt19937_64 random(65);
  Events events;
  for (SourceId neuron = 0; neuron < 100'000; neuron += 1 + random() % 19) {
    const auto step = static_cast<Step>(70'000 + random() % 100);
    events.spikes.push_back({step, neuron});
    events.summaries.push_back({neuron, step, (1ULL << 40) + step * 11'000'000ULL});
  }
  EXPECT_LT(expect_all_back(events), events.spikes.size() * 22 / 10);
}

}  // namespace
}  // namespace spikemux::launch
