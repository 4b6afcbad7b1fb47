// How a Network builds its synapses if its neurons come in blocks. One worker builds each block alone.
#include <algorithm>
#include <atomic>

#include "simulator/engine/drawn/drawn_layout.hpp"
#include "simulator/engine/drawn/drawn_synapses.hpp"
#include "simulator/engine/layout/exchange_options.hpp"
#include "simulator/engine/layout/pool.hpp"
#include "simulator/engine/rows/network.hpp"
#include "simulator/engine/rows/row_filer.hpp"
#include "simulator/engine/rows/row_sorter.hpp"
#include "simulator/engine/rows/stretch_meter.hpp"
#include "spikemux/prefetch.hpp"

namespace spikemux::sim {
namespace {

/// Raises each source's counter, and calls visit(i, feed, count) with what it was. All workers share the
/// pool's.
template <class Visit>
void count_up(SourceCounters& counters, bool are_shared, SynapseType type, std::span<const SourceId> sources,
              Visit visit) {
  if (!are_shared) {
    return counters.for_each(type, sources, [&](std::size_t i, std::size_t feed, std::uint32_t& count) {
      visit(i, feed, count++);
    });
  }
  // No miss overlaps with an atomic addition, so they get a loop of their own.
  Column<std::uint32_t> counts;
  counters.for_each(type, sources,
                    [](std::size_t, std::size_t, std::uint32_t& count) { prefetch_to_write(&count); });
  counters.for_each(type, sources, [&](std::size_t i, std::size_t, std::uint32_t& count) {
    counts[i] = std::atomic_ref(count).fetch_add(1, std::memory_order_relaxed);
  });
  counters.for_each(type, sources,
                    [&](std::size_t i, std::size_t feed, std::uint32_t&) { visit(i, feed, counts[i]); });
}

}  // namespace

void Network::build_blocks(Workers& workers, const EngineOptions& options,
                           std::span<StretchMeter> stretches) {
  blocks_ = std::make_unique<BlockRows>(share_, row_types_);
  std::vector<SourceCounters> counters(workers.size() + 1);  // The last is the pool's.
  const Step longest_delay = count_in_blocks(workers, find_feeds(workers, options), counters);
  blocks_->assign_slots(workers);
  std::vector<Feed> feeds;
  for (std::uint32_t block = 0; block <= blocks_->pool(); ++block)
    std::ranges::copy(blocks_->feeds(block), std::back_inserter(feeds));
  narrow_delays(feeds, bounds_);
  std::vector<SourceRange> sources(feeds.size());
  std::ranges::transform(feeds, sources.begin(), &Feed::sources);
  exchange_.subscribe(sources);
  if (has_drawn_synapses(model_)) {
    drawn_ = std::make_shared<DrawnSynapses>(model_, share_, workers);
    exchange_.subscribe(drawn_->sources());
  }
  exchange_.assign_slots();
  make_stores(std::max(longest_delay, drawn_ ? drawn_->longest_delay() : 0), options);
  geometry_->has_pool = !blocks_->feeds(blocks_->pool()).empty();
  if (!options.audit && geometry_->may_keep_rows()) shortest_part_due_ = options.delivery.shortest_part_due;
  counters.back().start(blocks_->feeds(blocks_->pool()));
  workers.run([&](Worker worker) {
    counters.back().point_at(blocks_->indices(blocks_->pool()), worker, workers.size());
  });
  map_pages(workers);
  std::atomic<Digest> digest = 0;
  workers.run([&](Worker worker) {
    for (std::uint32_t block = worker; block < share_.blocks(); block += workers.size()) {
      digest += store_in_block(block, counters[worker], counters.back());
      sort_block(block, options, stretches);
    }
  });
  digest_ = digest;
}

std::vector<std::vector<Feed>> Network::find_feeds(Workers& workers, const EngineOptions& options) const {
  std::vector<std::vector<Feed>> feeds(share_.blocks());
  workers.run([&](Worker worker) {
    for (std::uint32_t block = worker; block < share_.blocks(); block += workers.size()) {
      const std::span<const SourceId> neurons = share_.of_block(block);
      feeds[block] =
          feeds_of(model_, row_types_, {neurons.front(), static_cast<std::uint32_t>(neurons.size())});
    }
  });
  feeds.push_back(
      pool_feeds(model_, row_types_, process(delay_bound(model_)), grid_, options.delivery, feeds));
  return feeds;
}

Step Network::count_in_blocks(Workers& workers, std::span<const std::vector<Feed>> feeds,
                              std::span<SourceCounters> counters) {
  const Step bound = delay_bound(model_);
  const bool measure = bound > trusted_delay_bound;
  std::vector<Step> longest(workers.size(), measure ? 0 : bound);
  counters.back().start(feeds.back());
  workers.run([&](Worker worker) {
    const RowFiler::Take count = [&](SynapseType type, const ConnectionBatch& batch) {
      const bool is_pooled = row_types_.is_pooled(type);
      count_up(is_pooled ? counters.back() : counters[worker], is_pooled, type, batch.sources,
               [](auto...) {});
    };
    for (std::uint32_t block = worker; block < share_.blocks(); block += workers.size()) {
      RowFiler filer(model_, row_types_, feeds[block]);
      counters[worker].start(feeds[block]);
      wiring_.draw(share_.of_block(block), measure ? Detail::sources_and_delays : Detail::sources,
                   [&](const ConnectionBatch& batch) {
                     filer.file(batch, count);
                     if (measure) longest[worker] = std::max(longest[worker], std::ranges::max(batch.delays));
                   });
      blocks_->add(block, feeds[block], counters[worker]);
    }
  });
  blocks_->add(blocks_->pool(), feeds.back(), counters.back());
  return std::ranges::max(longest);
}

Digest Network::store_in_block(std::uint32_t block, SourceCounters& counters, SourceCounters& of_pool) {
  counters.start(blocks_->feeds(block));
  counters.point_at(blocks_->indices(block));
  const std::uint32_t position = share_.position_of_block(block);
  return store_synapses(
      {.neurons = share_.of_block(block), .first_position = position, .feeds = blocks_->feeds(block)},
      [&](SynapseType type, const ConnectionBatch& batch, Slot* slots, std::uint32_t* bits) {
        const bool is_pooled = row_types_.is_pooled(type);
        const std::span<const RowIndex> indices = blocks_->indices(is_pooled ? blocks_->pool() : block);
        count_up(is_pooled ? of_pool : counters, is_pooled, type, batch.sources,
                 [&](std::size_t i, std::size_t feed, std::uint32_t low_bits) {
                   slots[i] = indices[feed].slot_with(low_bits, batch.sources[i]);
                 });
        std::ranges::transform(batch.targets, bits,
                               [first = is_pooled ? position : 0](std::uint32_t nth) { return first + nth; });
      });
}

bool Network::keeps_rows(const Feed& feed) const {
  return has_plain_weights(feed.type) && !row_types_.is_pooled(feed.type) &&
         feed.mean_part_due(model_.interval_steps) >= shortest_part_due_;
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
