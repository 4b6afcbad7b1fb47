#include "launch/conversion/mistakes_of_0_10_0.hpp"

#include <vector>

namespace spikemux::conversion {

std::span<const ModelMistake> mistakes_of_0_10_0() {
  static const std::vector<ModelMistake> mistakes = {};
  return mistakes;
}

}  // namespace spikemux::conversion
