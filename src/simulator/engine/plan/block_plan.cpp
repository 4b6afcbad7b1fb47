#include "simulator/engine/plan/block_plan.hpp"

#include <map>

#include "simulator/engine/layout/pool.hpp"
#include "simulator/engine/rows/row_index.hpp"

namespace spikemux::sim {
namespace {

/// So many evenly spaced ones stand for all.
constexpr std::uint64_t most_sampled_blocks = 1024;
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

BlockPlan::BlockPlan(const Model& model, const RowTypes& row_types, const InputGeometry::Process& process,
                     const EngineOptions& options, const Placement& placement, Rank rank)
    : types(row_types.size()) {
  const InputGrid grid(model);
  const InputGeometry geometry(process, options.sharing, grid, options.delivery);
  std::vector<SourceRange> heard;
  double delay_steps = 0;
  const auto hear = [&](const Feed& feed, bool is_queued) {
    heard.push_back(feed.sources);
    const double steps = feed.synapses * (feed.delays.first + feed.delays.last) / 2;
    delay_steps += steps;
    queued_share += is_queued ? steps : 0;
  };

  const std::uint32_t size = placement.block_size();
  const std::uint64_t blocks = (placement.count_on(rank) + size - 1) / size;
  const std::uint64_t sampled = std::min(blocks, most_sampled_blocks);
  std::vector<std::vector<Feed>> feeds;
  for (std::uint64_t nth = 0; nth < sampled; ++nth) {
    const NeuronRange block = {
        placement.source_at(rank, static_cast<std::uint32_t>(nth * blocks / sampled * size)), size};
    feeds.push_back(feeds_of(model, row_types, block));
    for (const Projection& projection : model.projections) {
      if (!projection.by_source || overlap(projection.targets, block) == 0) continue;
      const Feed drawn = feed_of(model, projection, block);
      hear(drawn, !geometry.fits_ring(drawn.max_delay));
    }
  }
  const std::vector<Feed> pool = pool_feeds(model, row_types, process, grid, options.delivery, feeds);

  std::map<SynapseType, std::vector<SourceRange>> covered;
  // Returns the bytes of its counters.
  const auto add = [&](std::span<const Feed> of_block, double times) {
    double counters = 0;
    for (const Feed& feed : of_block) {
      const double sources = feed.sources.end - feed.sources.first;
      const SynapseType whole = row_types.whole_of(feed.type);
      index_bytes +=
          times * (RowIndex::predict_bytes(sources, feed.longest_row) + sizeof(Feed) + sizeof(RowIndex));
      counters += sources;
      covered[whole].push_back(feed.sources);
      types[feed.type].synapses += feed.synapses;
      all_feeds.push_back(feed);
      const bool is_kept = geometry.may_keep_rows() &&
                           !has_trace(model.synapse_types[row_types.model_type(whole)]) && !options.audit &&
                           feed.mean_part_due(model.interval_steps) >= options.delivery.shortest_part_due;
      hear(feed, feed.type != whole || !(is_kept || geometry.fits_ring(feed.max_delay)));
    }
    return counters * sizeof(std::uint32_t);
  };
  for (const std::vector<Feed>& own : feeds)
    counter_bytes = std::max(counter_bytes, process.workers * add(own, static_cast<double>(blocks) /
                                                                           static_cast<double>(sampled)));
  counter_bytes += add(pool, 1);
  has_pool = !pool.empty();
  if (delay_steps > 0) queued_share /= delay_steps;
  heard_sources = size_of_union(heard);
  for (auto& [type, ranges] : covered) types[type].sources = size_of_union(ranges);
}

double BlockPlan::buffer_bytes(double firing_share) const {
  return firing_share * heard_sources * pulled_spike_bytes;
}

}  // namespace spikemux::sim
