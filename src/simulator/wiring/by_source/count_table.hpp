// Turns a random word into a Poisson count.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

namespace spikemux::sim {

class CountTable {
 public:
  /// The mean is at most 512.
  explicit CountTable(double mean);

  double mean() const { return mean_; }
  std::uint32_t largest() const { return static_cast<std::uint32_t>(tails_.size() - 1); }
  /// A word below this gives more than `count`, which is at most largest().
  std::uint32_t tail(std::uint32_t count) const { return tails_[count]; }
  std::uint32_t count_of(std::uint32_t word) const {
    std::uint32_t count = least_[word >> 24];
    while (word < tails_[count]) ++count;
    return count;
  }

 private:
  double mean_;
  std::vector<std::uint32_t> tails_;
  std::array<std::uint16_t, 256> least_ = {};  // by a word's top byte
};

}  // namespace spikemux::sim
