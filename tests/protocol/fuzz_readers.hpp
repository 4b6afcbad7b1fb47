// Feeds arbitrary bytes to everything that reads a peer's data. Only a refusal may come of it.
#pragma once

#include <cstdlib>

#include "exchange/routing/frames.hpp"

namespace spikemux::test {

/// A run of 4 processes with 1,000 sources each, in which the reader is rank 0.
struct FuzzedRun {
  static constexpr Rank processes = 4;
  static constexpr std::uint32_t sources = 1000;
  static constexpr Interval interval{11, 25};
  Placement placement = Placement::round_robin(processes * sources, processes);
  group::Layout layout{Machines::in_blocks({"here"}, processes)};
};

inline void read_as_frame(ByteView bytes) {
  const FuzzedRun run;
  routing::Frames frames(run.layout, 0, run.placement);
  routing::FrameHead head(run.interval, {});
  routing::SourceSet::Words bitmap = routing::SourceSet::empty_bitmap(run.sources);
  routing::SourceSet::add_run(1, 3, bitmap);
  routing::SourceSet::add_run(200, 700, bitmap);
  const routing::SourceSet runs(bitmap, run.sources);
  std::fill(bitmap.begin(), bitmap.end(), 0x55);
  const routing::SourceSet some(bitmap, run.sources);
  frames.want({some, some, routing::SourceSet::all(), runs});
  frames.begin(run.interval, {});
  frames.read({1, {1, 3}}, bytes, head);
  frames.write(head, {1, 3}, frames.arrived(), routing::Filter({runs, some, runs}));
  std::vector<Spike> spikes;
  for (std::size_t block = 0; block < frames.packed_blocks(); ++block) frames.unpack_block(block, spikes);
  const auto is_possible = [&](Spike spike) {
    return spike.source < run.placement.sources() && spike.step >= run.interval.first &&
           spike.step <= run.interval.last;
  };
  if (spikes.size() > 8 * bytes.size() || !std::all_of(spikes.begin(), spikes.end(), is_possible))
    std::abort();
}

inline void read_as_subscription(ByteView bytes) {
  ByteReader reader(bytes);
  const auto set = routing::SourceSet::read(reader, FuzzedRun::sources);
  const routing::SourceSet twice = set.merged(set, FuzzedRun::sources);
  for (std::uint32_t index = 0; index < FuzzedRun::sources; ++index) {
    if (set.contains(index) && !twice.contains(index)) std::abort();
  }
}

/// Returns how many readers accepted `bytes`.
inline int fuzz_readers(ByteView bytes) {
  int accepted = group::unseal(bytes, 0, 1, 0).has_value();
  const auto attempt = [&](auto read) {
    try {
      read(bytes);
      ++accepted;
    } catch (const FormatError&) {
    } catch (const UsageError&) {  // a frame of another interval
    }
  };
  attempt(read_as_frame);
  attempt(read_as_subscription);
  attempt([](ByteView view) { group::decode_status(view, FuzzedRun::processes); });
  attempt([](ByteView view) { group::decode_verdict(view, FuzzedRun::processes); });
  return accepted;
}

}  // namespace spikemux::test
