// How fast and how unevenly each population fires.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "simulator/model/model.hpp"

namespace spikemux::launch {

struct PopulationActivity {
  double rate_hz = 0;
  double spread = 0;  ///< The standard deviation of its neurons' rates, over their mean.
};

/// By population.
using Activity = std::vector<PopulationActivity>;
using PartialActivity = std::vector<std::optional<PopulationActivity>>;

/// A neuron's spikes in the first and the second half of a span. The halves share the neuron's rate but not
/// its luck, so their covariance shows the spread of rates however few the spikes are.
using HalfCounts = std::array<std::uint32_t, 2>;

/// From some of a population's neurons, at least one.
PopulationActivity activity_of(std::span<const HalfCounts> neurons, double span_ms);

/// A population's rate in consecutive intervals, over its mean. It repeats, and is empty for a steady rate.
using RateCourse = std::vector<float>;

/// From its spikes in those intervals, less the swings that chance explains.
RateCourse course_of(std::span<const std::uint32_t> spikes);

/// Both by population.
struct MeasuredActivity {
  PartialActivity means;
  std::vector<RateCourse> courses;
};

/// In the interval with that number. `courses` may be empty.
Activity in_interval(Activity activity, std::span<const RateCourse> courses, std::size_t interval);

/// With a typical rate for each population that has none.
Activity with_guesses(const PartialActivity& known);

double mean_rate_hz(const sim::Model& model, const Activity& activity);

/// With the same ratios between the populations, or with equal rates if all are silent.
Activity at_mean_rate(const sim::Model& model, Activity activity, double rate_hz);

}  // namespace spikemux::launch
