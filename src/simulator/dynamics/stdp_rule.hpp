// stdp_pl_synapse_hom, with vector instructions.
#pragma once

#include "simulator/dynamics/line_prefetcher.hpp"
#include "simulator/dynamics/synapses.hpp"

namespace spikemux::sim {

/// Synapses of one source, for its spike at `step`.
struct StdpRow {
  SourceTrace trace;  ///< From before that spike.
  Step step = 0;
  std::span<double> weights;
};

struct StdpWork;

/// One for each worker: it has scratch space.
///
/// A synapse's potentiations are a serial chain, so only a batch of some thousand synapses fills the vectors.
/// The steps before and after them take the batch a few rows at a time, so that the caller's arrays stay in
/// the first-level cache. In order: start(), look_up() all rows, potentiate(), depress() all rows.
class StdpRule {
 public:
  /// look_up() reads so many targets and delays past the last. They must be those of any synapses.
  static constexpr std::size_t slack = 8;

  StdpRule(double step_ms, const SpikeHistory& history);
  ~StdpRule();

  /// The history holds all spikes before step - delay + 1, and may hold later ones up to two intervals after
  /// the step. No synapse may be in two of the rows, which must stay until the last depress().
  void start(const StdpSynapse& parameters, std::span<const StdpRow> rows);
  /// For the next so many rows. Targets are positions in the history.
  void look_up(std::size_t rows, const std::uint32_t* targets, const Step* delays);
  void potentiate();
  /// Writes the weights of the next so many rows. Returns a copy of them, which lasts until the next call.
  std::span<const double> depress(std::size_t rows);

  /// The loops fetch these lines as they go.
  LinePrefetcher& prefetcher();

 private:
  double step_ms_;
  std::unique_ptr<StdpWork> work_;
};

}  // namespace spikemux::sim
