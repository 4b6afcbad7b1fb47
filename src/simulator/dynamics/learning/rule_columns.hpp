// Calls a DeclaredRule's handlers for many synapses at once. The engine and the replay meet rules only here.
#pragma once

#include <array>

#include "simulator/synapses/list.hpp"
#include "spikemux/prefetch.hpp"

namespace spikemux::sim {

/// Traces that are still to fall, by 2 to the power of their exponents. Whole vectors are read and written.
struct FallingTraces {
  static constexpr std::size_t capacity = 128;

  /// `exponent` is the trace_exponent().
  void set(std::size_t i, double trace, double steps, double exponent) {
    values[i] = trace;
    exponents[i] = steps * exponent;
  }
  /// The first so many.
  void fall(std::size_t size);

  alignas(line_bytes) std::array<double, capacity> values{};
  std::array<double, capacity> exponents{};
};

/// Different synapses of one type, each with one spike. The names are those of Learned, AtTargetSpike and
/// AtSourceSpike, and the traces must have fallen.
struct RuleColumns {
  static constexpr std::size_t capacity = FallingTraces::capacity;

  void pass_target_spikes(const SynapseTypeSpec& type, std::size_t size);
  void pass_source_spikes(const SynapseTypeSpec& type, std::size_t size);

  FallingTraces source_traces;
  FallingTraces second_source_traces;
  FallingTraces target_traces;
  std::array<double, capacity> slow_target_traces{};
  std::array<double, capacity> weights{};
  std::array<double, capacity> owns{};
  std::array<std::uint64_t, capacity> has_paired{};  ///< As wide as the rest, so that the loops use vectors.
};

/// A RuleState for one length of step.
struct SteppedRule {
  SteppedRule(const RuleState& declared, double step_ms);

  /// For so many steps after the source's spike that left this trace, the target's spikes pair with it.
  Step pairing_steps(const SourceTrace& trace) const { return trace.first == 0 ? 0 : horizon; }

  /// Both of the source's traces, just before its next spike.
  std::array<double, 2> fallen(const SourceTrace& trace, Step step) const;

  RuleState state;
  Step horizon;
  // The trace_exponent()s.
  double source_exponent;
  double second_source_exponent;
};

}  // namespace spikemux::sim
