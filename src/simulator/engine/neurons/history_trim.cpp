#include "simulator/engine/neurons/history_trim.hpp"

#include "simulator/dynamics/learning/needed_steps.hpp"

namespace spikemux::sim {

void trim_history(Network& network, Workers& workers, Step undelivered, SpikeHistory& history) {
  NeededSteps needed(undelivered, network.geometry().max_delay);
  std::vector<NeededSteps> parts(workers.size(), needed);
  workers.run([&](Worker worker) {
    NeededSteps part = needed;
    for (SynapseStore& store : network.stores()) {
      if (!learns(store.type())) continue;
      const std::span<const SourceTrace> traces = store.traces();
      const std::size_t first = traces.size() * worker / parts.size();
      const std::size_t end = traces.size() * (worker + 1) / parts.size();
      part.add(traces.subspan(first, end - first), kept_horizon(network.model(), store.type()));
    }
    parts[worker] = std::move(part);
  });
  for (const NeededSteps& part : parts) needed.add(part);

  const std::vector<Interval> ranges = needed.ranges();
  const Share& share = network.share();
  workers.run([&](Worker worker) {
    for (std::uint32_t index = 0; index < share.of_worker(worker).size(); ++index)
      history.keep_only(share.first_position(worker) + index, ranges);
  });
}

}  // namespace spikemux::sim
