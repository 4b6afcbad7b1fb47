// Which process each source lives on. A process's sources, ascending, have the indices 0, 1, ...
#pragma once

#include <functional>
#include <memory>

#include "spikemux/digest.hpp"
#include "spikemux/types.hpp"

namespace spikemux {

/// Cheap to copy.
class Placement {
 public:
  /// Source s lives on process s mod P. Needs no memory.
  static Placement round_robin(std::uint64_t sources, Rank processes);
  /// Any other placement. `rank_of` is asked here, and must answer alike on all processes.
  static Placement custom(std::uint64_t sources, Rank processes,
                          const std::function<Rank(SourceId)>& rank_of);

  std::uint64_t sources() const { return sources_; }
  Rank processes() const { return processes_; }
  std::uint32_t count_on(Rank rank) const;
  Rank rank_of(SourceId source) const;
  std::uint32_t index_of(SourceId source) const;
  SourceId source_at(Rank rank, std::uint32_t index) const;
  Digest digest() const;

 private:
  struct Lists;
  std::uint64_t sources_ = 0;
  Rank processes_ = 1;
  std::shared_ptr<const Lists> lists_;  // null for round robin
};

}  // namespace spikemux
