#include "simulator/neurons/propagators.hpp"

#include <cmath>

#include "simulator/numerics/math.hpp"

namespace spikemux::sim {

MembranePropagators::MembranePropagators(double h, double tau_m, double capacitance)
    : leak(math::exp(-h / tau_m)), current_gain(-tau_m / capacitance * math::expm1(-h / tau_m)) {}

SynapticPropagators::SynapticPropagators(double h, double tau_m, double capacitance, double tau_syn,
                                         bool as_in_nest)
    : decay(math::exp(-h / tau_syn)) {
  const double leak = math::exp(-h / tau_m);
  const double k = (tau_m - tau_syn) / (tau_m * tau_syn);
  // decay * expm1(h k) is leak - decay, which serves where the product would be 0 * infinity.
  const double spread = h * k < 700 ? decay * math::expm1(h * k) : leak - decay;
  const double gain = spread / (k * capacitance);
  const bool nearly_equal =
      h * std::abs(tau_m - tau_syn) <= 1e-7 * tau_m * tau_m && (as_in_nest || std::abs(h * k) <= 1e-6);
  current_gain = std::isfinite(gain) && gain > 0 ? gain : h * leak / capacitance;
  slope_gain = nearly_equal ? h * h * leak / (2 * capacitance) : (spread / k - decay * h) / (k * capacitance);
}

}  // namespace spikemux::sim
