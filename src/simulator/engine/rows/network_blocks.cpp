// How a Network builds its synapses if its neurons come in blocks. One worker builds each block alone.
#include <algorithm>

#include "simulator/engine/drawn/drawn_layout.hpp"
#include "simulator/engine/drawn/drawn_synapses.hpp"
#include "simulator/engine/layout/exchange_options.hpp"
#include "simulator/engine/rows/network.hpp"
#include "simulator/engine/rows/row_sorter.hpp"
#include "simulator/engine/rows/stretch_meter.hpp"

namespace spikemux::sim {

void Network::build_blocks(Workers& workers, const EngineOptions& options,
                           std::span<StretchMeter> stretches) {
  blocks_ = std::make_unique<BlockRows>(share_, row_types_.size());
  std::vector<SourceCounters> counters(workers.size());
  const Step longest_delay = count_in_blocks(workers, counters);
  blocks_->assign_slots(workers);
  std::vector<SourceRange> sources;
  for (std::uint32_t block = 0; block < share_.blocks(); ++block) {
    for (const Feed& feed : blocks_->feeds(block)) sources.push_back(feed.sources);
  }
  exchange_.subscribe(sources);
  if (has_drawn_synapses(model_)) {
    drawn_ = std::make_shared<DrawnSynapses>(model_, share_, workers);
    exchange_.subscribe(drawn_->sources());
  }
  exchange_.assign_slots();
  make_stores(std::max(longest_delay, drawn_ ? drawn_->longest_delay() : 0), options);
  if (!options.audit && geometry_->may_keep_rows()) shortest_part_due_ = options.delivery.shortest_part_due;
  std::atomic<Digest> digest = 0;
  workers.run([&](Worker worker) {
    for (std::uint32_t block = worker; block < share_.blocks(); block += workers.size()) {
      digest += store_in_block(block, counters[worker]);
      sort_block(block, options, stretches);
    }
  });
  digest_ = digest;
}

Step Network::count_in_blocks(Workers& workers, std::span<SourceCounters> counters) {
  const Step bound = delay_bound(model_);
  const bool measure = bound > trusted_delay_bound;
  std::vector<Step> longest(workers.size(), measure ? 0 : bound);
  workers.run([&](Worker worker) {
    for (std::uint32_t block = worker; block < share_.blocks(); block += workers.size()) {
      const std::span<const SourceId> neurons = share_.of_block(block);
      const std::vector<Feed> feeds =
          feeds_of(model_, row_types_, {neurons.front(), static_cast<std::uint32_t>(neurons.size())});
      counters[worker].start(feeds);
      wiring_.draw(
          neurons, measure ? Detail::sources_and_delays : Detail::sources, [&](const ConnectionBatch& batch) {
            counters[worker].for_each(row_types_.of(batch.type, batch.port), batch.sources,
                                      [](std::size_t, std::size_t, std::uint32_t& length) { ++length; });
            if (measure) longest[worker] = std::max(longest[worker], std::ranges::max(batch.delays));
          });
      blocks_->add(block, feeds, counters[worker]);
    }
  });
  return std::ranges::max(longest);
}

Digest Network::store_in_block(std::uint32_t block, SourceCounters& counters) {
  counters.start(blocks_->feeds(block));
  const std::span<const RowIndex> indices = blocks_->indices(block);
  return store_synapses(
      {share_.of_block(block), share_.position_of_block(block)},
      [&](SynapseType type, const ConnectionBatch& batch, Slot* slots, std::uint32_t* bits) {
        counters.for_each(type, batch.sources, [&](std::size_t i, std::size_t feed, std::uint32_t& placed) {
          slots[i] = indices[feed].row_of(batch.sources[i]).first + placed++;
        });
        std::ranges::copy(batch.targets, bits);
      });
}

bool Network::keeps_rows(const Feed& feed) const {
  return has_plain_weights(feed.type) && feed.mean_part_due(model_.interval_steps) >= shortest_part_due_;
}

void Network::sort_block(std::uint32_t block, const EngineOptions& options,
                         std::span<StretchMeter> stretches) {
  const RowIndex* next_index = blocks_->indices(block).data();
  for (const Feed& feed : blocks_->feeds(block)) {
    const RowIndex& index = *next_index++;
    if (geometry_->fits_ring(feed.max_delay)) continue;
    const bool keeps = keeps_rows(feed);
    if (!keeps && (!may_have_stretches(feed.type, options) ||
                   feed.mean_part_due(geometry_->window_steps) <= options.delivery.shortest_stretch))
      continue;
    RowSorter sorter(stores_[feed.type], *geometry_, 0);
    for (SourceId source = feed.sources.first; source < feed.sources.end; ++source) {
      const Row row = index.row_of(source);
      sorter.sort(row);
      if (!keeps && source % rows_per_sample == 0)
        stretches[feed.type].add(stores_[feed.type], *geometry_, row);
    }
  }
}

}  // namespace spikemux::sim
