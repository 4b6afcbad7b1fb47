// How a Network builds its synapses if its neurons come in blocks. One worker builds each block alone.
#include <algorithm>
#include <atomic>

#include "simulator/engine/drawn/drawn_layout.hpp"
#include "simulator/engine/drawn/drawn_synapses.hpp"
#include "simulator/engine/layout/exchange_options.hpp"
#include "simulator/engine/layout/pool.hpp"
#include "simulator/engine/rows/block_carrier.hpp"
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

bool is_carried(std::uint32_t block, const BlockCarrier* carrier) {
  return carrier != nullptr && carrier->origin_of(block);
}

/// Calls draw(block) and carry(block) for the worker's part. Drawing takes longer, so those blocks are dealt
/// out by themselves, and come first.
template <class Draw, class Carry>
void for_own_blocks(const Share& share, Worker worker, const BlockCarrier* carrier, Draw draw, Carry carry) {
  std::uint32_t turn = 0;
  for (std::uint32_t block = 0; block < share.blocks(); ++block) {
    if (!is_carried(block, carrier) && turn++ % share.workers() == worker) draw(block);
  }
  for (std::uint32_t block = worker; block < share.blocks(); block += share.workers()) {
    if (is_carried(block, carrier)) carry(block);
  }
}

}  // namespace

bool Network::can_carry_from(const Network& former) const {
  return former.blocks_ && former.placement_.block_size() == placement_.block_size() &&
         former.row_types_ == row_types_ &&
         (!former.geometry_->has_pool || process(delay_bound(model_)).may_share_rows());
}

void Network::build_blocks(Workers& workers, const EngineOptions& options, std::span<StretchMeter> stretches,
                           Network* former) {
  const auto carrier = former != nullptr ? std::make_unique<BlockCarrier>(*former, share_) : nullptr;
  blocks_ = std::make_unique<BlockRows>(share_, row_types_);
  built_.resize(share_.blocks());
  std::vector<SourceCounters> counters(workers.size() + 1);  // The last is the pool's.
  const Step longest_delay =
      count_in_blocks(workers, find_feeds(workers, options, carrier.get()), counters, carrier.get());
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
  if (carrier) {
    workers.run([&](Worker) { carrier->copy_pooled(*blocks_, stores_, counters.back()); });
  } else {
    map_pages(workers);
  }
  workers.run([&](Worker worker) {
    for_own_blocks(
        share_, worker, carrier.get(),
        [&](std::uint32_t block) {
          built_[block].digest = store_in_block(block, counters[worker], counters.back());
          sort_block(block, options, stretches);
        },
        [&](std::uint32_t block) {
          carry_block(block, *carrier);
          sort_block(block, options, stretches);
        });
  });
  for (const BuiltBlock& block : built_) digest_ += block.digest;
}

std::vector<Feed> Network::find_feeds(Workers& workers, const EngineOptions& options,
                                      const BlockCarrier* carrier) {
  std::vector<std::vector<Feed>> all(share_.blocks());
  workers.run([&](Worker worker) {
    for (std::uint32_t block = worker; block < share_.blocks(); block += workers.size()) {
      const std::span<const SourceId> neurons = share_.of_block(block);
      all[block] =
          feeds_of(model_, row_types_, {neurons.front(), static_cast<std::uint32_t>(neurons.size())});
    }
  });
  std::vector<std::vector<Feed>> own = all;
  std::vector<Feed> pooled =
      pool_feeds(model_, row_types_, process(delay_bound(model_)), grid_, options.delivery, own);
  for (std::uint32_t block = 0; block < share_.blocks(); ++block) {
    built_[block] = is_carried(block, carrier) ? carrier->former().built_[carrier->origin_of(block).value()]
                                               : BuiltBlock{std::move(own[block])};
  }
  if (carrier == nullptr) return pooled;

  // A block that is carried gives the pool what it gave it before.
  pooled.clear();
  const auto key = [](const Feed& feed) { return std::pair(feed.type, feed.sources.first); };
  for (std::uint32_t block = 0; block < share_.blocks(); ++block)
    std::ranges::set_difference(all[block], built_[block].feeds, std::back_inserter(pooled), {}, key, key);
  for (Feed& feed : pooled) feed.type = row_types_.pooled_part_of(feed.type).value();
  return without_overlaps(std::move(pooled));
}

