#include "simulator/numerics/random.hpp"

namespace spikemux::sim {

RandomBlock random_block(const RandomKey& key, std::uint32_t neuron, std::uint32_t counter) {
  const auto low = [](std::uint64_t word) { return static_cast<std::uint32_t>(word); };
  const std::uint64_t seed = key.philox_key();
  RandomBlock words = {counter, neuron - key.first_neuron, key.index, key.tag()};
  for (std::uint64_t round = 0; round < philox_rounds; ++round) {
    const std::uint64_t first = words[0] * philox_multipliers[0];
    const std::uint64_t second = words[2] * philox_multipliers[1];
    words = {low((second >> 32) ^ words[1] ^ (seed + round * philox_key_steps[0])), low(second),
             low((first >> 32) ^ words[3] ^ ((seed >> 32) + round * philox_key_steps[1])), low(first)};
  }
  return words;
}

}  // namespace spikemux::sim
