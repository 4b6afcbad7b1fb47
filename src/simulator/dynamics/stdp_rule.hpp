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

/// Consecutive positions in the history.
struct Positions {
  std::uint32_t first = 0;
  std::uint32_t size = 0;
};

struct StdpWork;

/// One for each worker: it has scratch space.
///
/// A synapse's potentiations are a serial chain, so only a batch of some thousand synapses fills the vectors.
/// The steps before and after them take the batch a few rows at a time, so that the caller's arrays stay in
/// the first-level cache. In order: start(), look_up() all rows, potentiate(), depress() all rows.
class StdpRule {
 public:
  /// look_up() reads so many targets and delays past the last, and those must be possible ones. depress()
  /// writes as far past its copy.
  static constexpr std::size_t slack = 136;

  StdpRule(double step_ms, const SpikeHistory& history);
  ~StdpRule();

  /// Names all targets, where they are too many for a core's cache. If they have one tau_minus, the rule then
  /// reads half as many bytes of most.
  void expect_many(std::span<const std::uint32_t> targets);

  /// The history holds all spikes before step - delay + 1, and may hold later ones up to two intervals after
  /// the step. No synapse may be in two of the rows, which must stay until the last depress().
  void start(const StdpSynapse& parameters, std::span<const StdpRow> rows);
  /// For the next so many rows. Targets are positions in the history.
  void look_up(std::size_t rows, const std::uint32_t* targets, const Step* delays);
  /// The same for rows of one step whose synapses all have this delay. Those see the same of a target, so
  /// that is worked out once for all the `possible` targets, and kept until the step or the delay changes.
  void look_up_shared(std::size_t rows, const std::uint32_t* targets, Step delay, Positions possible);
  /// Must come before look_up_shared() once the history or the possible targets have changed.
  void forget_shared();
  void potentiate();
  /// Writes the weights of the next so many rows, and a copy of them.
  void depress(std::size_t rows, float* copy);

  /// potentiate() fetches some of these lines as it goes.
  LinePrefetcher& prefetcher();

 private:
  double step_ms_;
  std::unique_ptr<StdpWork> work_;
};

}  // namespace spikemux::sim
