// From NESTML to a synapse model.
#pragma once

#include "simulator/nestml/source.hpp"
#include "simulator/synapses/defined_synapse.hpp"

namespace spikemux::sim::nestml {

/// With what a script needs to know of its names.
struct SynapseDescription {
  std::shared_ptr<const RuleDefinition> rule;  ///< Null if it always passes on its first weight.
  std::string weight;                          ///< The variable's name.
  double default_weight = 1;
  std::vector<std::string> post_ports;
  std::vector<std::string> vt_ports;       ///< That of a modulator.
  std::vector<std::string> target_traces;  ///< Those that NESTML moves into the neuron.
  std::vector<std::string> clocks;         ///< The variables that hold the time of the source's last spike.
  /// The parameters that no equation reads, with their defaults. One of them may stand for the delay.
  std::vector<std::pair<std::string, double>> unread;
  equations::Verdict verdict;  ///< Also of a model without a rule.
  std::string delay;           ///< That one, if the model says so.
};

/// Whether the model passes on spikes with a weight. All these throw an InputError that names the file, the
/// line and the column.
bool is_synapse(const Source& source);
SynapseDescription define_synapse(const Source& source, double step_ms);

}  // namespace spikemux::sim::nestml
