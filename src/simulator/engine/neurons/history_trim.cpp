#include "simulator/engine/neurons/history_trim.hpp"

#include <algorithm>
#include <array>

#include "simulator/dynamics/learning/needed_steps.hpp"
#include "simulator/synapses/individual.hpp"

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
      const std::span<const SourceTrace> own = traces.subspan(first, end - first);
      const Step horizon = kept_horizon(network.model(), store.type());
      part.add(own, horizon);
      // Until a source fires, its trace says nothing of those with which single synapses begin.
      if (has_own_traces(store.type()) && std::ranges::count(own, 0U, &SourceTrace::last_step) > 0)
        part.add(std::array{initial_trace(widest(store.type()))}, horizon);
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
