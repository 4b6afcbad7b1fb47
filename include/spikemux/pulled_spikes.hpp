// The spikes of one exchange, for an application that keeps its own rows. See Exchange::pull.
#pragma once

#include <span>

#include "spikemux/placement.hpp"

namespace spikemux {

/// A view that is cheap to copy. Any thread may use it.
class PulledSpikes {
 public:
  struct Index;

  PulledSpikes() = default;
  /// For the library. `index` is null if no spike came.
  PulledSpikes(const Index* index, std::span<const SourceRange> subscribed, Duration waited)
      : index_(index), subscribed_(subscribed), waited_(waited) {}

  /// By source, and then by step. Those for the library's tables are among them.
  std::span<const Spike> all() const;
  /// The part of all() from any range of subscribed sources, in about constant time.
  std::span<const Spike> of(SourceRange range) const;
  /// The time that pull() spent relaying and waiting.
  Duration waited() const { return waited_; }

 private:
  const Index* index_ = nullptr;
  std::span<const SourceRange> subscribed_;
  Duration waited_{};
};

}  // namespace spikemux
