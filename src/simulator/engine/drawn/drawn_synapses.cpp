#include "simulator/engine/drawn/drawn_synapses.hpp"

#include <atomic>

#include "simulator/engine/drawn/drawn_layout.hpp"

namespace spikemux::sim {
namespace {

NeuronRange common_part(NeuronRange a, NeuronRange b) { return {std::max(a.first, b.first), overlap(a, b)}; }

void add_feeds(const Model& model, const DrawnProjection& drawn, NeuronRange block, TileDrawer& drawer,
               std::vector<DrawnFeed>& feeds) {
  const NeuronRange targets = common_part(block, drawn.projection().targets);
  for (SourceId next = targets.first; targets.contains(next);) {
    const NeuronRange part = common_part(targets, population_of(model, next).neurons);
    std::vector<const TargetTile*> tiles = drawn.tiles_in(part, drawer);
    std::erase_if(tiles, [](const TargetTile* tile) { return tile->synapses == 0; });
    if (!tiles.empty()) feeds.push_back({&drawn, part, std::move(tiles)});
    next += part.size;
  }
}

}  // namespace

DrawnSynapses::DrawnSynapses(const Model& model, const Share& share, Workers& workers)
    : feeds_(share.blocks()) {
  std::vector<NeuronRange> blocks(share.blocks());
  for (std::uint32_t block = 0; block < blocks.size(); ++block)
    blocks[block] = {share.of_block(block).front(), static_cast<std::uint32_t>(share.of_block(block).size())};
  for (const Projection& projection : model.projections) {
    const auto reached = std::ranges::upper_bound(blocks, projection.targets.first, {},
                                                  [](NeuronRange block) { return block.first + block.size; });
    if (projection.by_source && reached != blocks.end() && overlap(*reached, projection.targets) > 0)
      projections_.emplace_back(model, projection);
  }

  std::atomic<std::uint32_t> unclaimed = 0;
  workers.run([&](Worker) {
    const auto drawer = std::make_unique<TileDrawer>();
    for (std::uint32_t block = unclaimed++; block < blocks.size(); block = unclaimed++) {
      for (const DrawnProjection& drawn : projections_)
        add_feeds(model, drawn, blocks[block], *drawer, feeds_[block]);
    }
  });

  for (const std::vector<DrawnFeed>& feeds : feeds_) {
    for (const DrawnFeed& feed : feeds) {
      bytes_ += static_cast<std::uint64_t>(drawn_bytes(feed.drawn->projection(), feed.targets.size));
      for (const TargetTile* tile : feed.tiles) {
        if (feed.targets.contains(tile->targets.first)) synapses_[feed.drawn] += tile->synapses;
      }
    }
  }
}

std::uint64_t DrawnSynapses::synapses() const {
  std::uint64_t sum = 0;
  for (const auto& [drawn, count] : synapses_) sum += count;
  return sum;
}

void DrawnSynapses::count_queued(const InputGeometry& geometry, std::span<double> by_port) const {
  for (const auto& [drawn, count] : synapses_) {
    if (!geometry.fits_ring(drawn->delay_range().last))
      by_port[port_of(drawn->projection().receptor)] += static_cast<double>(count);
  }
}

std::vector<SourceRange> DrawnSynapses::sources() const {
  std::vector<SourceRange> ranges;
  for (const DrawnProjection& drawn : projections_) {
    const NeuronRange sources = drawn.projection().sources;
    ranges.push_back({sources.first, sources.first + sources.size});
  }
  return ranges;
}

Step DrawnSynapses::longest_delay() const {
  Step longest = 0;
  for (const DrawnProjection& drawn : projections_) longest = std::max(longest, drawn.delay_range().last);
  return longest;
}

}  // namespace spikemux::sim
