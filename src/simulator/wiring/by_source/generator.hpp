// The random bits of the synapses that are drawn by source: AES rounds on a counter, as in the generator ARS
// of Salmon et al. (SC 2011). Processors have instructions for these, which are far faster than Philox.
#pragma once

#include "simulator/numerics/random.hpp"

namespace spikemux::sim {

class AesGenerator {
 public:
  /// The fewest with which ARS passes BigCrush. Unlike there, the last one also mixes the columns, and the
  /// keys are independent.
  static constexpr std::size_t rounds = 5;

  /// Its keys are the first random blocks of that neuron.
  AesGenerator(const RandomKey& key, std::uint32_t neuron);

  /// The definition. generator-inl.hpp has the same for vectors.
  RandomBlock operator()(RandomBlock counter) const;

  /// The first is laid over the counter, and each other ends a round.
  const std::array<RandomBlock, rounds + 1>& keys() const { return keys_; }

 private:
  alignas(16) std::array<RandomBlock, rounds + 1> keys_;
};

/// A round of FIPS 197. Each word is a column, with the first row in its lowest byte.
RandomBlock aes_round(const RandomBlock& state, const RandomBlock& key);

/// Whether the processor takes all blocks of a wide vector through a round at once.
bool has_wide_aes();

}  // namespace spikemux::sim
