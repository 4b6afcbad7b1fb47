// The exact step of a linear system x' = A x + b, which is P x + Q b.
#pragma once

#include <span>
#include <vector>

namespace spikemux::sim::equations {

/// P = exp(A h), and then Q, the integral of exp(A s) up to h. All three matrices go row by row. Equal time
/// constants need no special case. Libraries choose their sums' order by the processor, so none would do.
std::vector<double> propagators(std::span<const double> a, std::size_t size, double h);

}  // namespace spikemux::sim::equations
