#include "simulator/numerics/random.hpp"

#include <Random123/philox.h>

namespace spikemux::sim {

RandomBlock random_block(const RandomKey& key, std::uint32_t neuron, std::uint32_t counter) {
  const std::uint64_t seed = key.philox_key();
  const auto block = r123::Philox4x32_R<philox_rounds>()(
      {{counter, neuron, key.index, key.tag()}},
      {{static_cast<std::uint32_t>(seed), static_cast<std::uint32_t>(seed >> 32)}});
  return {block[0], block[1], block[2], block[3]};
}

}  // namespace spikemux::sim
