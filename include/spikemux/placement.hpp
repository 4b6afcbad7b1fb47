// Which process each source lives on. A process's sources, ascending, have the indices 0, 1, ...
#pragma once

#include <functional>
#include <memory>
#include <span>

#include "spikemux/digest.hpp"
#include "spikemux/types.hpp"

namespace spikemux {

/// Cheap to copy.
class Placement {
 public:
  /// Source s lives on process s mod P. Needs no memory.
  static Placement round_robin(std::uint64_t sources, Rank processes);
  /// Deals sources out in turn too, but gives each process about its part of all `shares`: for machines of
  /// uneven speed. Needs a few hundred bytes for each process.
  static Placement weighted(std::uint64_t sources, std::span<const double> shares);
  /// Any other placement. `rank_of` is asked here, and must answer alike on all processes.
  static Placement custom(std::uint64_t sources, Rank processes,
                          const std::function<Rank(SourceId)>& rank_of);

  std::uint64_t sources() const { return sources_; }
  Rank processes() const { return processes_; }
  std::uint32_t count_on(Rank rank) const;
  std::uint32_t largest_count() const;
  Rank rank_of(SourceId source) const;
  std::uint32_t index_of(SourceId source) const;
  SourceId source_at(Rank rank, std::uint32_t index) const;
  Digest digest() const;

 private:
  struct Pattern;
  std::uint64_t sources_ = 0;
  Rank processes_ = 1;
  std::shared_ptr<const Pattern> pattern_;  // null for round robin
};

}  // namespace spikemux
