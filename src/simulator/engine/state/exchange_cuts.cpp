#include "simulator/engine/state/exchange_cuts.hpp"

#include "simulator/dynamics/learning/modulation.hpp"
#include "simulator/engine/state/weight_samplers.hpp"

namespace spikemux::sim {

std::uint64_t next_stop(const Model& model, Step first) {
  std::uint64_t next = std::uint64_t{max_step} + 1;
  for (const SynapseTypeSpec& type : model.synapse_types)
    next =
        std::min(next, type.transmitter ? Modulation::next_catch_up(type, first) : type.next_change(first));
  return next;
}

Step end_of_exchange(const Model& model, Interval steps) {
  return static_cast<Step>(std::min<std::uint64_t>(first_weight_sample(model, steps).value_or(steps.last),
                                                   next_stop(model, steps.first)));
}

}  // namespace spikemux::sim
