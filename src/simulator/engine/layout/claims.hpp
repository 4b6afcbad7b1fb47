// Shares out pieces of work that each have an owner, so that a fast core takes more.
#pragma once

#include <atomic>
#include <optional>
#include <vector>

#include "spikemux/prefetch.hpp"
#include "spikemux/types.hpp"

namespace spikemux::sim {

/// A worker gets its own pieces first, whose data may still be in its cache.
class Claims {
 public:
  struct Claim {
    Worker owner;
    std::uint32_t piece;
  };

  /// Unless `are_shared`, it gets no others.
  Claims(Worker workers, bool are_shared)
      : owners_(workers), visits_(workers), visited_(are_shared ? workers : 1) {}

  /// All workers offer before any claims.
  void offer(Worker worker, std::uint32_t pieces) {
    owners_[worker].next.store(0, std::memory_order_relaxed);
    owners_[worker].pieces = pieces;
    visits_[worker].done = 0;
  }

  std::optional<Claim> claim_own(Worker owner) {
    Pieces& offered = owners_[owner];
    if (offered.next.load(std::memory_order_relaxed) >= offered.pieces) return std::nullopt;
    const std::uint32_t piece = offered.next.fetch_add(1, std::memory_order_relaxed);
    return piece < offered.pieces ? std::optional(Claim{owner, piece}) : std::nullopt;
  }

  std::optional<Claim> claim(Worker worker) {
    for (Worker& done = visits_[worker].done; done < visited_; ++done) {
      const auto owner = static_cast<Worker>((worker + done) % owners_.size());
      if (const std::optional<Claim> claim = claim_own(owner)) return claim;
      for (Worker other = 0; done == 0 && visited_ > 1 && other < visited_; ++other)
        prefetch(&owners_[other]);
    }
    return std::nullopt;
  }

 private:
  struct alignas(64) Pieces {
    std::atomic<std::uint32_t> next = 0;
    std::uint32_t pieces = 0;
  };
  struct alignas(64) Visits {
    Worker done = 0;  // owners that have nothing left
  };

  std::vector<Pieces> owners_;
  std::vector<Visits> visits_;
  Worker visited_;
};

}  // namespace spikemux::sim
