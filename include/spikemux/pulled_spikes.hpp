// The spikes of one exchange, or a part of them, for an application that keeps its own rows. See
// Exchange::pull.
#pragma once

#include <span>

#include "spikemux/placement.hpp"

namespace spikemux {

/// A view that is cheap to copy. Any thread may use it.
class PulledSpikes {
 public:
  struct Index;
  /// Of one exchange, without empty ones.
  static constexpr std::size_t most_parts = 8;

  PulledSpikes() = default;
  /// For the library. `index` is null if no spike came.
  PulledSpikes(const Index* index, std::span<const SourceRange> subscribed, Duration waited, bool is_last)
      : index_(index), subscribed_(subscribed), waited_(waited), is_last_(is_last) {}

  /// By source, and then by step. Those for the library's tables are among them.
  std::span<const Spike> all() const;
  /// The part of all() from any range of subscribed sources, in about constant time.
  std::span<const Spike> of(SourceRange range) const;
  /// The time that pull() spent relaying and waiting.
  Duration waited() const { return waited_; }
  /// Whether the exchange has no further part. Always so without ExchangeOptions::pulls_in_parts.
  bool is_last() const { return is_last_; }

 private:
  const Index* index_ = nullptr;
  std::span<const SourceRange> subscribed_;
  Duration waited_{};
  bool is_last_ = true;
};

}  // namespace spikemux
