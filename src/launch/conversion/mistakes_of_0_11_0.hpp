// The wrong results of releases up to 0.11.0 that a stored run's files can show.
#pragma once

#include "launch/conversion/mistakes_of_0_10_0.hpp"

namespace spikemux::conversion {

std::span<const ModelMistake> mistakes_of_0_11_0();

}  // namespace spikemux::conversion
