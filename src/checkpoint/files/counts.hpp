// The numbers that add up over processes and across resumes.
#pragma once

#include <algorithm>

#include "spikemux/run.hpp"

namespace spikemux::checkpoint {

inline Digest digest_of_samples(std::span<const Sample> samples) {
  Digest sum = 0;
  for (const Sample& sample : samples) sum += digest_of(sample);
  return sum;
}

/// One process's counts, or the sum of several processes'.
struct Counts {
  std::uint64_t recorded_spikes = 0;
  Digest record_digest = 0;
  std::optional<Digest> sample_digest = 0;  ///< None in what comes from an earlier format.
  Totals totals = {};

  void add(const Counts& other) {
    recorded_spikes += other.recorded_spikes;
    record_digest += other.record_digest;
    add_sample_digest(other.sample_digest);
    totals.resize(std::max(totals.size(), other.totals.size()));
    for (std::size_t i = 0; i < other.totals.size(); ++i) totals[i] += other.totals[i];
  }

  void add_entries(std::span<const Spike> spikes) {
    recorded_spikes += spikes.size();
    for (const Spike spike : spikes) record_digest += digest_of(spike);
  }

  void add_entries(std::span<const Sample> samples) { add_sample_digest(digest_of_samples(samples)); }

  void add_sample_digest(std::optional<Digest> more) {
    sample_digest = sample_digest && more ? std::optional(*sample_digest + *more) : std::nullopt;
  }

  /// One number for the spikes and the samples.
  Digest digest_of_both() const { return record_digest + sample_digest.value(); }

  Bytes to_bytes() const {
    Bytes bytes;
    ByteWriter output(bytes);
    output.put(recorded_spikes);
    output.put(record_digest);
    output.array(totals);
    if (sample_digest) output.put(*sample_digest);
    return bytes;
  }

  static Counts from_bytes(ByteView bytes) {
    ByteReader input(bytes);
    Counts counts{input.get<std::uint64_t>(), input.get<Digest>(), std::nullopt,
                  input.array<std::uint64_t>()};
    if (!input.empty()) counts.sample_digest = input.get<Digest>();
    return counts;
  }
};

}  // namespace spikemux::checkpoint
