// Numbers the sources that have synapses onto a subset, in two bits for each neuron of the model.
#pragma once

#include <bit>
#include <vector>

#include "spikemux/types.hpp"

namespace spikemux::sim::reference {

class SourceNumbers {
 public:
  explicit SourceNumbers(std::uint64_t neurons) : words_(neurons / 32 + 1) {}

  void add(SourceId source) { words_[source / 32].bits |= bit_of(source); }
  /// After the last add(). Returns how many there are.
  std::uint32_t finish() {
    std::uint32_t count = 0;
    for (Word& word : words_) {
      word.before = count;
      count += std::popcount(word.bits);
    }
    return count;
  }

  bool contains(SourceId source) const { return (words_[source / 32].bits & bit_of(source)) != 0; }
  /// How many are below `source`.
  std::uint32_t operator[](SourceId source) const {
    const Word word = words_[source / 32];
    return word.before + std::popcount(word.bits & (bit_of(source) - 1));
  }

 private:
  struct Word {
    std::uint32_t bits = 0;
    std::uint32_t before = 0;
  };

  static std::uint32_t bit_of(SourceId source) { return 1U << source % 32; }

  std::vector<Word> words_;
};

}  // namespace spikemux::sim::reference
