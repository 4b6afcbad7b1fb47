// Takes one learning synapse through one spike of its source, with StdpKernel's bits. It serves those whose
// parameters differ from their neighbours'.
#pragma once

#include "simulator/dynamics/learning/synapses.hpp"

namespace spikemux::sim {

struct SinglePassage {
  SourceTrace before;  ///< As the spike has found it.
  Step step = 0;
  std::uint32_t target = 0;  ///< Its position in the history.
  Step delay = 0;
};

/// The type has no modulator. The history is as for StdpKernel::add().
Learned learn_singly(const SynapseTypeSpec& type, double step_ms, const SpikeHistory& history,
                     const SinglePassage& passage, Learned synapse);

}  // namespace spikemux::sim
