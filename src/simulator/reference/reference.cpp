#include "simulator/reference/reference.hpp"

#include "simulator/reference/network.hpp"
#include "simulator/reference/recorders.hpp"

namespace spikemux::sim {

ReferenceResult run_reference(const Model& model, bool audit, const RecordStep& record) {
  const TimePoint start = std::chrono::steady_clock::now();
  const InputGrid grid(model);
  reference::Network network(model, grid, Wiring(model, [](SourceId) { return true; }),
                             reference::Subset(model), audit);
  reference::Recorders recorders(model, grid, network.neurons(), network.adjacency());
  const TimePoint built = std::chrono::steady_clock::now();

  std::vector<Spike> recorded;
  for (Step step = 1; step <= model.last_step; ++step) {
    const std::span<const Spike> fired = network.advance(step);
    network.deliver(fired);
    recorded.clear();
    std::ranges::copy_if(fired, std::back_inserter(recorded),
                         [&](Spike spike) { return is_recorded(model, spike.source); });
    record(step, recorded, recorders.sample(step));
  }
  const TimePoint ended = std::chrono::steady_clock::now();
  return {.synapses = network.adjacency().size(),
          .synaptic_events = network.deliveries(),
          .delivery_digest = network.delivery_digest(),
          .weights_digest = network.weights_digest(),
          .build = built - start,
          .simulate = ended - built};
}

}  // namespace spikemux::sim
