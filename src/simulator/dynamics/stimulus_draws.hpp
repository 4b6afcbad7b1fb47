// What is random about the model's stimulus number `index`.
#pragma once

#include <span>
#include <vector>

#include "simulator/dynamics/poisson.hpp"
#include "simulator/model/model.hpp"

namespace spikemux::sim {

std::vector<double> stimulus_weights(const Model& model, std::uint32_t index,
                                     std::span<const SourceId> targets);
std::vector<Step> stimulus_delays(const Model& model, std::uint32_t index, std::span<const SourceId> targets);

/// A poisson_generator's counts. They go by the step of arrival, so a delay only shifts their window.
PoissonCounts stimulus_counts(const Model& model, std::uint32_t index);

}  // namespace spikemux::sim
