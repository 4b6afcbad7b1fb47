// The exact solution over one step of h ms, for a leaky membrane that currents drive.
#pragma once

namespace spikemux::sim {

struct MembranePropagators {
  MembranePropagators(double h, double tau_m, double capacitance);

  double leak;          ///< The factor on the potential, from step to step.
  double current_gain;  ///< From a constant current to the potential.
};

/// For a synaptic current that decays with `tau_syn`, and for the slope of an alpha-shaped one.
struct SynapticPropagators {
  /// NEST takes a very long tau_m as nearly equal to any tau_syn.
  SynapticPropagators(double h, double tau_m, double capacitance, double tau_syn, bool as_in_nest = false);

  double decay;
  double current_gain;  ///< From the current to the potential ...
  double slope_gain;    ///< ... and from its slope.
};

}  // namespace spikemux::sim
