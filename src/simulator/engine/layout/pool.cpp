#include "simulator/engine/layout/pool.hpp"

#include <numeric>

#include "simulator/engine/layout/exchange_options.hpp"

namespace spikemux::sim {
namespace {

/// The core-ns that a delivery from the pool takes beyond one to its reader's own queue, or to a ring.
constexpr double beyond_queue = 0.5;
constexpr double beyond_ring = 2;

/// Counts the feeds that hold a source.
class Listeners {
 public:
  explicit Listeners(std::span<const Feed> feeds) {
    for (const Feed& feed : feeds) {
      firsts_.emplace_back(feed.type, feed.sources.first);
      ends_.emplace_back(feed.type, feed.sources.end);
    }
    std::ranges::sort(firsts_);
    std::ranges::sort(ends_);
  }

  double amid(const Feed& feed) const {
    const Key middle(feed.type, std::midpoint(feed.sources.first, feed.sources.end));
    return static_cast<double>((std::ranges::upper_bound(firsts_, middle) - firsts_.begin()) -
                               (std::ranges::upper_bound(ends_, middle) - ends_.begin()));
  }

 private:
  using Key = std::pair<SynapseType, SourceId>;
  std::vector<Key> firsts_;
  std::vector<Key> ends_;
};

}  // namespace

std::vector<Feed> pool_feeds(const Model& model, const RowTypes& row_types,
                             const InputGeometry::Process& process, const InputGrid& grid,
                             const DeliveryLimits& limits, std::span<std::vector<Feed>> by_block) {
  if (!process.may_share_rows()) return {};
  const InputGeometry geometry(process, Sharing::automatic, grid, limits);
  // While each source fires once.
  const auto saving = [&](const Feed& feed, double listeners) {
    if (!row_types.pooled_part_of(feed.type) || listeners < 2) return 0.0;
    return limits.own_row_ns * (1 - 1 / listeners) * (feed.sources.end - feed.sources.first) -
           feed.synapses * (geometry.fits_ring(feed.max_delay) ? beyond_ring : beyond_queue);
  };
  std::vector<Feed> candidates;
  for (const std::vector<Feed>& feeds : by_block) {
    std::ranges::copy_if(feeds, std::back_inserter(candidates),
                         [&](const Feed& feed) { return saving(feed, infinity) > 0; });
  }
  // A few short delays would make whole rows early, which could have filled the wait for an exchange.
  const auto is_late = [late = RowTypes::late_delay(model)](const Feed& feed) {
    return feed.delays.first >= late;
  };
  double lead_of_late = 0;
  for (const Feed& feed : candidates) lead_of_late += (is_late(feed) ? 1 : -1) * saving(feed, infinity);
  const auto is_barred = [&](const Feed& feed) { return lead_of_late > 0 && !is_late(feed); };
  std::erase_if(candidates, is_barred);
  const Listeners listeners(candidates);
  const auto gains = [&](const Feed& feed) {
    return !is_barred(feed) && saving(feed, listeners.amid(feed)) > 0;
  };

  std::vector<Feed> pool;
  double saved = 0, synapses = 0, delay_steps = 0;
  for (const Feed& feed : candidates) {
    if (!gains(feed)) continue;
    pool.emplace_back(feed).type = row_types.pooled_part_of(feed.type).value_or(feed.type);
    saved += saving(feed, listeners.amid(feed));
    synapses += feed.synapses;
    delay_steps += feed.synapses * std::midpoint(feed.delays.first, feed.delays.last);
  }
  if (pool.empty() || saved <= synapses * lane_cost(process, synapses, delay_steps / synapses, grid, limits))
    return {};
  for (std::vector<Feed>& feeds : by_block) std::erase_if(feeds, gains);
  return without_overlaps(std::move(pool));
}

}  // namespace spikemux::sim
