// Two ways from a source to its places in a list that ascends by source.
//
// Both are small enough to stay in the cache, and have no branch that depends on whether a source is found.
// They are filled with the `starts` of slices of sources: where each one's places begin, and where the last
// one's end. A slice begins and ends at multiples of 256, and several may be filled at once.
#pragma once

#include <span>

#include "spikemux/large_array.hpp"
#include "spikemux/types.hpp"

namespace spikemux::tables {

inline constexpr std::uint32_t directory_step = 256;

/// A spike, whose source has the places from `first` up to `end`. Arrays of these need no initialising.
struct Match {
  Step step;
  SourceId source;
  std::uint32_t first;
  std::uint32_t end;
};

/// For any list. The places of a bucket of consecutive sources are told apart by a key: the source's low
/// byte.
class KeyDirectory {
 public:
  KeyDirectory() = default;
  KeyDirectory(SourceId lowest, std::uint64_t range, std::uint64_t places);

  void fill(SourceId first, std::span<const std::uint32_t> starts);
  /// Returns the matches, for which there must be room for as many as there are spikes.
  std::span<const Match> find(std::span<const Spike> spikes, Match* matches) const;

  std::size_t bytes() const { return buckets_.bytes() + keys_.bytes(); }
  static double bytes_for(double range, double places);

 private:
  SourceId lowest_ = 0;
  unsigned bucket_bits_ = 0;
  LargeArray<std::uint32_t> buckets_;  // where the places of the sources from lowest_ + (i << bits) on begin
  LargeArray<std::uint8_t> keys_;      // none if every source has a bucket of its own
};

/// For a list in which no source has several places. A bit for each source saves a cache miss.
class BitDirectory {
 public:
  BitDirectory() = default;
  BitDirectory(SourceId lowest, std::uint64_t range);

  /// Returns false if a source has several places.
  bool fill(SourceId first, std::span<const std::uint32_t> starts);
  std::span<const Match> find(std::span<const Spike> spikes, Match* matches) const;

  std::size_t bytes() const { return words_.bytes(); }
  static double bytes_for(double range) { return range / sources_per_word * sizeof(Word); }

 private:
  static constexpr std::uint32_t sources_per_word = 32;
  struct Word {
    std::uint32_t bits;
    std::uint32_t first_place;
  };

  SourceId lowest_ = 0;
  LargeArray<Word> words_;
};

}  // namespace spikemux::tables
