#include "simulator/engine/layout/feeds.hpp"

#include <cmath>
#include <map>

#include "simulator/engine/layout/exchange_options.hpp"
#include "simulator/wiring/wiring.hpp"

namespace spikemux::sim {
namespace {

/// A feed with fewer sources has so few spikes in an interval that it waits for memory at each.
constexpr std::uint32_t few_sources = 4096;

/// Joins each feed to the one before if `belongs(before, feed)`, and both have one type.
template <class Belongs>
std::vector<Feed> joined(std::span<const Feed> all, Belongs belongs) {
  std::vector<Feed> feeds;
  for (const Feed& next : all) {
    if (feeds.empty() || feeds.back().type != next.type || !belongs(feeds.back(), next)) {
      feeds.push_back(next);
      continue;
    }
    Feed& last = feeds.back();
    last.longest_row = next.sources.first < last.sources.end ? last.longest_row + next.longest_row
                                                             : std::max(last.longest_row, next.longest_row);
    last.sources.end = std::max(last.sources.end, next.sources.end);
    last.delays = {std::min(last.delays.first, next.delays.first),
                   std::max(last.delays.last, next.delays.last)};
    last.max_delay = std::max(last.max_delay, next.max_delay);
    last.synapses += next.synapses;
  }
  return feeds;
}

}  // namespace

Feed feed_of(const Model& model, const Projection& projection, NeuronRange block) {
  const NeuronRange sources = projection.sources, targets = projection.targets;
  const SourceId first = std::max(block.first, targets.first);
  const SourceId end = std::min(block.first + block.size, targets.first + targets.size);
  if (first >= end) return {};
  const ProjectionBounds bounds = bounds_of(model, projection);
  if (bounds.expected_connections == 0) return {};
  const auto long_delay =
      static_cast<Step>(std::lround(2 * mean_delay_steps(model, projection))) - bounds.min_delay;
  const bool is_shift = projection.rule == Rule::one_to_one && !projection.gaps;
  const SourceId shift = sources.first - targets.first;
  return {.sources = is_shift ? SourceRange{first + shift, end + shift}
                              : SourceRange{sources.first, sources.first + sources.size},
          .delays = {bounds.min_delay, std::min(bounds.max_delay, long_delay)},
          .max_delay = bounds.max_delay,
          .synapses = bounds.expected_connections * (end - first) / targets.size};
}

std::vector<Feed> feeds_of(const Model& model, const RowTypes& row_types, NeuronRange block) {
  std::vector<Feed> all;
  for (const Projection& projection : model.projections) {
    if (const Feed feed = feed_of(model, projection, block); feed.synapses > 0 && !projection.by_source)
      all.emplace_back(feed).type = row_types.of(projection);
  }
  for (Feed& feed : all) feed.longest_row = feed.mean_row();
  all = without_overlaps(std::move(all));
  return joined(all, [late = RowTypes::late_delay(model)](const Feed& a, const Feed& b) {
    const bool are_alike = a.delays == b.delays || std::min(a.delays.first, b.delays.first) >= late;
    return are_alike &&
           b.sources.end - a.sources.end < std::min(few_sources, 2 * (b.sources.end - b.sources.first));
  });
}

std::vector<Feed> without_overlaps(std::vector<Feed> feeds) {
  std::ranges::stable_sort(feeds, {},
                           [](const Feed& feed) { return std::pair(feed.type, feed.sources.first); });
  return joined(feeds, [](const Feed& a, const Feed& b) { return b.sources.first < a.sources.end; });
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
