// The numbers that add up over processes and across resumes.
#pragma once

#include <algorithm>

#include "spikemux/run.hpp"

namespace spikemux::checkpoint {

/// One process's counts, or the sum of several processes'.
struct Counts {
  std::uint64_t recorded_spikes = 0;
  Digest record_digest = 0;
  Totals totals = {};

  void add(const Counts& other) {
    recorded_spikes += other.recorded_spikes;
    record_digest += other.record_digest;
    totals.resize(std::max(totals.size(), other.totals.size()));
    for (std::size_t i = 0; i < other.totals.size(); ++i) totals[i] += other.totals[i];
  }

  void add_spikes(std::span<const Spike> spikes) {
    recorded_spikes += spikes.size();
    for (const Spike spike : spikes) record_digest += digest_of(spike);
  }

  Bytes to_bytes() const {
    Bytes bytes;
    ByteWriter output(bytes);
    output.put(recorded_spikes);
    output.put(record_digest);
    output.array(totals);
    return bytes;
  }

  static Counts from_bytes(ByteView bytes) {
    ByteReader input(bytes);
    return {input.get<std::uint64_t>(), input.get<Digest>(), input.array<std::uint64_t>()};
  }
};

}  // namespace spikemux::checkpoint
