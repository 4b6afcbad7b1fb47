// Measures a run's vital signs. An interval pays only for counting its own process's spikes.
//
// The counts since the last reading are among a checkpoint's totals, so no fault or rebuild changes a rate.
#pragma once

#include <optional>

#include "simulator/engine/state/weight_probes.hpp"
#include "spikemux/run.hpp"

namespace spikemux::sim {

/// The population with the highest rate in a reading. Parrots do not count, since they relay any rate.
struct Fastest {
  std::uint32_t population = 0;
  float rate_hz = 0;
  Step step = 0;  ///< Of the reading. The bits leave it out.

  static Fastest of(const Vitals& vitals, const Model& model);
  static Fastest from_bits(std::uint64_t bits);
  /// They are in the order of the rates.
  std::uint64_t bits() const;
};

class VitalsMeter {
 public:
  /// From this position on, the totals have the steps since the last reading, and each population's spikes.
  static constexpr std::size_t first_total = 8;

  /// Keeps both references.
  VitalsMeter(Network& network, Workers& workers, Rank rank);

  /// With this process's share of the totals that were saved after `step`.
  void go_on_from(Step step, const Totals& saved);
  /// Appends what has changed since then.
  void add_to(Totals& totals) const;
  /// All of this process's spikes in those steps.
  void count(Interval steps, std::span<const Spike> fired);
  /// From each multiple of the period on.
  bool is_due(Step step) const { return step >= due_; }
  /// Collective. No delivery may be under way. The result holds until the next call. It is null if the counts
  /// are of less than half a period, as after a checkpoint of an earlier release. They then go on.
  const Vitals* measure(Communicator& communicator, const SpikeHistory* history, Step step);

  /// Collective, at `step`. Of the newest reading, even if that came before the loaded checkpoint.
  Fastest fastest(Communicator& communicator, Step step) const;

 private:
  /// This total is the newest reading's Fastest, so that a kill in a runaway's stop does not lose it.
  static constexpr std::size_t total_fastest = 7;

  Network& network_;
  Workers& workers_;
  bool counts_steps_;  // and keeps the fastest. Only one process does, since the totals add up.
  std::uint64_t period_;
  std::uint64_t due_ = 0;
  Totals counts_;
  Totals loaded_;
  std::uint64_t loaded_fastest_ = 0;
  std::uint64_t fastest_ = 0;
  std::optional<WeightProbes>
      probes_;  // from the first reading on, so that no build or recovery waits for it
  Vitals newest_;
};

}  // namespace spikemux::sim
