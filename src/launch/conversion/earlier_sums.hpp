// The grids on which earlier releases summed a neuron's input, as far as their checkpoints show them.
#pragma once

#include "launch/conversion/release.hpp"
#include "simulator/model/model.hpp"

namespace spikemux::conversion {

/// Whether `edition` kept fewer digits of the model's sums than 0.5.1.
bool had_coarser_grid(const sim::Model& model, Release edition);

/// How many bits that release gave to the plane in a stored sum's key.
std::uint8_t plane_bits_in(Release edition, const sim::Model& model);

}  // namespace spikemux::conversion
