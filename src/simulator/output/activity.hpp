// What a plot shows of a record, in a size that does not grow with the record.
#pragma once

#include "simulator/output/selection.hpp"

namespace spikemux::sim {

/// A recorded population's share of the plot.
struct PlottedPopulation {
  std::string name;
  std::uint32_t recorded = 0;
  std::uint32_t stride = 1;  ///< The raster has a row for every so many neurons.
  std::size_t first_row = 0;
  std::size_t rows = 0;
  std::vector<double> rate_hz;      ///< By bin, over the neurons that were recorded then.
  std::size_t unrecorded_bins = 0;  ///< The first ones, in which a branch's origin recorded none.
  double mean_rate_hz = 0;
};

struct PlottedActivity {
  static constexpr std::size_t columns = 900;

  std::size_t column_at(double time_ms) const {
    const double share = (time_ms - from_ms) / (to_ms - from_ms);
    return static_cast<std::size_t>(std::clamp(share * columns, 0.0, columns - 1.0));
  }

  double from_ms = 0;
  double to_ms = 0;
  double bin_ms = 0;          ///< The last bin may be shorter.
  double fewer_until_ms = 0;  ///< Up to here a branch's origin recorded fewer neurons.
  bool are_listed = false;    ///< Whether only some chosen neurons count as recorded.
  std::uint64_t spikes = 0;
  std::vector<PlottedPopulation> populations;
  std::size_t rows = 0;
  std::vector<bool> fired;  ///< By row, then by column.
};

/// Reads the selection to its end.
PlottedActivity measure_activity(Selection& selection);

/// The smallest of 1, 2, 5, 10, 20, ... and their tenths that is at least `value`.
double round_number_above(double value);

}  // namespace spikemux::sim
