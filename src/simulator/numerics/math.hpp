// Elementary functions whose bits, unlike the C library's, do not depend on the processor. They equal those
// of the vector versions in math-inl.hpp, which states their accuracy.
#pragma once

#include <span>

namespace spikemux::sim::math {

double exp(double x);
double expm1(double x);
double log(double x);
double log1p(double x);
/// For x >= 0, with 0^0 = 1.
double pow(double x, double y);
/// sin(2 pi x).
double sin_turns(double x);

/// In place, with vector instructions.
void exp(std::span<double> values);
void sin_turns(std::span<double> values);

}  // namespace spikemux::sim::math
