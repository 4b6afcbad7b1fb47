// Which process each source lives on. A process's sources, ascending, have the indices 0, 1, ...
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "spikemux/digest.hpp"
#include "spikemux/types.hpp"

namespace spikemux {

/// The sources from `first` up to, but without, `end`.
struct SourceRange {
  SourceId first = 0;
  SourceId end = 0;
  friend bool operator==(const SourceRange&, const SourceRange&) = default;
};

/// Cheap to copy.
class Placement {
 public:
  /// So many processes even out the load of dozens of areas; see journal/placement-by-blocks.md.
  static constexpr Rank usual_group_size = 256;

  /// Source s lives on process s mod P. Needs no memory.
  static Placement round_robin(std::uint64_t sources, Rank processes);
  /// Deals sources out in turn too, but gives each process about its part of all `shares`: for machines of
  /// uneven speed. Needs a few hundred bytes for each process.
  static Placement weighted(std::uint64_t sources, std::span<const double> shares);
  /// Deals out blocks of `block_size` consecutive sources in turn. A process's n-th block begins at its index
  /// n * block_size, and only the last block of all may be shorter. Each round begins with a later process,
  /// so that none gets the same part of every area.
  ///
  /// The turns go round within groups of about `group_size` consecutive ranks, and each group has one stretch
  /// of consecutive sources. So in a network of areas, a process hears no more areas as the run grows.
  static Placement blocks(std::uint64_t sources, Rank processes, std::uint32_t block_size,
                          Rank group_size = usual_group_size);
  /// The same, but each process gets about its part of all `shares`, in whole blocks.
  static Placement blocks(std::uint64_t sources, std::span<const double> shares, std::uint32_t block_size,
                          Rank group_size = usual_group_size);
  /// Block b lives on `owners[b % owners.size()]`, and the blocks of one entry are a *shard*. A checkpoint
  /// that is loaded on a changed table sends only the shards that have moved.
  static Placement of_shards(std::uint64_t sources, Rank processes, std::uint32_t block_size,
                             std::span<const Rank> owners);
  /// Any other placement. `rank_of` is asked here, and must answer alike on all processes. Needs 10 bytes for
  /// each source.
  static Placement custom(std::uint64_t sources, Rank processes,
                          const std::function<Rank(SourceId)>& rank_of);

  /// With more sources, among which the turns go on. All earlier ones stay where they are. It may also take
  /// back those that it has added.
  Placement with_sources(std::uint64_t sources) const;

  std::uint64_t sources() const { return sources_; }
  Rank processes() const { return processes_; }
  /// 1 unless it was made by blocks() or of_shards().
  std::uint32_t block_size() const { return block_size_; }
  /// Their sizes differ by at most one, and the larger ones come first.
  Rank groups() const { return group_count_; }
  std::uint32_t count_on(Rank rank) const;
  std::uint32_t largest_count() const;
  Rank rank_of(SourceId source) const;
  std::uint32_t index_of(SourceId source) const;
  SourceId source_at(Rank rank, std::uint32_t index) const;
  /// How many of the rank's sources are below `source`, which may be any up to sources().
  std::uint32_t count_below(Rank rank, SourceId source) const;
  /// source_at() for many spikes of the rank, which name their sources by index until then.
  void name_sources(Rank rank, std::span<Spike> spikes) const;
  Digest digest() const;
  /// The `owners` for which of_shards() puts every source where it is now.
  std::vector<Rank> shards() const;

 private:
  struct Group;
  struct Groups;
  Group group_of_rank(Rank rank) const;
  Group group_of_block(std::uint32_t block) const;
  /// No `shares` are equal ones.
  void form_groups(std::span<const double> shares, Rank group_size);
  void deal_by(std::vector<std::uint16_t> owners);

  std::uint64_t sources_ = 0;
  Rank processes_ = 1;
  std::uint32_t block_size_ = 1;
  std::uint32_t blocks_ = 0;
  Rank group_count_ = 1;
  std::shared_ptr<const Groups> groups_;  // null for round robin
};

}  // namespace spikemux
