// Poisson-distributed counts, by inverting the distribution with a table of integers.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "simulator/numerics/columns.hpp"
#include "simulator/numerics/random.hpp"
#include "spikemux/types.hpp"

namespace spikemux::sim {

/// One random block serves so many steps of a neuron: block b has the steps 4 b ... 4 b + 3.
inline constexpr Step block_steps = 4;

/// Independent counts for every neuron and step. The probability of exceeding a count is right to 2^-33,
/// and to 2^-64 where it is below 2^-12.
class PoissonCounts {
 public:
  /// The table has about 15 sqrt(mean) entries. The counts of `first_step` are those that the key has for
  /// step 0.
  PoissonCounts(const RandomKey& key, double mean, Step first_step = 0);

  /// The definition.
  std::array<std::uint32_t, block_steps> draw(SourceId neuron, std::uint32_t block) const;

  /// The same with vector instructions, into one row for each step. Whole vectors of up to max_lanes are read
  /// from `neurons` and written to the rows.
  void draw(std::span<const SourceId> neurons, std::uint32_t block, std::uint32_t* counts,
            std::size_t stride) const;
  /// Only if fits_bytes().
  void draw(std::span<const SourceId> neurons, std::uint32_t block, std::uint8_t* counts,
            std::size_t stride) const;
  bool fits_bytes() const { return least_ + tails_.size() <= 256; }

  std::size_t bytes() const { return tails_.capacity() * sizeof(std::uint64_t); }

  /// The count is least() plus the number of tails() that exceed a random 64-bit number.
  std::uint32_t least() const { return least_; }
  /// Descending, and the last is 0. The first common_tails() are multiples of 2^32, so that a random word
  /// above the next one's upper half settles the count.
  std::span<const std::uint64_t> tails() const { return tails_; }
  std::size_t common_tails() const { return common_tails_; }
  /// From position 1 on, the upper halves of the first common tails, and then zeros: one vector for a search.
  const std::array<std::uint32_t, max_lanes>& first_bounds() const { return first_bounds_; }
  const RandomKey& key() const { return key_; }
  /// By the key's own blocks, whatever the first step is.
  std::array<std::uint32_t, block_steps> draw_unshifted(SourceId neuron, std::uint32_t block) const;

 private:
  template <class Count, class Draw>
  void draw_shifted(std::span<const SourceId> neurons, std::uint32_t block, Count* counts, std::size_t stride,
                    Draw unshifted) const;
  std::uint32_t tails_above(std::uint64_t number) const;

  RandomKey key_;
  std::uint32_t first_block_;
  Step first_row_;  ///< If it is not 0, a block's earlier rows come from the key's block before.
  std::uint32_t least_ = 0;
  std::size_t common_tails_ = 0;
  std::vector<std::uint64_t> tails_;
  std::array<std::uint32_t, max_lanes> first_bounds_{};
};

}  // namespace spikemux::sim
