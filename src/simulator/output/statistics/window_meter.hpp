// Measures the populations of a record, window by window, on all cores.
#pragma once

#include "simulator/output/selection.hpp"
#include "simulator/output/statistics/train_sums.hpp"
#include "spikemux/workers.hpp"

namespace spikemux::sim {

struct PopulationStatistics {
  std::uint32_t neurons = 0;  ///< That pass the filter, and were recorded throughout the window.
  std::uint64_t spikes = 0;
  double cv = 0;  ///< NaN where it is not defined, as is the next.
  double correlation = 0;
};

/// Workers decode a stretch of steps each, and then take a part of the neurons each.
class WindowMeter {
 public:
  /// Keeps both by reference.
  WindowMeter(const Selection& selection, Workers& workers);

  /// For each of the selection's populations. Windows come in order, and do not overlap.
  std::span<const PopulationStatistics> measure(BinnedWindow window);

 private:
  /// A population's spikes in one stretch, whose first and last bin it may share with other stretches.
  struct StretchCounts {
    std::uint64_t in_first_bin = 0;
    std::uint64_t in_last_bin = 0;
    BinSums between;
  };

  struct alignas(64) Stretch {
    std::unique_ptr<RecordReader> reader;
    std::span<const Spike> unread;  ///< Of the reader's last batch.
    Interval steps;
    std::vector<std::vector<Spike>> by_worker;
    std::vector<StretchCounts> by_population;
  };

  void read(Stretch& stretch) const;
  void sort_in(std::span<const Spike> spikes, Stretch& stretch) const;
  void add_to_trains(std::span<const Spike> spikes);
  void add_to_totals(const Stretch& stretch);
  /// Also clears its sums.
  void sum_up(std::size_t population);

  const Selection& selection_;
  Workers& workers_;
  std::vector<std::uint32_t> first_trains_;  ///< By population.
  std::vector<TrainSums> trains_;            ///< Of the recorded neurons.
  std::vector<BinSums> totals_;              ///< By population, of all its spikes together.
  std::vector<PopulationStatistics> results_;
  std::vector<std::uint32_t> recorded_;  ///< By population, throughout the window.
  std::vector<Stretch> stretches_;
  BinnedWindow window_;
};

}  // namespace spikemux::sim
