#include "simulator/engine/state/feed_parts.hpp"

#include <algorithm>
#include <set>

namespace spikemux::sim {
namespace {

/// Calls visit(block, whole feed), also for the pool.
template <class Visit>
void for_each_learning_feed(Network& network, std::span<const std::uint8_t> chosen, const Visit& visit) {
  const BlockRows& rows = *network.blocks();
  const Share& share = network.share();
  for (std::uint32_t block = 0; block <= rows.pool(); ++block) {
    if (block < rows.pool() && !chosen.empty() &&
        std::ranges::count(chosen.subspan(share.position_of_block(block), share.of_block(block).size()), 1) ==
            0)
      continue;
    for (const RowIndex* index = rows.indices(block).data(); const Feed& feed : rows.feeds(block)) {
      if (learns(network.stores()[feed.type].type())) visit(block, FeedPart{feed.type, index, feed.sources});
      ++index;
    }
  }
}

}  // namespace

bool pool_learns(Network& network) {
  const BlockRows* rows = network.blocks();
  return rows != nullptr && std::ranges::any_of(rows->feeds(rows->pool()), [&](const Feed& feed) {
           return learns(network.stores()[feed.type].type());
         });
}

std::vector<std::vector<FeedPart>> own_feed_parts(Network& network, std::span<const std::uint8_t> chosen) {
  std::vector<std::vector<FeedPart>> parts(network.share().workers());
  for_each_learning_feed(network, chosen, [&](std::uint32_t block, FeedPart feed) {
    parts[block % parts.size()].push_back(feed);
  });
  return parts;
}

std::vector<std::vector<FeedPart>> shared_feed_parts(Network& network, std::span<const std::uint8_t> chosen,
                                                     Worker readers) {
  std::uint64_t synapses = 0;
  for_each_learning_feed(network, chosen,
                         [&](std::uint32_t, FeedPart feed) { synapses += feed.index->synapses(); });
  // The pool has nothing for a block among the sources of that block's own feeds. So once it is cut at their
  // bounds, no two parts with synapses onto one neuron overlap.
  std::set<SourceId> bounds = {~SourceId{0}};
  std::vector<FeedPart> all;
  for_each_learning_feed(network, chosen, [&](std::uint32_t block, FeedPart feed) {
    const auto [first, end] = feed.sources;
    const bool is_pool = block == network.blocks()->pool();
    if (!is_pool) bounds.insert({first, end});
    constexpr std::uint64_t parts_per_reader = 8;
    const std::uint64_t most =
        1 + (end - first) / (1 + feed.index->synapses() * parts_per_reader * readers / synapses);
    for (SourceId next = first; next < end; next = feed.sources.end) {
      const SourceId bound = is_pool ? std::min(end, *bounds.upper_bound(next)) : end;
      feed.sources = {next, static_cast<SourceId>(std::min<std::uint64_t>(next + most, bound))};
      all.push_back(feed);
    }
  });
  std::ranges::sort(all, {}, [&](const FeedPart& part) {
    return std::pair(network.row_types().whole_of(part.type), part.sources.first);
  });
  std::vector<std::vector<FeedPart>> parts(readers);
  for (std::uint64_t earlier = 0; const FeedPart& part : all) {
    const auto [first, end] = part.index->slots_of(part.sources);
    if (first < end) parts[earlier * readers / synapses].push_back(part);
    earlier += end - first;
  }
  return parts;
}

}  // namespace spikemux::sim
