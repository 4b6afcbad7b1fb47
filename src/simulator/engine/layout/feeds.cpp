#include "simulator/engine/layout/feeds.hpp"

#include <cmath>
#include <map>

#include "simulator/engine/layout/exchange_options.hpp"
#include "simulator/wiring/wiring.hpp"

namespace spikemux::sim {

std::vector<Feed> feeds_of(const Model& model, const RowTypes& row_types, NeuronRange block) {
  std::vector<Feed> all;
  for (const Projection& projection : model.projections) {
    const NeuronRange sources = projection.sources, targets = projection.targets;
    const SourceId first = std::max(block.first, targets.first);
    const SourceId end = std::min(block.first + block.size, targets.first + targets.size);
    if (first >= end) continue;
    const ProjectionBounds bounds = bounds_of(model, projection);
    if (bounds.expected_connections == 0) continue;
    const SourceId shift = sources.first - targets.first;
    const auto long_delay =
        static_cast<Step>(std::lround(2 * mean_delay_steps(model, projection))) - bounds.min_delay;
    all.push_back({row_types.of(projection),
                   projection.rule == Rule::one_to_one
                       ? SourceRange{first + shift, end + shift}
                       : SourceRange{sources.first, sources.first + sources.size},
                   {bounds.min_delay, std::min(bounds.max_delay, long_delay)},
                   bounds.max_delay,
                   bounds.expected_connections * (end - first) / targets.size});
  }
  std::ranges::stable_sort(all, {},
                           [](const Feed& feed) { return std::pair(feed.type, feed.sources.first); });

  std::vector<Feed> feeds;
  for (const Feed& next : all) {
    if (feeds.empty() || feeds.back().type != next.type || feeds.back().sources.end <= next.sources.first) {
      feeds.push_back(next);
      continue;
    }
    Feed& last = feeds.back();
    last.sources.end = std::max(last.sources.end, next.sources.end);
    last.delays = {std::min(last.delays.first, next.delays.first),
                   std::max(last.delays.last, next.delays.last)};
    last.max_delay = std::max(last.max_delay, next.max_delay);
    last.synapses += next.synapses;
  }
  return feeds;
}

Step near_delay(const Model& model) {
  std::map<Step, double> synapses;  // by bound
  double missing = 0;
  for (const Projection& projection : model.projections) {
    const ProjectionBounds bounds = bounds_of(model, projection);
    synapses[bounds.max_delay] += bounds.expected_connections;
    missing += bounds.expected_connections / 2;
  }
  for (const auto& [bound, count] : synapses) {
    missing -= count;
    if (missing <= 0) return bound;
  }
  return 0;
}

}  // namespace spikemux::sim
