#include "simulator/engine/layout/shard_table.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <tuple>

#include "simulator/engine/layout/patches.hpp"

namespace spikemux::sim {
namespace {

/// A process may have one shard more than its share, and all others wait for that.
constexpr std::size_t fewest_shards_of_a_process = 12;

using Shards = std::vector<std::uint32_t>;

/// What is left after rounding down goes where it costs least time, and then where it need not move.
std::vector<std::size_t> counts_for(std::size_t shards, std::span<const double> shares,
                                    std::span<const Shards> held, Rank centre) {
  const double sum = std::accumulate(shares.begin(), shares.end(), 0.0);
  std::vector<std::size_t> counts;
  for (const double share : shares)
    counts.push_back(static_cast<std::size_t>(share / sum * static_cast<double>(shards)));
  std::vector<Rank> ranks(shares.size());
  std::iota(ranks.begin(), ranks.end(), 0);
  std::ranges::sort(ranks, {}, [&](Rank rank) {
    return std::tuple(static_cast<double>(counts[rank] + 1) / shares[rank], held[rank].size() <= counts[rank],
                      std::max(rank, centre) - std::min(rank, centre), rank);
  });
  const std::size_t left = shards - std::accumulate(counts.begin(), counts.end(), std::size_t{0});
  for (std::size_t nth = 0; nth < left; ++nth) ++counts[ranks[nth % ranks.size()]];
  return counts;
}

/// Evenly spaced ones, so that the rank keeps a fair sample of the areas. Ranks begin at different places,
/// since the taker needs one too. A patch shrinks at its end instead.
void release(ShardTable& table, Rank rank, const Shards& own, std::size_t count) {
  const double phase = std::fmod(0.5 + rank * 0.6180339887, 1);
  for (std::size_t nth = 0; nth < count; ++nth) {
    const auto spaced = static_cast<std::size_t>(phase * static_cast<double>(own.size())) + nth * own.size();
    table.owners[own[table.patches.empty() ? spaced / count : own.size() - 1 - nth]] = no_owner;
  }
}

}  // namespace

ShardTable first_shards(const Model& model, Rank processes, const EngineOptions& options) {
  const Placement placement = options.placement(model, processes);
  if (placement.block_size() > 1 || !patches_pay(model, processes, options.threads))
    return {processes, placement.block_size(), placement.shards()};
  const std::vector<Rank> owners = in_turn(model, processes, options.shares).shards();
  return {processes, 1, owners, owners};
}

bool shards_suit(const ShardTable& table, const Model& model, Rank processes, const EngineOptions& options) {
  if (table.owners.size() < fewest_shards_of_a_process * processes) return false;
  if (2 * processes < table.first_processes || 4 * processes > 5 * table.first_processes + 4) return false;
  EngineOptions equal = options;
  equal.shares.clear();
  const ShardTable first = first_shards(model, table.first_processes, equal);
  return (first.block_size > 1) == (table.block_size > 1) && first.patches.empty() == table.patches.empty();
}

void move_shards(ShardTable& table, std::span<const double> shares, Rank centre) {
  const Shards line = along_patches(table.patches, table.owners.size());
  std::vector<Shards> held(shares.size());
  for (const std::uint32_t shard : line) {
    if (table.owners[shard] != no_owner) held[table.owners[shard]].push_back(shard);
  }
  const std::vector<std::size_t> counts = counts_for(line.size(), shares, held, centre);
  // Takers take turns, for a fair sample each. Of patches, each takes one piece.
  std::vector<std::pair<double, Rank>> turns;
  for (Rank rank = 0; rank < shares.size(); ++rank) {
    const std::size_t has = held[rank].size();
    if (has > counts[rank]) release(table, rank, held[rank], has - counts[rank]);
    for (std::size_t nth = has; nth < counts[rank]; ++nth) {
      const double when = (static_cast<double>(nth - has) + 0.5) / static_cast<double>(counts[rank] - has);
      turns.emplace_back(table.patches.empty() ? when : 0, rank);
    }
  }
  std::ranges::sort(turns);
  auto turn = turns.begin();
  for (const std::uint32_t shard : line) {
    if (table.owners[shard] == no_owner) table.owners[shard] = turn++->second;
  }
}

Placement placement_of(const ShardTable& table, const Model& model, Rank processes) {
  const Placement dealt = Placement::of_shards(model.neurons(), processes, table.block_size, table.owners);
  return table.patches.empty() ? dealt : in_patches(model, dealt, table.patches, table.first_processes);
}

}  // namespace spikemux::sim
