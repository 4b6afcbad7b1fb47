// What a plot shows of the recorders, in a size that does not grow with the record.
#pragma once

#include "simulator/output/activity.hpp"

namespace spikemux::sim {

/// Values over time, by column of the plot.
struct Curve {
  struct LowAndHigh {
    double low = infinity;
    double high = -infinity;  ///< Below `low` if the column has no value.
  };

  void add(std::size_t column, double value) {
    columns[column] = {std::min(columns[column].low, value), std::max(columns[column].high, value)};
  }

  std::string name;
  std::vector<LowAndHigh> columns = std::vector<LowAndHigh>(PlottedActivity::columns);
};

/// One measured quantity of one recorder: its first few neurons or synapses, and last the mean of all.
struct CurvePanel {
  std::string title;
  std::vector<Curve> curves;
  bool ends_with_mean = true;
};

/// For the recorders of the selected neurons that have samples in the selected steps.
std::vector<CurvePanel> measure_curves(const Selection& selection, const PlottedActivity& activity);

}  // namespace spikemux::sim
