// Which process has each of many small shards of the neurons. Other processes or shares then move only the
// shards that must move. See journal/shards.md.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "simulator/engine/engine.hpp"

namespace spikemux::sim {

inline constexpr Rank no_owner = ~Rank{0};

struct ShardTable {
  Rank first_processes = 1;  ///< The shards were cut for so many.
  std::uint32_t block_size = 1;
  std::vector<Rank> owners = {};   ///< See Placement::of_shards().
  std::vector<Rank> patches = {};  ///< By shard, the patch that it is a piece of. Empty without patches.

  friend bool operator==(const ShardTable&, const ShardTable&) = default;
};

/// Those of EngineOptions::placement(), before anything has moved.
ShardTable first_shards(const Model& model, Rank processes, const EngineOptions& options);

/// Whether so many processes would be about as fast with these shards as with new ones.
bool shards_suit(const ShardTable& table, const Model& model, Rank processes, const EngineOptions& options);

/// Gives each rank its part of all `shares`. A rank either gains shards or loses some, and those with
/// `no_owner` are dealt out. Where not all can gain one, the ranks around `centre` do.
void move_shards(ShardTable& table, std::span<const double> shares, Rank centre = 0);

Placement placement_of(const ShardTable& table, const Model& model, Rank processes);

}  // namespace spikemux::sim
