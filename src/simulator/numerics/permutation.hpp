// Random orders of many numbers, of which any one place can be found without the others.
#pragma once

#include <span>

#include "simulator/numerics/random.hpp"

namespace spikemux::sim {

/// A family of 2^32 pseudo-random permutations of 0 ... size - 1: a Feistel network on a number's upper and
/// lower part, which is applied again while the result is too large. The size is at most 2^48.
class Permutations {
 public:
  static constexpr std::size_t rounds = 8;

  struct Network {
    int low_bits = 0;
    std::uint32_t high_values = 0;  ///< At most 2^16.
    std::array<std::uint32_t, rounds> keys = {};
  };

  Permutations(std::uint64_t size, const RandomKey& key);

  /// Where the family's first permutation puts `first` and the numbers after it. At most column_capacity.
  void place_numbers(std::uint64_t first, std::span<std::uint64_t> places) const {
    place({first, 1, 0, 0}, places);
  }
  /// Where permutation `first` and those after it put one number. At most column_capacity.
  void place_in_each(std::uint64_t number, std::uint32_t first, std::span<std::uint64_t> places) const {
    place({number, 0, first, 1}, places);
  }

  /// The inverse of that: which number each of them puts at one place.
  void find_in_each(std::uint64_t at, std::uint32_t first, std::span<std::uint64_t> numbers) const {
    place({at, 0, first, 1, true}, numbers);
  }

  /// The numbers to place, and the permutation for each.
  struct Task {
    std::uint64_t first_number = 0;
    std::uint32_t number_step = 0;
    std::uint32_t first_member = 0;
    std::uint32_t member_step = 0;
    bool is_inverse = false;
  };

 private:
  void place(const Task& task, std::span<std::uint64_t> places) const;

  std::uint64_t size_;
  Network network_;
};

}  // namespace spikemux::sim