Step Network::count_in_blocks(Workers& workers, std::span<const Feed> pooled,
                              std::span<SourceCounters> counters, BlockCarrier* carrier) {
  const Step bound = delay_bound(model_);
  const bool measure = bound > trusted_delay_bound;
  counters.back().start(pooled);
  workers.run([&](Worker worker) {
    const RowFiler::Take count = [&](SynapseType type, const ConnectionBatch& batch) {
      const bool is_pooled = row_types_.is_pooled(type);
      count_up(is_pooled ? counters.back() : counters[worker], is_pooled, type, batch.sources,
               [](auto...) {});
    };
    const auto draw = [&](std::uint32_t block) {
      BuiltBlock& built = built_[block];
      RowFiler filer(model_, row_types_, built.feeds);
      counters[worker].start(built.feeds);
      wiring_.draw(share_.of_block(block), measure ? Detail::sources_and_delays : Detail::sources,
                   [&](const ConnectionBatch& batch) {
                     filer.file(batch, count);
                     if (measure)
                       built.longest_delay = std::max(built.longest_delay, std::ranges::max(batch.delays));
                   });
      blocks_->add(block, built.feeds, counters[worker]);
    };
    for_own_blocks(share_, worker, carrier, draw, [&](std::uint32_t block) {
      counters[worker].start(built_[block].feeds);
      carrier->count_own(block, counters[worker]);
      blocks_->add(block, built_[block].feeds, counters[worker]);
    });
    if (carrier != nullptr) carrier->count_pooled(counters.back());
  });
  blocks_->add(blocks_->pool(), pooled, counters.back());
  Step longest = measure ? 0 : bound;
  for (const BuiltBlock& block : built_) longest = std::max(longest, block.longest_delay);
  return longest;
}

void Network::carry_block(std::uint32_t block, BlockCarrier& carrier) {
  carrier.copy_own(block, *blocks_, stores_);
  const Network& former = carrier.former();
  if (former.geometry_->tile_bits != geometry_->tile_bits) built_[block].is_sorted.clear();
  const auto copy = [&](const std::vector<std::uint32_t>& from, std::vector<std::uint32_t>& to) {
    std::copy_n(&from[former.share_.position_of_block(carrier.origin_of(block).value())],
                share_.of_block(block).size(), &to[share_.position_of_block(block)]);
  };
  copy(former.learning_onto_, learning_onto_);
  if (!owns_onto_.empty()) copy(former.owns_onto_, owns_onto_);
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
  std::vector<bool>& is_sorted = built_[block].is_sorted;
  is_sorted.resize(blocks_->feeds(block).size());
  for (std::size_t nth = 0; nth < is_sorted.size(); ++nth) {
    const Feed& feed = blocks_->feeds(block)[nth];
    const RowIndex& index = blocks_->indices(block)[nth];
    if (geometry_->fits_ring(feed.max_delay)) continue;
    const bool keeps = keeps_rows(feed);
    if (!keeps && (!may_have_stretches(feed.type, options) ||
                   feed.mean_part_due(geometry_->window_steps) <= options.delivery.shortest_stretch))
      continue;
    RowSorter sorter(stores_[feed.type], *geometry_, 0);
    for (SourceId source = feed.sources.first; source < feed.sources.end; ++source) {
      const Row row = index.row_of(source);
      if (!is_sorted[nth]) sorter.sort(row);
      if (!keeps && source % rows_per_sample == 0)
        stretches[feed.type].add(stores_[feed.type], *geometry_, row);
    }
    is_sorted[nth] = true;
  }
}

}  // namespace spikemux::sim
