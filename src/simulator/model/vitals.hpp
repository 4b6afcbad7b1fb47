// A run's vital signs: the rates and the learned weights, as measured every half second of model time.
// They are for watching a run, and no part of its record. See journal/vital-signs.md.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "simulator/model/neuron_range.hpp"

namespace spikemux::sim {

struct Model;

inline constexpr double vitals_period_ms = 500;

/// Of a sample of a group's synapses. All are NaN if that is empty.
struct WeightSigns {
  /// Multiplicative rules only approach their bounds, and most depress a weight at each spike of its source.
  /// A Wmax may be far above all weights, so the mean says what is near 0.
  static constexpr double near_zero = 0.01;  ///< Of the mean.
  static constexpr double near_wmax = 0.95;

  float at_bounds() const { return at_zero + at_wmax; }

  float mean = 0;
  float at_zero = 0;  ///< Shares of the synapses.
  float at_wmax = 0;
};

struct Vitals {
  Step after = 0;  ///< The rates are of the steps after this one, up to `step`.
  Step step = 0;
  std::vector<float> rates_hz;       ///< By population.
  std::vector<WeightSigns> weights;  ///< By WeightGroup.
};

/// A learning projection. A stored synapse knows only its type and its two neurons, so projections of one
/// type that could connect the same pair make one group. So do all of a type, if there would be thousands.
struct WeightGroup {
  SynapseType type = 0;
  NeuronRange sources;
  NeuronRange targets;
  std::vector<std::uint32_t> projections;  ///< Their positions, ascending.
};

/// In the order of their first projections.
std::vector<WeightGroup> weight_groups(const Model& model);

/// What the numbers of Vitals are called, for a reader that does not load the model.
struct VitalsLegend {
  struct Group {
    std::string name() const { return source + " -> " + target; }

    std::string synapse_type;
    std::string source;  ///< A population, or the first and the last of several, as in "E0..E7".
    std::string target;
    std::vector<std::uint32_t> projections;
  };

  double step_ms = 0;
  std::vector<std::string> populations;
  std::vector<Group> groups;
};

VitalsLegend legend_of(const Model& model);

struct VitalsCourse {
  VitalsLegend legend;
  std::vector<Vitals> readings;  ///< By step.
};

}  // namespace spikemux::sim
