#include "simulator/numerics/math.hpp"

#include "simulator/numerics/math-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::math {
namespace {

namespace hn = hwy::HWY_NAMESPACE;
namespace lanes = sim::HWY_NAMESPACE;
constexpr hn::CappedTag<double, 1> one;

}  // namespace

double exp(double x) { return hn::GetLane(lanes::exp(one, hn::Set(one, x))); }
double expm1(double x) { return hn::GetLane(lanes::expm1(one, hn::Set(one, x))); }
double log(double x) { return hn::GetLane(lanes::log(one, hn::Set(one, x))); }
double log1p(double x) { return hn::GetLane(lanes::log1p(one, hn::Set(one, x))); }
double pow(double x, double y) { return hn::GetLane(lanes::pow(one, hn::Set(one, x), hn::Set(one, y))); }
double sin_turns(double x) { return hn::GetLane(lanes::sin_turns(one, hn::Set(one, x))); }

}  // namespace spikemux::sim::math
HWY_AFTER_NAMESPACE();
