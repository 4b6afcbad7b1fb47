// Finds a source's synapses in an array that the application keeps sorted by source, with a few bits for
// each.
//
// This is Elias and Fano's code for the ascending sources. They are cut into buckets, about as many as there
// are synapses but of at least one source. A string of bits has, bucket by bucket, a 1 for each synapse and
// then a 0. Samples of the running count lead to within a word of any bucket. Where a bucket has several
// sources, each synapse also keeps its source's low bits.
#pragma once

#include <functional>

#include "exchange/tables/delivery/batcher.hpp"
#include "exchange/tables/lookup/source_bitmap.hpp"

namespace spikemux::tables {

/// The rows of one worker and type.
class SortedRows {
 public:
  static constexpr std::size_t most_spikes = 512;

  /// There is at least one synapse. Its sources join `wanted`, which other workers may be filling too.
  SortedRows(SynapseType type, std::uint32_t synapses, const SourceOf& source_of, std::uint64_t sources,
             SourceBitmap& wanted);

  SynapseType type() const { return type_; }
  std::uint32_t synapses() const { return synapses_; }
  std::uint32_t rows() const { return rows_; }

  /// Adds the rows that at most `most_spikes` spikes reach, in the spikes' order.
  void find(std::span<const Spike> spikes, Batcher& batcher) const;

  std::size_t bytes() const { return samples_.bytes() + unary_.bytes() + lows_.bytes(); }
  /// For so many synapses from `range` consecutive sources.
  static double bytes_for(double synapses, double range);

 private:
  struct Shape {
    Shape(std::uint64_t synapses, std::uint64_t range);
    std::uint64_t samples() const { return (buckets - 1) / buckets_per_sample + 1; }

    unsigned low_bits;  ///< A bucket has 2^low_bits sources.
    std::uint64_t buckets;
    std::uint32_t buckets_per_sample;
  };

  template <class NthOne>
  void find_with(std::span<const Spike> spikes, Batcher& batcher) const;
  /// Where the string has its next zero from `position` on, after skipping so many.
  std::uint64_t zero_after(std::uint64_t position, unsigned skipped) const;
  /// The part of a bucket's synapses whose sources have these low bits.
  Row narrow(Row bucket, std::uint32_t low) const;
  std::uint32_t low_of(Slot slot) const;

  SynapseType type_;
  std::uint32_t synapses_;
  std::uint32_t rows_ = 0;
  SourceId lowest_;
  std::uint32_t range_;
  Shape shape_;
  LargeArray<std::uint32_t> samples_;  // the synapses before the bucket
  LargeArray<std::uint8_t> unary_;
  LargeArray<std::uint8_t> lows_;
};

}  // namespace spikemux::tables
