// Counts with Poisson's distribution, for users' equations.
#pragma once

namespace spikemux::sim::equations {

/// Up to this mean, a count is the distribution's quantile. Beyond it, the chance of 0 is too small a double.
inline constexpr double largest_inverted_mean = 700;

/// `share` is uniform between 0 and 1. NaN if the mean is negative or NaN.
double poisson_count(double mean, double share);

}  // namespace spikemux::sim::equations
