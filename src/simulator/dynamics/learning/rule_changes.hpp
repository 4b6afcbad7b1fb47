// StdpKernel's last pass for a DeclaredRule: it takes the pairings that look_up() has found to the handlers.
#pragma once

#include <array>
#include <optional>

#include "simulator/dynamics/learning/rule_columns.hpp"
#include "simulator/dynamics/learning/stdp_work.hpp"
#include "simulator/dynamics/learning/visits.hpp"

namespace spikemux::sim {

/// What that pass keeps beside StdpWork.
struct RuleChanges {
  /// In place of change_weights().
  void change_weights(StdpWork& work, const SteppedRule& rule);

  RuleColumns columns;
  // By lane.
  Column<std::uint8_t> has_paired = {};
  Column<double> owns = {};
  Column<double> steps = {};  ///< With a modulator: that of the synapse's last event, or 0 before the first.
  // By row.
  StdpBatch::Array<std::array<double, 2>> at_spike = {};  ///< The source's traces, fallen.
  StdpBatch::Array<std::array<double, 2>> before =
      {};  ///< Its first trace after its last spike, and that step.
  StdpBatch::Array<std::array<double, 2>> spans =
      {};  ///< With a modulator: the step that it is stored as of, and its own.

  Column<double> slow_traces = {};       ///< By pairing of a chain.
  std::optional<VisitsPairings> visits;  ///< Of the last type that had any.
};

}  // namespace spikemux::sim
