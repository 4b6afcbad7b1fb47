// The words in which a synapse model describes itself. The models are in list.hpp.
#pragma once

#include <array>
#include <string_view>

#include "spikemux/types.hpp"

namespace spikemux::sim {

/// What decides the weight that a synapse delivers.
enum class Plasticity {
  none,
  release,  ///< It is the given weight times a factor, which the model's TraceRule gives at each spike.
  learning  ///< It changes with the source's and the target's spikes.
};

/// What a synapse type remembers of one source's spikes. That is the same for all its synapses from there.
struct SourceTrace {
  double first = 0;
  double second = 0;
  Step last_step = 0;  ///< 0 before the first spike.
  float third = 0;     ///< As precise as a weight. A double would make every model's trace a third larger.
};

/// The most decays that a model's TraceRule may list for one spike.
inline constexpr std::size_t most_trace_decays = 3;

/// A time constant may be infinite.
enum class SynapseCondition { none, fraction, not_zero, not_negative, time_constant, time_constant_or_zero };

/// What a branch must know of a parameter.
enum class SynapseRole {
  none,
  initial,       ///< It is the value of some state at time 0.
  sets_horizon,  ///< The stdp_horizon() goes by it.
  fixed          ///< It shapes a trace of a defined rule, and so cannot change.
};

template <class Model>
struct SynapseParameter {
  std::string_view name;
  double Model::*member;
  SynapseCondition condition = SynapseCondition::none;
  SynapseRole role = SynapseRole::none;
};

}  // namespace spikemux::sim
