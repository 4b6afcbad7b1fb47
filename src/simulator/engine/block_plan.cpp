#include "simulator/engine/block_plan.hpp"

#include <map>

#include "simulator/engine/layout/feeds.hpp"
#include "simulator/engine/rows/row_index.hpp"

namespace spikemux::sim {
namespace {

/// So many evenly spaced ones stand for all.
constexpr std::uint64_t most_sampled_blocks = 256;
/// A pulled spike, in two exchanges' arrays and indices and while it is sorted.
constexpr double pulled_spike_bytes = 48;

double size_of_union(std::vector<SourceRange>& ranges) {
  std::ranges::sort(ranges, {}, &SourceRange::first);
  double size = 0;
  for (SourceId end = 0; const SourceRange range : ranges) {
    size += std::max(end, range.end) - std::max(end, range.first);
    end = std::max(end, range.end);
  }
  return size;
}

}  // namespace

BlockPlan::BlockPlan(const Model& model, const RowTypes& row_types, const InputGeometry& geometry,
                     const EngineOptions& options, const Placement& placement, Rank rank) {
  const std::uint32_t size = placement.block_size();
  const std::uint64_t blocks = (placement.count_on(rank) + size - 1) / size;
  const std::uint64_t sampled = std::min(blocks, most_sampled_blocks);
  std::vector<SourceRange> heard;
  std::map<SynapseType, std::vector<SourceRange>> traced;
  double delay_steps = 0;
  for (std::uint64_t nth = 0; nth < sampled; ++nth) {
    const SourceId first =
        placement.source_at(rank, static_cast<std::uint32_t>(nth * blocks / sampled * size));
    const auto hear = [&](const Feed& feed, bool is_kept) {
      heard.push_back(feed.sources);
      const double steps = feed.synapses * (feed.delays.first + feed.delays.last) / 2;
      delay_steps += steps;
      queued_share += is_kept || geometry.fits_ring(feed.max_delay) ? 0 : steps;
    };
    for (const Projection& projection : model.projections) {
      if (projection.by_source && overlap(projection.targets, {first, size}) > 0)
        hear(feed_of(model, projection, {first, size}), false);
    }
    double counters = 0;
    for (const Feed& feed : feeds_of(model, row_types, {first, size})) {
      const double sources = feed.sources.end - feed.sources.first;
      const bool is_traced = has_trace(model.synapse_types[row_types.model_type(feed.type)]);
      index_bytes += RowIndex::predict_bytes(sources, feed.mean_row()) + sizeof(Feed) + sizeof(RowIndex);
      counters += sources;
      if (is_traced) traced[feed.type].push_back(feed.sources);

      hear(feed, geometry.may_keep_rows() && !is_traced && !options.audit &&
                     feed.mean_part_due(model.interval_steps) >= options.delivery.shortest_part_due);
    }
    counter_bytes = std::max(counter_bytes, counters * sizeof(std::uint32_t));
  }
  if (delay_steps == 0) return;
  queued_share /= delay_steps;
  index_bytes *= static_cast<double>(blocks) / static_cast<double>(sampled);
  heard_sources = size_of_union(heard);
  for (auto& [type, ranges] : traced) traced_sources += size_of_union(ranges);
}

double BlockPlan::buffer_bytes(double firing_share) const {
  return firing_share * heard_sources * pulled_spike_bytes;
}

}  // namespace spikemux::sim
